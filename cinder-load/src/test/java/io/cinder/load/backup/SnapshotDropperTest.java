package io.cinder.load.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.cinder.load.backup.RepositoryFiles.LabelFile;
import io.cinder.load.file.FileSource;
import io.cinder.protocol.backup.SnapshotManifest;
import io.cinder.protocol.coordinator.CommittedPosition;
import io.cinder.protocol.membership.ClusterIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotDropperTest {
    @TempDir
    Path directory;

    private RepositoryFiles files;

    @BeforeEach
    void createFirstSnapshot() {
        files = new RepositoryFiles(FileSource.createFactory(directory).openSource(Map.of()), "file://" + directory);
        runBackup(files, "first");
    }

    @Test
    void removesManifestOfBackupThatOverlapsDrop() {
        var source = new InterceptingFileSource(files.source());
        var overlapping = new RepositoryFiles(source, files.location());
        String path = writeLabels(overlapping);
        source.beforeWrite = () -> dropSnapshot("first", () -> {});

        assertThatThrownBy(() -> overlapping.writeManifest("second", createManifest(path)))
                .hasMessageContaining("DROP SNAPSHOT");
        assertThat(files.listSnapshotNames()).isEmpty();
        assertThat(directory.resolve(path)).doesNotExist();
    }

    @Test
    void refusesBackupsUntilInterruptedDropIsRepeated() {
        assertThatThrownBy(() -> dropSnapshot("first", () -> {
                    throw new IllegalStateException();
                }))
                .isInstanceOf(IllegalStateException.class);
        assertThatThrownBy(new DropLog(files)::readFinishedCount).hasMessageContaining("unfinished");

        assertThat(dropSnapshot("first", () -> {})).isOne();

        assertThat(new DropLog(files).readFinishedCount()).isEqualTo(2);
        assertThatThrownBy(() -> dropSnapshot("first", () -> {})).hasMessageContaining("has no snapshot");
    }

    /// The first drop pauses before it lists the files, or before it deletes the one that it has selected.
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void keepsBackupThatRunsWhileSupersededDropIsPaused(int pausedStep) {
        var stepCount = new AtomicInteger();
        var laterPath = new AtomicReference<String>();
        Runnable pause = () -> {
            if (stepCount.incrementAndGet() == pausedStep) {
                dropSnapshot("first", () -> {});
                laterPath.set(runBackup(files.withDropCount(new DropLog(files).readFinishedCount()), "second"));
            }
        };

        Throwable failure = catchThrowable(() -> dropSnapshot("first", pause));

        assertThat(failure != null).as("superseded before its selection").isEqualTo(pausedStep == 1);
        assertThat(files.listSnapshotNames()).containsExactly("second");
        assertThat(directory.resolve(laterPath.get())).exists();
    }

    @Test
    void deletesNoFileWhileAnotherManifestIsDamagedAndNeverForeignFiles() throws IOException {
        Files.writeString(directory.resolve("snapshots/other.manifest"), "damaged");
        Files.writeString(directory.resolve("labels/notes.txt"), "text");

        assertThatThrownBy(() -> dropSnapshot("first", () -> {})).hasMessageContaining("other.manifest");
        assertThat(files.listFiles("labels/*")).hasSize(2);

        dropSnapshot("other", () -> {});
        assertThat(files.listFiles("labels/*")).containsOnlyKeys("labels/notes.txt");
    }

    private long dropSnapshot(String name, Runnable checkActive) {
        return new SnapshotDropper(files, checkActive).dropSnapshot(name, /* ifExists= */ false);
    }

    private static String runBackup(RepositoryFiles target, String name) {
        String path = writeLabels(target);
        target.writeManifest(name, createManifest(path));
        return path;
    }

    private static String writeLabels(RepositoryFiles target) {
        return target.addRecord("labels", LabelFile.CODEC, new LabelFile(List.of(), target.dropCount()));
    }

    private static SnapshotManifest createManifest(String labelPath) {
        var position = new CommittedPosition(new ClusterIdentity(new UUID(1, 2), 0), 1, 1);
        return new SnapshotManifest(position, 0, "retail", List.of(), List.of(), List.of(labelPath));
    }
}
