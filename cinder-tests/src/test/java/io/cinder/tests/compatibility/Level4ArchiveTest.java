package io.cinder.tests.compatibility;

import com.google.common.io.MoreFiles;
import io.cinder.tests.harness.S3Server;
import io.cinder.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class Level4ArchiveTest {
    static List<Path> listArchives() throws IOException {
        return MoreFiles.listFiles(ClusterArchive.LEVEL_4_DIRECTORY);
    }

    @ParameterizedTest
    @MethodSource("listArchives")
    void continuesFromTheDataDirectoriesOfARelease(Path archive, @TempDir Path temporaryDirectory) throws Exception {
        try (TestCluster cluster = ClusterArchive.createLevel4Cluster(temporaryDirectory, "localhost")) {
            new ClusterArchive(archive).restoreDirectories(cluster.getLocalCluster());
            try (S3Server store = S3Server.start(ClusterArchive.getStoreDirectory(cluster.getLocalCluster()))) {
                cluster.getLocalCluster().start();
                List<Level4Database> databases = List.of(
                        new Level4Database(cluster, ArchivedContents.CHECKPOINTED_DATABASE),
                        new Level4Database(cluster, ArchivedContents.LOGGED_DATABASE));
                databases.forEach(database -> database.connectStore(store));
                databases.forEach(Level4Database::assertRowsAreUnchanged);
                databases.forEach(Level4Database::assertLaterChangesApplyToArchivedRows);
                databases.forEach(
                        database -> new StandbyDatabase(cluster, database.name()).assertPromotionKeepsRowsAndLabels());
            }
        }
    }
}
