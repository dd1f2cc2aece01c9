package io.cinder.tools.cluster;

import io.cinder.client.CinderClient;
import io.cinder.client.ClientConfig;
import io.cinder.client.Push;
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
        try (var client = new CinderClient(config)) {
            client.executeStatement(null, "CREATE DATABASE retail");
            client.executeStatement("retail", """
                    CREATE TABLE sales (store_id INT, sku VARCHAR(16), sold_at DATETIME NOT NULL, amount DECIMAL(12,2))
                    DUPLICATE KEY (store_id, sku) PARTITION BY date_trunc('day', sold_at)
                    DISTRIBUTED BY HASH (store_id) BUCKETS 2 PROPERTIES ("replication_num" = "1")""");
            client.pushBatch(Push.ofText("retail", "sales", "first", "7,a,2027-01-08 09:00:00,1.50\n".repeat(1000)));
            client.executeQuery("retail", "SELECT COUNT(*), SUM(amount) FROM sales");
            client.executeQuery(
                    "retail",
                    "SELECT sku, SUM(amount) FROM sales WHERE store_id = 7 GROUP BY sku ORDER BY 2 DESC LIMIT 10");
        }
    }
}
