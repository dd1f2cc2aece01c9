package io.cinder.server.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.cinder.core.codec.RecordCodec;
import io.cinder.core.codec.StoredFormats;
import io.cinder.core.runtime.Disk;
import io.cinder.core.runtime.DiskFile;
import io.cinder.server.history.RejectedRowLog.Attempt;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;

/// Stores the newest attempt with rejected rows of each recent label, in `rejected-rows/<transactionId>-<labelHash>`.
/// One thread at a time may use it, and every call blocks.
///
/// A file has this format, version 1. Integers are big-endian.
///
///     File := magic:int32 formatVersion:int32 attempt:Record checksum:int32 (CRC32C of all preceding bytes)
///
/// Files are not fsynced, so that invalid input cannot delay the fsyncs of loads. One that power loss has torn counts
/// as absent.
final class RejectedRowFiles {
    private static final String DIRECTORY = "rejected-rows/";
    private static final int MAGIC = 0x434e5252; // "CNRR"
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 8;
    private static final RecordCodec<Attempt> CODEC = RecordCodec.of(Attempt.class);

    private final Disk disk;
    private final int maxFileCount;

    /// Oldest first.
    private final SequencedMap<String, String> pathByLabelHash = new LinkedHashMap<>();

    RejectedRowFiles(Disk disk, int maxFileCount) throws IOException {
        this.disk = disk;
        this.maxFileCount = maxFileCount;
        if (disk.exists(DIRECTORY)) {
            for (String name : disk.listDirectory(DIRECTORY)) {
                registerFile(name.substring(name.indexOf('-') + 1), DIRECTORY + name);
            }
        }
    }

    /// Replaces any earlier attempt with the same label, because blind retries repeat the same rows without end.
    void writeAttempt(Attempt attempt) throws IOException {
        byte[] record = CODEC.encode(attempt);
        ByteBuffer contents = ByteBuffer.allocate(HEADER_BYTES + record.length + Integer.BYTES);
        contents.putInt(MAGIC).putInt(FORMAT_VERSION).put(record);
        contents.putInt(StoredFormats.computeChecksum(contents.slice(0, contents.position())));

        String labelHash = hashLabel(attempt.database(), attempt.label());
        String path = String.format(Locale.ROOT, "%s%019d-%s", DIRECTORY, attempt.txnId(), labelHash);
        registerFile(labelHash, path);
        disk.createDirectories(DIRECTORY);
        try (DiskFile file = disk.createFile(path)) {
            file.writeFully(0, contents.flip());
        }
    }

    Optional<Attempt> findAttempt(String databaseName, String label) throws IOException {
        String path = pathByLabelHash.get(hashLabel(databaseName, label));
        return path == null ? Optional.empty() : readAttempt(path);
    }

    /// Durably deletes the attempts that satisfy `filter`, and torn files, whose table is unknown.
    void deleteAttempts(Predicate<Attempt> filter) throws IOException {
        for (Map.Entry<String, String> entry : Map.copyOf(pathByLabelHash).entrySet()) {
            if (readAttempt(entry.getValue()).map(filter::test).orElse(true)) {
                disk.delete(entry.getValue());
                pathByLabelHash.remove(entry.getKey());
            }
        }
        if (disk.exists(DIRECTORY)) {
            disk.syncDirectory(DIRECTORY);
        }
    }

    private Optional<Attempt> readAttempt(String path) throws IOException {
        if (!disk.exists(path)) {
            return Optional.empty();
        }
        try (DiskFile file = disk.openFile(path)) {
            ByteBuffer contents = file.readAllBytes();
            int checksumOffset = contents.limit() - Integer.BYTES;
            if (checksumOffset < HEADER_BYTES
                    || contents.getInt(checksumOffset) != StoredFormats.computeChecksum(contents.limit(checksumOffset))
                    || contents.getInt() != MAGIC) {
                return Optional.empty();
            }
            StoredFormats.checkVersion(path, contents.getInt(), FORMAT_VERSION);
            return Optional.of(CODEC.decode(contents));
        }
    }

    private void registerFile(String labelHash, String path) throws IOException {
        String replacedPath = pathByLabelHash.putLast(labelHash, path);
        if (replacedPath != null) {
            disk.delete(replacedPath);
        }
        if (pathByLabelHash.size() > maxFileCount) {
            disk.delete(pathByLabelHash.pollFirstEntry().getValue());
        }
    }

    private static String hashLabel(String databaseName, String label) {
        return Hashing.sha256()
                .hashString(databaseName.toLowerCase(Locale.ROOT) + "/" + label, UTF_8)
                .toString();
    }
}
