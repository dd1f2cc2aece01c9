package io.cinder.tools.cluster;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Splitter;
import io.cinder.client.CinderClient;
import io.cinder.client.ClientConfig;
import io.cinder.client.Push;
import io.cinder.core.runtime.system.DurableFiles;
import io.cinder.tools.support.RemoteFileLoad;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/// Records the classes that a node uses in a class data sharing archive, which all nodes of a machine then map
/// instead of each parsing and storing its own copy.
final class ClassArchive {
    /// Enough for both nodes to get tasks.
    private static final int FILE_COUNT = 16;

    private ClassArchive() {}

    static Path getPath(Path clusterDirectory) {
        return clusterDirectory.resolve("node-classes.jsa");
    }

    /// Returns the flags with which a node writes the archive after its first start. The JVM archives only jars.
    static List<String> listFlags(Path clusterDirectory, String nodeName) {
        if (!Splitter.on(File.pathSeparator)
                .splitToStream(System.getProperty("java.class.path"))
                .allMatch(entry -> entry.endsWith(".jar"))) {
            return List.of();
        }
        return List.of(
                "-XX:SharedArchiveFile=" + getPath(clusterDirectory),
                "-XX:+VerifySharedSpaces",
                "-Xlog:cds=off,aot=off",
                "-XX:DumpLoadedClassList="
                        + ProcessFiles.of(clusterDirectory, nodeName)
                                .temporaryDirectory()
                                .resolve("classes.list"));
    }

    /// Creates the archive before the first start, for nodes whose memory depends on it.
    ///
    /// Runs loads and queries on two temporary nodes. The JVM of the first writes the archive when it exits.
    static void createArchive(Path clusterDirectory) throws IOException {
        var options = new ClusterOptions();
        options.nodeCount = 2;
        options.nodeHeapMebibytes = 512;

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
            runWorkload(cluster);
            cluster.stop();
        }
        if (Files.exists(getPath(clusterDirectory))) {
            // A JVM starts without a missing archive, but does not verify the contents of one that exists.
            DurableFiles.syncPath(getPath(clusterDirectory));
        }
    }

    private static void runWorkload(LocalCluster cluster) throws IOException {
        ClientConfig config = cluster.getClientConfig();
        try (var client = new CinderClient(config.withNodeUrls(config.nodeUrls().subList(0, 1)))) {
            client.executeStatement(null, "CREATE DATABASE retail");
            client.executeStatement("retail", """
                    CREATE TABLE sales (store_id INT, sku VARCHAR(16), sold_at DATETIME NOT NULL, amount DECIMAL(12,2))
                    DUPLICATE KEY (store_id, sku) PARTITION BY date_trunc('day', sold_at)
                    DISTRIBUTED BY HASH (store_id) BUCKETS 4 PROPERTIES ("replication_num" = "2")""");
            client.pushBatch(Push.ofText("retail", "sales", "first", formatRows(7)));
            loadFiles(client, cluster.getImportDirectory());
            client.executeQuery("retail", "SELECT COUNT(*), SUM(amount) FROM sales");
            client.executeQuery(
                    "retail",
                    "SELECT sku, SUM(amount) FROM sales WHERE store_id = 7 GROUP BY sku ORDER BY 2 DESC LIMIT 10");
        }
    }

    private static void loadFiles(CinderClient client, Path directory) throws IOException {
        for (int storeId = 0; storeId < FILE_COUNT; storeId++) {
            Files.writeString(directory.resolve(storeId + ".csv"), formatRows(storeId));
        }
        var job = new RemoteFileLoad(client, "retail", "files");
        job.submit("sales", List.of("file://" + directory.resolve("*.csv")), Map.of(), Map.of());
        RemoteFileLoad.Status status = job.waitUntilEnded(_ -> {});
        checkState(status.isFinished(), "The file load for the class archive failed: %s", status.errorMessage());
    }

    private static String formatRows(int storeId) {
        return (storeId + ",a,2027-01-08 09:00:00,1.50\n").repeat(1000);
    }
}
