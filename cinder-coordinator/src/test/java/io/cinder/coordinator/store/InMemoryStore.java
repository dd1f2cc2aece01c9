package io.cinder.coordinator.store;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.cinder.core.codec.RecordCodec;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Disk;
import io.cinder.core.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/// A store on the heap whose checkpoints are files of a [Disk], so that it works in a simulation.
public final class InMemoryStore implements CheckpointStore {
    private static final RecordCodec<Contents> CODEC = RecordCodec.of(Contents.class);
    private static final String FILE_NAME = "contents";

    record Contents(List<Mutation> entries) {}

    private final Disk disk;
    private final Multiset<Keyspace> scans = EnumMultiset.create(Keyspace.class);
    private final Map<Keyspace, NavigableMap<byte[], byte[]>> keyspaces = new EnumMap<>(Keyspace.class);
    private final Set<Keyspace> corruptKeyspaces = EnumSet.noneOf(Keyspace.class);
    private Consumer<CinderException> readFailureListener = _ -> {};

    public InMemoryStore(Disk disk) {
        this.disk = disk;
        for (Keyspace keyspace : Keyspace.values()) {
            keyspaces.put(keyspace, new TreeMap<>(Arrays::compareUnsigned));
        }
    }

    /// Makes every read of `keyspace` fail until the next restore, as a damaged file of the working copy would.
    public void corruptKeyspace(Keyspace keyspace) {
        corruptKeyspaces.add(keyspace);
    }

    @Override
    public byte[] getValue(Keyspace keyspace, byte[] key) {
        checkIntact(keyspace);
        return keyspaces.get(keyspace).get(key);
    }

    public int getScanCount(Keyspace keyspace) {
        return scans.count(keyspace);
    }

    @Override
    public void scanRange(Keyspace keyspace, byte[] fromKey, byte[] toKey, EntryVisitor visitor) {
        scans.add(keyspace);
        checkIntact(keyspace);
        for (Map.Entry<byte[], byte[]> entry :
                keyspaces.get(keyspace).tailMap(fromKey).entrySet()) {
            if (Arrays.compareUnsigned(entry.getKey(), toKey) >= 0
                    || !visitor.visitEntry(entry.getKey(), entry.getValue())) {
                return;
            }
        }
    }

    @Override
    public void writeBatch(List<Mutation> mutations) {
        for (Mutation mutation : mutations) {
            keyspaces.get(mutation.keyspace()).compute(mutation.key(), (_, _) -> mutation.value());
        }
    }

    @Override
    public void setReadFailureListener(Consumer<CinderException> listener) {
        readFailureListener = listener;
    }

    @Override
    public void flushChanges() {}

    @Override
    public Runnable createErasureTask() {
        return () -> {};
    }

    @Override
    public void createCheckpoint(String directory) {
        List<Mutation> entries = new ArrayList<>();
        keyspaces.forEach(
                (keyspace, map) -> map.forEach((key, value) -> entries.add(new Mutation(keyspace, key, value))));
        byte[] payload = CODEC.encode(new Contents(entries));
        try {
            disk.createDirectories(directory);
            try (DiskFile file = disk.createFile(directory + "/" + FILE_NAME)) {
                file.writeFully(
                        0, ByteBuffer.allocate(Integer.BYTES).putInt(0, computeChecksum(ByteBuffer.wrap(payload))));
                file.writeFully(Integer.BYTES, ByteBuffer.wrap(payload));
                file.sync();
            }
            disk.syncDirectory(directory);
        } catch (IOException failure) {
            throw new CinderException(ErrorCode.DISK_FAILURE, failure.toString(), failure);
        }
    }

    @Override
    public void verifyCheckpoint(String directory, Set<String> verifiedFiles) {
        readPayload(directory);
    }

    @Override
    public void restoreCheckpoint(String directory) {
        keyspaces.values().forEach(Map::clear);
        corruptKeyspaces.clear();
        if (directory != null) {
            writeBatch(CODEC.decode(readPayload(directory)).entries());
        }
    }

    @Override
    public boolean isImmutableFile(String fileName) {
        return !fileName.equals(FILE_NAME);
    }

    private void checkIntact(Keyspace keyspace) {
        if (corruptKeyspaces.contains(keyspace)) {
            var failure = new CinderException(ErrorCode.CORRUPT_DATA, "Wrong checksum in keyspace=" + keyspace);
            readFailureListener.accept(failure);
            throw failure;
        }
    }

    private ByteBuffer readPayload(String directory) {
        try (DiskFile file = disk.openFile(directory + "/" + FILE_NAME)) {
            ByteBuffer bytes = ByteBuffer.allocate((int) file.getSizeBytes());
            file.readFully(0, bytes);
            if (bytes.flip().remaining() < Integer.BYTES || bytes.getInt() != computeChecksum(bytes.duplicate())) {
                throw new CinderException(ErrorCode.CORRUPT_DATA, "Wrong checksum in directory=" + directory);
            }
            return bytes;
        } catch (IOException failure) {
            throw new CinderException(ErrorCode.DISK_FAILURE, failure.toString(), failure);
        }
    }

    private static int computeChecksum(ByteBuffer bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
