package io.cinder.load.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.codec.StoredFormats;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import io.cinder.load.backup.RepositoryFiles.DataFile;
import io.cinder.load.file.FileSource;
import io.cinder.protocol.backup.BackupTask;
import io.cinder.protocol.backup.Repository;
import io.cinder.protocol.backup.SnapshotManifest;
import io.cinder.protocol.coordinator.CommittedPosition;
import io.cinder.protocol.membership.ClusterIdentity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepositoryFilesTest {
    private static final UUID ID = new UUID(1, 2);

    @TempDir
    Path directory;

    @Test
    void distinguishesNewerFormatFromDamage() throws IOException {
        openFiles("nightly").writeId(ID);
        Path path = directory.resolve("import/nightly/repository");
        ByteBuffer file = ByteBuffer.wrap(Files.readAllBytes(path)).putInt(Integer.BYTES, 2);

        Files.write(path, file.array());
        assertThatThrownBy(openFiles("nightly")::findId).hasMessageContaining("damaged");

        int checksumOffset = file.limit() - Integer.BYTES;
        Files.write(
                path,
                file.putInt(checksumOffset, StoredFormats.computeChecksum(file.slice(0, checksumOffset)))
                        .array());
        assertThatThrownBy(openFiles("nightly")::findId)
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNSUPPORTED_FORMAT_VERSION);
    }

    @Test
    void refusesDirectoryThatIsNotTheSharedOne() throws IOException {
        RepositoryFiles files = openFiles("nightly");
        files.writeId(new UUID(3, 4));

        assertThatThrownBy(() -> RepositoryFiles.open(
                        _ -> files.source(), new Repository("nightly", files.location(), Map.of(), ID, false)))
                .hasMessageContaining("not mounted");
    }

    @Test
    void writesNothingThroughLinkOutOfImportDirectory() throws IOException {
        RepositoryFiles files = openFiles("link/nightly");
        Path outside = Files.createDirectory(directory.resolve("outside"));
        Files.createSymbolicLink(directory.resolve("import/link"), outside);

        assertThatThrownBy(() -> files.writeId(ID)).hasFieldOrPropertyWithValue("code", ErrorCode.ACCESS_DENIED);
        assertThat(outside).isEmptyDirectory();
    }

    @Test
    void deniesLoadersOfADatabaseTheRepositoryInItsSubdirectory() throws IOException {
        RepositoryFiles files = openFiles("retail");
        files.writeId(ID);
        Files.writeString(directory.resolve("import/retail/symbols.csv"), "CBAK,1.25\n");
        FileSource restricted = files.source().restrictToSubdirectory(Path.of("retail"));

        assertThatThrownBy(() -> restricted.listFiles(files.location() + "/repository", 10))
                .hasFieldOrPropertyWithValue("code", ErrorCode.ACCESS_DENIED);
        assertThat(restricted.listFiles(files.location() + "/*.csv", 10)).hasSize(1);
    }

    @Test
    void reusesNoIndexOfALaterSnapshot() throws IOException {
        RepositoryFiles files = openFiles("nightly");
        files.writeRecord(
                "tablets/1/latest-" + ID,
                TabletIndex.CODEC,
                new TabletIndex(createTask(20).snapshot(), List.of(), 0));

        assertThat(TabletExporter.findLatestIndex(files, createTask(20))).isPresent();
        assertThat(TabletExporter.findLatestIndex(files, createTask(19))).isEmpty();
    }

    @Test
    void keepsManifestThatAnotherBackupWritesFirst() throws IOException {
        RepositoryFiles files = openFiles("nightly");
        var source = new InterceptingFileSource(files.source());
        source.beforeWrite = () -> files.writeManifest("monday", createManifest(20));

        assertThatThrownBy(
                        () -> new RepositoryFiles(source, files.location()).writeManifest("monday", createManifest(10)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.ALREADY_EXISTS);

        files.writeManifest("monday", createManifest(20));
        assertThat(files.findManifest("monday")).contains(createManifest(20));
    }

    @Test
    void failsWriteDuringWhichRepositoryWasUnmounted() throws IOException {
        var source = new InterceptingFileSource(openFiles("nightly").source());
        RepositoryFiles files = createRepository(source);
        source.beforeWrite = this::unmountRepository;
        source.afterWrite = () -> {
            Files.move(directory.resolve("import"), directory.resolve("mount-point"));
            Files.move(directory.resolve("volume"), directory.resolve("import"));
        };

        assertThatThrownBy(() -> files.addRecord("tablets/1", DataFile.CODEC, new DataFile(List.of(), 0)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.SOURCE_UNAVAILABLE);
    }

    @Test
    void reportsNoDamageWhileRepositoryIsUnmounted() throws IOException {
        RepositoryFiles files = createRepository(openFiles("nightly").source());
        String path = files.addRecord("tablets/1", DataFile.CODEC, new DataFile(List.of(), 0));
        unmountRepository();

        assertThatThrownBy(() -> files.readRecord(path, DataFile.CODEC))
                .hasFieldOrPropertyWithValue("code", ErrorCode.SOURCE_UNAVAILABLE);
    }

    private RepositoryFiles createRepository(FileSource source) throws IOException {
        RepositoryFiles files = openFiles("nightly");
        return RepositoryFiles.open(
                _ -> source, new Repository("nightly", files.location(), Map.of(), files.writeId(ID), false));
    }

    private void unmountRepository() throws IOException {
        Files.move(directory.resolve("import"), directory.resolve("volume"));
        Files.createDirectory(directory.resolve("import"));
    }

    private static SnapshotManifest createManifest(long logIndex) {
        return new SnapshotManifest(createTask(logIndex).snapshot(), 0, "retail", List.of(), List.of(), List.of());
    }

    private static BackupTask.BackUpTablet createTask(long logIndex) {
        var schema =
                new TableSchema(1, List.of(new Column(0, "id", DataType.INT, true)), List.of(0), List.of(0), 1, null);
        return new BackupTask.BackUpTablet(
                new CommittedPosition(new ClusterIdentity(ID, 0), 1, logIndex),
                schema,
                new TabletId(1),
                1,
                List.of(),
                0,
                /* keyBucket= */ null,
                List.of(),
                0);
    }

    private RepositoryFiles openFiles(String path) throws IOException {
        Path importDirectory = Files.createDirectories(directory.resolve("import"));
        return new RepositoryFiles(
                FileSource.createFactory(importDirectory).openSource(Map.of()),
                "file://" + importDirectory.resolve(path));
    }
}
