package io.cinder.tests.compatibility;

import static io.cinder.tests.compatibility.ArchivedContents.CHECKPOINTED_DATABASE;
import static io.cinder.tests.compatibility.ArchivedContents.LOGGED_DATABASE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.S3Server;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tests.kafka.KafkaBroker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/// Writes the two [ClusterArchive]s of a release with the current code, or with the release in the directory
/// `cinder.archivedRelease`. CONTRIBUTING.md has the command.
@EnabledIfSystemProperty(named = ArchiveGenerator.NAME_PROPERTY, matches = ".+")
class ArchiveGenerator {
    static final String NAME_PROPERTY = "cinder.archiveName";

    @Test
    void generateArchive(@TempDir Path temporaryDirectory) throws Exception {
        ClusterArchive archive = createArchive(ClusterArchive.DIRECTORY);
        try (var broker = new KafkaBroker();
                TestCluster cluster = ClusterArchive.createCluster(temporaryDirectory, ClusterArchive.GENERATOR_HOST)) {
            startCluster(cluster);
            new ArchivedDatabase(cluster, CHECKPOINTED_DATABASE).writeContents(broker);
            new CorrectedDatabase(cluster).writeContents();
            ClusterArchive.takeSnapshots(
                    cluster, cluster.getLocalCluster().getCoordinators().getLast());
            new ArchivedDatabase(cluster, LOGGED_DATABASE).writeContents(broker);
            // The newest segments are still in the nodes' logs.
            cluster.getLocalCluster().killAll();
            archive.saveDirectories(cluster.getLocalCluster());
        }
    }

    @Test
    void generateLevel4Archive(@TempDir Path temporaryDirectory) throws Exception {
        ClusterArchive archive = createArchive(ClusterArchive.LEVEL_4_DIRECTORY);
        try (TestCluster cluster =
                        ClusterArchive.createLevel4Cluster(temporaryDirectory, ClusterArchive.GENERATOR_HOST);
                TestCluster source =
                        ClusterArchive.createCluster(temporaryDirectory, ClusterArchive.GENERATOR_HOST, options -> {
                            options.coordinatorCount = 1;
                            options.nodeCount = 1;
                        })) {
            Path storeDirectory = ClusterArchive.getStoreDirectory(cluster.getLocalCluster());
            Files.createDirectories(storeDirectory.resolve(Level4Database.BUCKET));
            try (S3Server store = S3Server.start(storeDirectory)) {
                startCluster(cluster);
                startCluster(source);
                new StandbyDatabase(cluster, CHECKPOINTED_DATABASE).writeContents(source);
                new Level4Database(cluster, CHECKPOINTED_DATABASE).writeContents(store);
                ClusterArchive.takeSnapshots(
                        cluster, cluster.getLocalCluster().getCoordinators().getLast());
                new StandbyDatabase(cluster, LOGGED_DATABASE).writeContents(source);
                new Level4Database(cluster, LOGGED_DATABASE).writeContents(store);
                cluster.getLocalCluster().killAll();
            }
            archive.saveDirectories(cluster.getLocalCluster());
        }
    }

    private static ClusterArchive createArchive(Path directory) throws IOException {
        Path file = Files.createDirectories(directory).resolve(System.getProperty(NAME_PROPERTY) + ".zip");
        assertThat(file).doesNotExist();
        return new ClusterArchive(file);
    }

    private static void startCluster(TestCluster cluster) {
        String releaseDirectory = System.getProperty("cinder.archivedRelease");
        if (releaseDirectory != null) {
            cluster.getLocalCluster()
                    .getProcesses()
                    .forEach(process -> process.setClassPath(releaseDirectory + "/lib/*"));
        }
        cluster.getLocalCluster().start();
    }
}
