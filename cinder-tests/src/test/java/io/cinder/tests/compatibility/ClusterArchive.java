package io.cinder.tests.compatibility;

import io.cinder.coordinator.consensus.MemberRelocation;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.Directories;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;

/// A ZIP file with the data directories of three coordinators and three nodes, and the backup of its
/// [CorrectedDatabase] if it has one.
record ClusterArchive(Path file) {
    static final Path DIRECTORY = Path.of("src", "test", "resources", "compatibility");
    static final int NODE_COUNT = 3;

    /// The host in the archived addresses of nodes and brokers. It resolves only while an archive is generated, so a
    /// restored cluster never connects to those ports.
    static final String GENERATOR_HOST = "generator.invalid";

    private static final String REPOSITORY_PATH = "/repository";

    /// Stored password hashes depend on it.
    private static final String CLUSTER_SECRET = "compatibility-archive-secret";

    /// Configures a cluster whose processes resolve only `localhost` and `nodeHost`, and launches nothing.
    static TestCluster createCluster(Path temporaryDirectory, String nodeHost) throws IOException {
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
        });
    }

    void saveDirectories(LocalCluster stoppedCluster) throws IOException {
        // Each start rebuilds this directory from the checkpoint.
        stoppedCluster
                .getCoordinators()
                .forEach(coordinator ->
                        Directories.deleteTree(coordinator.getDataDirectory().resolve("store")));
        try (FileSystem archive = FileSystems.newFileSystem(file, Map.of("create", true))) {
            for (LocalProcess process : stoppedCluster.getProcesses()) {
                Directories.copyTree(process.getDataDirectory(), archive.getPath("/", process.getName()));
            }
            Directories.copyTree(
                    CorrectedDatabase.getRepositoryDirectory(stoppedCluster.getImportDirectory()),
                    archive.getPath(REPOSITORY_PATH));
        }
    }

    boolean hasCorrectedDatabase() throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(file)) {
            return Files.exists(archive.getPath(REPOSITORY_PATH));
        }
    }

    void restoreDirectories(LocalCluster stoppedCluster) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(file)) {
            for (LocalProcess process : stoppedCluster.getProcesses()) {
                Directories.copyTree(archive.getPath("/", process.getName()), process.getDataDirectory());
            }
            if (hasCorrectedDatabase()) {
                Directories.copyTree(
                        archive.getPath(REPOSITORY_PATH),
                        CorrectedDatabase.getRepositoryDirectory(stoppedCluster.getImportDirectory()));
            }
        }
        var relocation = new MemberRelocation(stoppedCluster.getCoordinators().stream()
                .collect(Collectors.toMap(LocalProcess::getName, LocalProcess::getInternalAddress)));
        for (LocalProcess coordinator : stoppedCluster.getCoordinators()) {
            relocation.rewriteAddresses(coordinator.getName(), coordinator.getDataDirectory());
        }
    }
}
