package io.cinder.tests.compatibility;

import io.cinder.coordinator.consensus.MemberRelocation;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.ClusterOptions;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.Directories;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/// A ZIP file with the data directories of three coordinators and three nodes, and with their backups and their object
/// store if they have any.
record ClusterArchive(Path file) {
    static final Path DIRECTORY = Path.of("src", "test", "resources", "compatibility");

    /// Has the archives with [Level4Database]s, which need other settings.
    static final Path LEVEL_4_DIRECTORY = DIRECTORY.resolveSibling("compatibility-level-4");

    static final int NODE_COUNT = 3;

    /// The host in the archived addresses of nodes and brokers. It resolves only while an archive is generated, so a
    /// restored cluster never connects to those ports.
    static final String GENERATOR_HOST = "generator.invalid";

    private static final String REPOSITORY_PATH = "/repository";

    /// Stored password hashes depend on it.
    private static final String CLUSTER_SECRET = "compatibility-archive-secret";

    /// Configures a cluster whose processes resolve only `localhost` and `nodeHost`, and launches nothing.
    static TestCluster createCluster(Path temporaryDirectory, String nodeHost) throws IOException {
        return createCluster(temporaryDirectory, nodeHost, _ -> {});
    }

    static TestCluster createCluster(Path temporaryDirectory, String nodeHost, Consumer<ClusterOptions> customizer)
            throws IOException {
        Path hostsFile =
                Files.writeString(temporaryDirectory.resolve("hosts"), "127.0.0.1 localhost " + nodeHost + "\n");
        return TestCluster.create(options -> {
            options.nodeCount = NODE_COUNT;
            options.jvmOptions.add("-Djdk.net.hosts.file=" + hostsFile);
            options.nodeSettings.put("advertised-host", nodeHost);
            options.coordinatorSettings.put(
                    "target-tablet-bytes", Integer.toString(CorrectedDatabase.TARGET_TABLET_BYTES));
            // The archived recycle bin must not expire as the archive ages.
            options.coordinatorSettings.put("snapshot-retention-seconds", Integer.toString(Integer.MAX_VALUE));
            options.nodeSettings.put("cluster-secret", CLUSTER_SECRET);
            options.coordinatorSettings.put("cluster-secret", CLUSTER_SECRET);
            customizer.accept(options);
        });
    }

    static TestCluster createLevel4Cluster(Path temporaryDirectory, String nodeHost) throws IOException {
        return createCluster(
                temporaryDirectory,
                nodeHost,
                options -> options.coordinatorSettings.putAll(Map.of(
                        "target-tablet-bytes", Integer.toString(Level4Database.TARGET_TABLET_BYTES),
                        "rewrite-delay-seconds", "1",
                        "removal-delay-seconds", "2")));
    }

    static Path getRepositoryDirectory(LocalCluster cluster) {
        return cluster.getImportDirectory().resolve("repository");
    }

    /// Returns the directory for an `S3Server`.
    static Path getStoreDirectory(LocalCluster cluster) {
        return cluster.getDirectory().resolve("object-store");
    }

    /// Drops and adds `member`, because a member change makes every coordinator take a snapshot.
    static void takeSnapshots(TestCluster cluster, LocalProcess member) {
        cluster.getClient().executeStatement(null, "ALTER SYSTEM DROP COORDINATOR '%s'".formatted(member));
        cluster.getClient()
                .executeStatement(
                        null,
                        "ALTER SYSTEM ADD COORDINATOR '%s' AT '%s'".formatted(member, member.getInternalAddress()));
    }

    void saveDirectories(LocalCluster stoppedCluster) throws IOException {
        // Each start rebuilds this directory from the checkpoint.
        stoppedCluster
                .getCoordinators()
                .forEach(coordinator ->
                        Directories.deleteTree(coordinator.getDataDirectory().resolve("store")));
        try (FileSystem archive = FileSystems.newFileSystem(file, Map.of("create", true))) {
            listDirectories(stoppedCluster)
                    .forEach((path, directory) -> copyIfPresent(directory, archive.getPath(path)));
        }
    }

    boolean hasCorrectedDatabase() throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(file)) {
            return Files.exists(archive.getPath(REPOSITORY_PATH));
        }
    }

    void restoreDirectories(LocalCluster stoppedCluster) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(file)) {
            listDirectories(stoppedCluster)
                    .forEach((path, directory) -> copyIfPresent(archive.getPath(path), directory));
        }
        var relocation = new MemberRelocation(stoppedCluster.getCoordinators().stream()
                .collect(Collectors.toMap(LocalProcess::getName, LocalProcess::getInternalAddress)));
        for (LocalProcess coordinator : stoppedCluster.getCoordinators()) {
            relocation.rewriteAddresses(coordinator.getName(), coordinator.getDataDirectory());
        }
    }

    /// Returns the directories of `cluster` by their paths in an archive.
    private static Map<String, Path> listDirectories(LocalCluster cluster) {
        Map<String, Path> directories = new HashMap<>(
                Map.of(REPOSITORY_PATH, getRepositoryDirectory(cluster), "/object-store", getStoreDirectory(cluster)));
        cluster.getProcesses().forEach(process -> directories.put("/" + process.getName(), process.getDataDirectory()));
        return directories;
    }

    private static void copyIfPresent(Path source, Path target) {
        if (Files.exists(source)) {
            Directories.copyTree(source, target);
        }
    }
}
