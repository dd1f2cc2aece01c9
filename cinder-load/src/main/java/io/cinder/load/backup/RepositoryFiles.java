package io.cinder.load.backup;

import com.google.common.hash.Hashing;
import io.cinder.core.codec.RecordCodec;
import io.cinder.core.codec.StoredFormats;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.load.file.FileChangedException;
import io.cinder.load.file.FileSource;
import io.cinder.protocol.backup.BackupLabel;
import io.cinder.protocol.backup.Repository;
import io.cinder.protocol.backup.SnapshotManifest;
import io.cinder.protocol.fileload.SourceFile;
import io.cinder.protocol.transport.Transport;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// The files of a [Repository], format version 1. Every call blocks.
///
///     repository                  the repository's ID
///     snapshots/NAME.manifest     a [SnapshotManifest], which is written last
///     labels/HASH                 a [LabelFile]
///     partitions/HASH             a [PageFile]
///     tablets/ID/HASH             a [TabletIndex] or a [DataFile]
///     tablets/ID/latest-CLUSTER   a copy of the tablet's newest index, from which the next backup continues
///     drops/{started,finished}-N  the [DropLog]
///
///     File := "CBAK" formatVersion:int32 record checksum:int32
///
/// Integers are big-endian, `record` is encoded by [RecordCodec], and the checksum is the CRC32C of the preceding
/// bytes. `HASH` is the first half of the file's SHA-256, so a manifest determines every byte of its snapshot, and
/// repeated or concurrent tasks cannot overwrite each other.
///
/// A manifest with a feature level has format version 2. Release 0.3.0 would skip the fields that it does not know, and
/// restore wrong rows.
///
/// A missing or altered file causes `MALFORMED_INPUT`, and a failure that may pass `SOURCE_UNAVAILABLE`.
///
/// @param repository what `location` must hold; null while a repository is being created
/// @param dropCount for a backup, the drops that had finished at its start
public record RepositoryFiles(
        FileSource source, String location, @Nullable Repository repository, long dropCount) implements AutoCloseable {
    private static final int FORMAT_VERSION = 1;
    private static final int MANIFEST_FORMAT_VERSION = 2;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int HASH_LENGTH = 32;
    private static final int MAX_FILE_BYTES = Transport.MAX_FRAME_BYTES;
    private static final String ID_PATH = "repository";
    private static final String MANIFEST_PREFIX = "snapshots/";
    private static final String MANIFEST_SUFFIX = ".manifest";
    private static final RecordCodec<Identity> IDENTITY_CODEC = RecordCodec.of(Identity.class);
    private static final RecordCodec<SnapshotManifest> MANIFEST_CODEC = RecordCodec.of(SnapshotManifest.class);

    private record Identity(UUID id) {}

    /// @param dropCount gives the file a name that no earlier drop can delete
    record LabelFile(List<BackupLabel> labels, long dropCount) {
        static final RecordCodec<LabelFile> CODEC = RecordCodec.of(LabelFile.class);
    }

    /// @param dropCount as in [LabelFile]
    record PageFile(List<SnapshotManifest.Tablet> tablets, long dropCount) {
        static final RecordCodec<PageFile> CODEC = RecordCodec.of(PageFile.class);
    }

    /// @param segments merged segments without removed rows
    /// @param dropCount as in [LabelFile]
    record DataFile(List<ByteBuffer> segments, long dropCount) {
        static final RecordCodec<DataFile> CODEC = RecordCodec.of(DataFile.class);
    }

    public RepositoryFiles(FileSource source, String location) {
        this(source, location, null, 0);
    }

    RepositoryFiles withDropCount(long newDropCount) {
        return new RepositoryFiles(source, location, repository, newDropCount);
    }

    /// Fails unless this node sees the same directory as the node that created `repository`.
    public static RepositoryFiles open(FileSource.Factory sources, Repository repository) {
        var files =
                new RepositoryFiles(sources.openSource(repository.properties()), repository.location(), repository, 0);
        try {
            files.checkId();
            return files;
        } catch (CinderException failure) {
            files.close();
            throw failure;
        }
    }

    public Optional<UUID> findId() {
        return findRecord(ID_PATH, IDENTITY_CODEC).map(Identity::id);
    }

    /// Returns the ID that the repository has afterwards, which is not `id` if another writer was first.
    public UUID writeId(UUID id) {
        return writeRecordIfAbsent(ID_PATH, IDENTITY_CODEC, new Identity(id)).id();
    }

    public List<String> listSnapshotNames() {
        return listFiles(getManifestPath("*")).keySet().stream()
                .map(path -> path.substring(MANIFEST_PREFIX.length(), path.length() - MANIFEST_SUFFIX.length()))
                .toList();
    }

    public Optional<SnapshotManifest> findManifest(String snapshotName) {
        return findRecord(getManifestPath(snapshotName), MANIFEST_CODEC);
    }

    /// Never replaces the manifest of another backup.
    void writeManifest(String snapshotName, SnapshotManifest manifest) {
        checkNoDrop(snapshotName, manifest);
        SnapshotManifest stored = writeRecordIfAbsent(getManifestPath(snapshotName), MANIFEST_CODEC, manifest);
        checkStored(getManifestPath(snapshotName));
        if (!stored.position().equals(manifest.position())) {
            throw createNameConflict(snapshotName);
        }
        checkNoDrop(snapshotName, manifest);
    }

    /// A drop that has started since the backup may have deleted its files, so its manifest must not remain.
    private void checkNoDrop(String snapshotName, SnapshotManifest manifest) {
        if (new DropLog(this).readStartedCount() == dropCount) {
            return;
        }
        if (findManifest(snapshotName)
                .filter(stored -> stored.position().equals(manifest.position()))
                .isPresent()) {
            deleteManifest(snapshotName);
        }
        throw new CinderException(
                ErrorCode.QUERY_CANCELLED, "A DROP SNAPSHOT has run in '%s' during the backup".formatted(location));
    }

    void deleteManifest(String snapshotName) {
        deleteFile(getManifestPath(snapshotName));
    }

    void deleteFile(String path) {
        try {
            source.deleteFile(getUri(path));
        } catch (IOException failure) {
            throw createAccessError(path, failure);
        }
    }

    /// Visits the paths that match `pattern`, without holding them in memory.
    void visitPaths(String pattern, Consumer<String> visitor) {
        try {
            source.visitFiles(getUri(pattern), file -> {
                visitor.accept(file.uri().substring(location.length() + 1));
                return true;
            });
        } catch (IOException failure) {
            throw createAccessError(pattern, failure);
        }
    }

    public void checkSnapshotAbsent(String snapshotName) {
        if (!listFiles(getManifestPath(snapshotName)).isEmpty()) {
            throw createNameConflict(snapshotName);
        }
    }

    /// Returns the files that match `pattern`, by path.
    Map<String, SourceFile> listFiles(String pattern) {
        Map<String, SourceFile> files = new TreeMap<>();
        try {
            source.listFiles(getUri(pattern), Integer.MAX_VALUE)
                    .forEach(file -> files.put(file.uri().substring(location.length() + 1), file));
        } catch (IOException failure) {
            throw createAccessError(pattern, failure);
        }
        return files;
    }

    /// Writes a file under its hash, and returns its path.
    <T> String addRecord(String directory, RecordCodec<T> codec, T value) {
        byte[] contents = encodeFile(codec, value);
        String path = directory + "/" + computeHash(contents);
        writeFile(path, contents);
        return path;
    }

    /// Reads a file that [#addRecord] wrote.
    <T> T readRecord(String path, RecordCodec<T> codec) {
        byte[] contents = findContents(path)
                .or(() -> findMountedFile(path).map(file -> readContents(path, file)))
                .orElseThrow(() -> createDamageError(path, "is missing"));
        if (!path.endsWith("/" + computeHash(contents))) {
            throw createDamageError(path, "does not match its hash");
        }
        return decodeFile(path, codec, contents);
    }

    <T> void writeRecord(String path, RecordCodec<T> codec, T value) {
        writeFile(path, encodeFile(codec, value));
    }

    <T> Optional<T> findRecord(String path, RecordCodec<T> codec) {
        return findContents(path).map(contents -> decodeFile(path, codec, contents));
    }

    @Override
    public void close() {
        source.close();
    }

    /// Returns the record that `path` holds afterwards. The first read protects stores that ignore the condition.
    <T> T writeRecordIfAbsent(String path, RecordCodec<T> codec, T value) {
        return findRecord(path, codec).orElseGet(() -> {
            try {
                source.writeFileIfAbsent(getUri(path), encodeFile(codec, value));
            } catch (IOException failure) {
                throw createAccessError(path, failure);
            }
            return findRecord(path, codec).orElseThrow(() -> createLostWriteError(path));
        });
    }

    private static <T> byte[] encodeFile(RecordCodec<T> codec, T value) {
        byte[] record = codec.encode(value);
        int sizeBytes = HEADER_BYTES + record.length + Integer.BYTES;
        if (sizeBytes > MAX_FILE_BYTES) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "A backup file has sizeBytes=%d, but a restore reads at most %d"
                            .formatted(sizeBytes, MAX_FILE_BYTES));
        }
        ByteBuffer file = ByteBuffer.allocate(sizeBytes)
                .putInt(Repository.FILE_MAGIC)
                .putInt(
                        value instanceof SnapshotManifest manifest && manifest.featureLevel() > 0
                                ? MANIFEST_FORMAT_VERSION
                                : FORMAT_VERSION)
                .put(record);
        return file.putInt(StoredFormats.computeChecksum(file.slice(0, file.position())))
                .array();
    }

    private <T> T decodeFile(String path, RecordCodec<T> codec, byte[] contents) {
        ByteBuffer file = ByteBuffer.wrap(contents);
        int checksumOffset = contents.length - Integer.BYTES;
        if (checksumOffset < HEADER_BYTES
                || file.getInt() != Repository.FILE_MAGIC
                || file.getInt(checksumOffset) != StoredFormats.computeChecksum(file.slice(0, checksumOffset))) {
            throw createDamageError(path, "does not match its checksum");
        }
        int formatVersion = file.getInt();
        StoredFormats.checkVersion(
                "'" + getUri(path) + "'",
                formatVersion,
                path.startsWith(MANIFEST_PREFIX) && formatVersion > FORMAT_VERSION
                        ? MANIFEST_FORMAT_VERSION
                        : FORMAT_VERSION);
        return codec.decode(file.limit(checksumOffset));
    }

    private Optional<byte[]> findContents(String path) {
        return findFile(path).map(file -> readContents(path, file));
    }

    private Optional<SourceFile> findFile(String path) {
        return Optional.ofNullable(listFiles(path).get(path));
    }

    /// Like [#findFile], but fails instead of answering from the bare mount point of an unmounted repository.
    private Optional<SourceFile> findMountedFile(String path) {
        checkId();
        Optional<SourceFile> file = findFile(path);
        checkId();
        return file;
    }

    private void checkId() {
        if (repository != null && !findId().equals(Optional.of(repository.id()))) {
            throw new CinderException(
                    ErrorCode.SOURCE_UNAVAILABLE,
                    "'%s' does not hold repository '%s': it was deleted, or is not mounted on this node"
                            .formatted(location, repository.name()));
        }
    }

    /// A write to an unmounted directory succeeds, but its file is hidden once the repository is mounted again.
    private void checkStored(String path) {
        if (location.startsWith("file:") && findMountedFile(path).isEmpty()) {
            throw createLostWriteError(path);
        }
    }

    private byte[] readContents(String path, SourceFile file) {
        if (file.sizeBytes() > MAX_FILE_BYTES) {
            throw createDamageError(path, "has sizeBytes=" + file.sizeBytes());
        }
        ByteBuffer contents = ByteBuffer.allocate((int) file.sizeBytes());
        try {
            source.readRange(file, 0, contents);
        } catch (IOException | FileChangedException failure) {
            // A repeated task may have written the same bytes again.
            throw createAccessError(path, failure);
        }
        return contents.array();
    }

    private void writeFile(String path, byte[] contents) {
        try {
            source.writeFile(getUri(path), contents);
        } catch (IOException failure) {
            throw createAccessError(path, failure);
        }
        checkStored(path);
    }

    private static String getManifestPath(String snapshotName) {
        return MANIFEST_PREFIX + snapshotName + MANIFEST_SUFFIX;
    }

    private String getUri(String path) {
        return location + "/" + path;
    }

    private static String computeHash(byte[] contents) {
        return Hashing.sha256().hashBytes(contents).toString().substring(0, HASH_LENGTH);
    }

    CinderException createLostWriteError(String path) {
        return new CinderException(
                ErrorCode.SOURCE_UNAVAILABLE, "'%s' is absent after its write".formatted(getUri(path)));
    }

    private CinderException createNameConflict(String snapshotName) {
        return new CinderException(
                ErrorCode.ALREADY_EXISTS, "Snapshot '%s' already exists in '%s'".formatted(snapshotName, location));
    }

    private CinderException createDamageError(String path, String problem) {
        return new CinderException(
                ErrorCode.MALFORMED_INPUT, "The backup is damaged: '%s' %s".formatted(getUri(path), problem));
    }

    private CinderException createAccessError(String path, Exception cause) {
        return new CinderException(
                ErrorCode.SOURCE_UNAVAILABLE, "Cannot access '%s': %s".formatted(getUri(path), cause), cause);
    }
}
