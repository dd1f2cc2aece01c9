package io.cinder.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.cinder.tools.support.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
    @Test
    void syncsClusterFileBeforeItsRenameAndDirectoryAfterwards(@TempDir Path directory) throws IOException {
        Path recordingFile = directory.resolve("syncs.jfr");
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            new ClusterFile("root", "secret", List.of()).writeTo(directory);
            recording.dump(recordingFile);
        }

        assertThat(RecordingFile.readAllEvents(recordingFile))
                .map(event -> String.valueOf(event.getString("path")))
                .filteredOn(path -> path.startsWith(directory.toString()))
                .satisfiesExactly(
                        path -> assertThat(path).endsWith(".tmp"),
                        path -> assertThat(path).isEqualTo(directory.toString()));
        assertThat(ClusterFile.readFrom(directory).password()).isEqualTo("secret");
    }

    @Test
    void deniesOtherUsersAccessToEveryFile() throws IOException {
        try (var temporary = TemporaryCluster.create(new ClusterOptions())) {
            Path directory = temporary.getCluster().getDirectory();

            assertThat(MoreFiles.listFiles(directory))
                    .contains(directory.resolve("logs"), directory.resolve("conf"))
                    .allSatisfy(path -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                            .endsWith("------"));
        }
    }

    @Test
    void keepsClusterSecretWhenClusterFileIsMissing() throws IOException {
        try (var temporary = TemporaryCluster.create(new ClusterOptions())) {
            LocalCluster cluster = temporary.getCluster();
            String secret = cluster.readClusterSecret();
            LocalProcess first = cluster.getProcesses().getFirst();
            Files.createDirectories(first.getDataDirectory());
            Files.delete(cluster.getDirectory().resolve(ClusterFile.NAME));

            assertThatThrownBy(() -> LocalCluster.initializeDirectory(
                            cluster.getDirectory(), first.getHttpUrl().getPort(), new ClusterOptions()))
                    .hasMessageContaining("no cluster.json");
            assertThat(cluster.readClusterSecret()).isEqualTo(secret);
        }
    }

    @Test
    void refusesToLaunchFromACopiedDirectory(@TempDir Path copy) throws IOException {
        try (var original = TemporaryCluster.create(new ClusterOptions())) {
            Files.createDirectories(original.getCluster().getNodes().getFirst().getDataDirectory());
            Directories.copyTree(original.getCluster().getDirectory(), copy);

            assertThatThrownBy(LocalCluster.open(copy, ProcessLifetime.ATTACHED)::launchAll)
                    .hasMessageContaining("was moved or copied");
        }
    }
}
