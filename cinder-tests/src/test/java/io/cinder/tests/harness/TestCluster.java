package io.cinder.tests.harness;

import com.google.common.base.Splitter;
import io.cinder.client.CinderClient;
import io.cinder.client.SqlResult;
import io.cinder.tools.cluster.ClusterOptions;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.cluster.TemporaryCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.Waits;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/// A cluster of real processes that run from the test class path.
///
/// A test that injects no faults takes the shared one as a parameter, through [SharedCluster]. Any other test starts
/// its own, and injects faults through [#getLocalCluster].
///
/// With `-Dcinder.keepClusters=true`, the logs and data stay in the temporary directory.
public final class TestCluster implements Closeable {
    /// Generous, because tests also run on busy machines with two processors.
    public static final Duration TIMEOUT = Duration.ofMinutes(2);

    /// The first node writes it. Loading classes is otherwise a large part of the tests' CPU time.
    private static final Path CLASS_ARCHIVE =
            Path.of("target", "node-classes.jsa").toAbsolutePath();

    static {
        // Child processes inherit this class path. They need no test classes, and cannot archive with directories on
        // it.
        Path moduleDirectory = Path.of("").toAbsolutePath();
        System.setProperty(
                "java.class.path",
                Splitter.on(File.pathSeparator)
                        .omitEmptyStrings()
                        .splitToStream(System.getProperty("java.class.path"))
                        .filter(entry -> !Path.of(entry).startsWith(moduleDirectory))
                        .collect(Collectors.joining(File.pathSeparator)));
    }

    private final TemporaryCluster temporary;
    private final CinderClient client;
    private final AtomicInteger databaseCount = new AtomicInteger();

    private TestCluster(TemporaryCluster temporary) {
        this.temporary = temporary;
        client = new CinderClient(temporary.getCluster().getClientConfig());
        if (Boolean.getBoolean("cinder.keepClusters")) {
            System.err.println("Cluster directory: " + temporary.keepDirectory());
        }
    }

    /// Starts 3 coordinators and 4 nodes with small heaps.
    public static TestCluster start() {
        return start(_ -> {});
    }

    public static TestCluster start(Consumer<ClusterOptions> customizer) {
        try {
            return new TestCluster(TemporaryCluster.start(createOptions(customizer)));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /// Writes the configuration, and launches nothing.
    public static TestCluster create(Consumer<ClusterOptions> customizer) throws IOException {
        return new TestCluster(TemporaryCluster.create(createOptions(customizer)));
    }

    public LocalCluster getLocalCluster() {
        return temporary.getCluster();
    }

    public List<LocalProcess> getNodes() {
        return getLocalCluster().getNodes();
    }

    /// Returns a client that retries, and fails over between the initial nodes.
    public CinderClient getClient() {
        return client;
    }

    /// Creates a database that no other test uses, runs `statements` in it, and returns its name.
    public String createDatabase(String... statements) {
        String database = "test_" + databaseCount.incrementAndGet();
        client.executeQuery(null, "CREATE DATABASE IF NOT EXISTS " + database);
        for (String statement : statements) {
            client.executeStatement(database, statement);
        }
        return database;
    }

    /// Returns each row as its values joined by `|`, such as `1|a|null`.
    public List<String> queryRows(String database, String sql) {
        return client.executeQuery(database, sql).rows().stream()
                .map(row -> row.stream().map(String::valueOf).collect(Collectors.joining("|")))
                .toList();
    }

    /// Runs `BACKUP` or `RESTORE`, and returns the job's row of its listing once it has ended, by column name.
    public Map<String, String> runBackupJob(String database, String sql) {
        client.executeStatement(database, sql);
        Map<String, String> job = new HashMap<>();
        Waits.waitUntil("the job has ended", TIMEOUT, () -> {
            SqlResult result = client.executeQuery(database, sql.startsWith("BACKUP") ? "SHOW BACKUP" : "SHOW RESTORE");
            for (int index = 0; index < result.columns().size(); index++) {
                job.put(
                        result.columns().get(index).name(),
                        String.valueOf(result.rows().getLast().get(index)));
            }
            return !job.get("State").endsWith("LOADING");
        });
        return job;
    }

    /// Sends `request` once to one node, as user root.
    public RawResponse sendRequest(int nodeIndex, RawRequest request) {
        return getNodes().get(nodeIndex).getHttpClient().sendRequest(request, TIMEOUT);
    }

    /// Returns the paths of the data and log files that contain `text`, one on each line.
    public String findFilesContaining(String text) throws IOException {
        return NativeTool.requireTool("grep")
                .run("-rlsF", text, getLocalCluster().getDirectory().toString())
                .text();
    }

    @Override
    public void close() throws IOException {
        client.close();
        temporary.close();
    }

    private static ClusterOptions createOptions(Consumer<ClusterOptions> customizer) {
        var options = new ClusterOptions();
        options.nodeHeapMebibytes = 512;
        options.coordinatorHeapMebibytes = 256;
        options.jvmOptions.add(ClusterOptions.QUICK_COMPILER_FLAG);
        options.jvmOptions.addAll(
                List.of("-XX:SharedArchiveFile=" + CLASS_ARCHIVE, "-XX:+VerifySharedSpaces", "-Xlog:cds=off,aot=off"));
        options.nodeSettings.put("warm-up", "false");
        customizer.accept(options);
        return options;
    }
}
