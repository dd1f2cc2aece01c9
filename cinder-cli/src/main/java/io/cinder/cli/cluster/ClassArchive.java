package io.cinder.cli.cluster;

import io.cinder.cli.workload.BodyFormat;
import io.cinder.cli.workload.CheckedPush;
import io.cinder.cli.workload.SalesDatabase;
import io.cinder.cli.workload.SalesTable;
import io.cinder.client.ClientConfig;
import io.cinder.core.runtime.system.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/// Records the classes that a node uses in a class data sharing archive, which all nodes of a machine then map
/// instead of each parsing and storing its own copy.
final class ClassArchive {
    private ClassArchive() {}

    static Path getPath(Path clusterDirectory) {
        return clusterDirectory.resolve("node-classes.jsa");
    }

    /// Runs a load and queries on one temporary node, whose JVM writes the archive when it exits.
    static void createArchive(Path clusterDirectory) throws IOException {
        var options = new ClusterOptions();
        options.nodeCount = 1;
        options.coordinatorCount = 1;
        try (var temporary = TemporaryCluster.create(options)) {
            LocalCluster cluster = temporary.getCluster();
            ClusterFile.Entry node = cluster.getNodes().getFirst().getEntry();
            // The archive is valid only for the flags with which it was recorded.
            options.smallFootprint = true;
            Files.writeString(
                    ProcessFiles.of(cluster.getDirectory(), node.name()).jvmOptionsFile(),
                    JvmOptions.formatArgumentFile(node, options, clusterDirectory)
                            .replace("-XX:SharedArchiveFile=", "-XX:ArchiveClassesAtExit="));
            cluster.start();
            runWorkload(cluster.getClientConfig());
            cluster.stop();
        }
        if (Files.exists(getPath(clusterDirectory))) {
            // A JVM starts without a missing archive, but does not verify the contents of one that exists.
            DurableFiles.syncPath(getPath(clusterDirectory));
        }
    }

    private static void runWorkload(ClientConfig config) {
        try (var database = new SalesDatabase(config)) {
            SalesTable table = database.createTable("sales", new SalesTable.Shape(2, BodyFormat.CSV, 100_000), 1);
            try (CheckedPush push = table.prepareNextPush()) {
                push.sendUntilAcknowledged(0, System.nanoTime(), config.attemptTimeout());
            }
            table.checkAllReplicas();
        }
    }
}
