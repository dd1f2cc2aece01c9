package io.cinder.storage.file;

import static io.cinder.core.codec.StoredFormats.computeChecksum;

import io.cinder.core.codec.RecordCodec;
import io.cinder.core.codec.StoredFormats;
import io.cinder.core.runtime.Disk;
import io.cinder.core.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// One small record in two files, so that neither a torn write nor one damaged file loses it. One thread at a time
/// may use it, and every call blocks.
///
/// Each copy has this format, version 1. Integers are big-endian, and bytes after the checksum are ignored.
///
///     Copy := magic:int32 formatVersion:int32 generation:int64 lengthBytes:int32 record:byte{lengthBytes}
///             checksum:int32 (CRC32C of all preceding bytes)
///
/// The copies are overwritten in place, one after the other. That needs no free space unless the record grows.
public final class MirroredFile<T> {
    private static final Logger LOG = LoggerFactory.getLogger(MirroredFile.class);
    private static final int MAGIC = 0x434e4d46; // "CNMF"
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 20;

    private final Disk disk;
    private final RecordCodec<T> codec;
    private final List<String> paths;
    private final int spareBytes;
    private final Set<String> durablePaths = new HashSet<>();
    private long generation;
    private int nextCopyIndex;

    public MirroredFile(Disk disk, String name, RecordCodec<T> codec) {
        this(disk, name, codec, /* spareBytes= */ 0);
    }

    /// @param spareBytes each copy keeps this much padding if there is space, so that it can grow on a full disk
    public MirroredFile(Disk disk, String name, RecordCodec<T> codec, int spareBytes) {
        this.disk = disk;
        this.spareBytes = spareBytes;
        this.codec = codec;
        this.paths = List.of(name, name + ".mirror");
    }

    /// Returns the newest intact record, after making both copies durable and equal to it.
    public Optional<T> recoverRecord() throws IOException {
        List<Copy> copies = new ArrayList<>();
        IOException readFailure = null;
        for (String path : paths) {
            try {
                readCopy(path).ifPresent(copies::add);
            } catch (IOException failure) {
                LOG.warn("Cannot read path={}: {}", path, failure.toString());
                readFailure = failure;
            }
        }
        if (copies.isEmpty()) {
            // The unreadable copy may be intact, so the record must not count as lost.
            if (readFailure != null) {
                throw readFailure;
            }
            return Optional.empty();
        }
        disk.syncDirectory("");
        Copy newest = Collections.max(copies, Comparator.comparingLong(Copy::generation));
        generation = newest.generation();
        for (String path : paths) {
            if (copies.stream().noneMatch(copy -> copy.path().equals(path) && copy.generation() == generation)) {
                writeCopy(path, encodeCopy(newest.recordBytes()));
            }
        }
        return Optional.of(codec.decode(newest.recordBytes()));
    }

    /// Returns whether a copy has been deleted. The next write creates it again.
    public boolean hasMissingCopy() throws IOException {
        return !disk.exists(paths.getFirst()) || !disk.exists(paths.getLast());
    }

    /// Keeps the copies, of which none is intact, from being overwritten. An operator may be able to repair one.
    public void renameDamagedCopies() throws IOException {
        for (String path : paths) {
            if (disk.exists(path)) {
                disk.renameFile(path, path + ".damaged");
                disk.syncDirectory("");
            }
        }
    }

    /// Replaces the record durably. After a failure, recovery returns either this record or an earlier one.
    public void writeRecord(T value) throws IOException {
        generation++;
        ByteBuffer contents = encodeCopy(ByteBuffer.wrap(codec.encode(value)));
        // A copy that a failed write has torn goes first, because the other is then the only intact one.
        for (int writtenCount = 0; writtenCount < paths.size(); writtenCount++) {
            writeCopy(paths.get(nextCopyIndex), contents.duplicate());
            nextCopyIndex = (nextCopyIndex + 1) % paths.size();
        }
    }

    private ByteBuffer encodeCopy(ByteBuffer recordBytes) {
        ByteBuffer contents = ByteBuffer.allocate(HEADER_BYTES + recordBytes.remaining() + Integer.BYTES);
        contents.putInt(MAGIC).putInt(FORMAT_VERSION).putLong(generation).putInt(recordBytes.remaining());
        contents.put(recordBytes.duplicate());
        return contents.putInt(computeChecksum(contents.slice(0, contents.position())))
                .flip();
    }

    private void writeCopy(String path, ByteBuffer contents) throws IOException {
        boolean exists = disk.exists(path);
        if (!exists) {
            durablePaths.remove(path);
        }
        try (DiskFile file = exists ? disk.openFile(path) : disk.createFile(path)) {
            long paddedBytes = (long) contents.remaining() + spareBytes;
            file.writeFully(0, contents);
            if (spareBytes > 0) {
                padFile(file, paddedBytes);
            }
            file.sync();
        }
        if (!durablePaths.contains(path)) {
            disk.syncDirectory("");
            durablePaths.add(path);
        }
    }

    private static void padFile(DiskFile file, long paddedBytes) {
        try {
            long sizeBytes = file.getSizeBytes();
            if (sizeBytes < paddedBytes) {
                file.writeFully(sizeBytes, ByteBuffer.allocate(Math.toIntExact(paddedBytes - sizeBytes)));
            }
        } catch (IOException failure) {
            LOG.debug("Cannot extend a copy to paddedBytes={}", paddedBytes, failure);
        }
    }

    private Optional<Copy> readCopy(String path) throws IOException {
        if (!disk.exists(path)) {
            return Optional.empty();
        }
        ByteBuffer contents;
        try (DiskFile file = disk.openFile(path)) {
            // A killed process may have left these bytes in the page cache only.
            file.sync();
            contents = file.readAllBytes();
        }
        Optional<Copy> copy = parseCopy(path, contents);
        if (copy.isEmpty()) {
            LOG.warn("Ignoring path={}: it is incomplete or corrupt", path);
        }
        return copy;
    }

    private static Optional<Copy> parseCopy(String path, ByteBuffer contents) {
        if (contents.remaining() < HEADER_BYTES || contents.getInt() != MAGIC) {
            return Optional.empty();
        }
        int formatVersion = contents.getInt();
        long generation = contents.getLong();
        int lengthBytes = contents.getInt();
        if (lengthBytes < 0
                || lengthBytes > contents.remaining() - Integer.BYTES
                || contents.getInt(HEADER_BYTES + lengthBytes)
                        != computeChecksum(contents.slice(0, HEADER_BYTES + lengthBytes))) {
            return Optional.empty();
        }
        StoredFormats.checkVersion("path=" + path, formatVersion, FORMAT_VERSION);
        return Optional.of(new Copy(path, generation, contents.slice(HEADER_BYTES, lengthBytes)));
    }

    private record Copy(String path, long generation, ByteBuffer recordBytes) {}
}
