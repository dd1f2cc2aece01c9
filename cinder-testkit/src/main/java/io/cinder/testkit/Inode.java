package io.cinder.testkit;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/// The contents of a simulated file, with the undo records of its unsynced changes.
final class Inode {
    /// Smaller than a real sector, so that the small writes of a simulation tear too.
    private static final int TEAR_UNIT_BYTES = 64;

    private final boolean directory;
    private final List<UndoRecord> undoRecords = new ArrayList<>();
    // All bytes from sizeBytes onwards are zero.
    private byte[] bytes = new byte[0];
    private int sizeBytes;
    private int syncedSizeBytes;
    private boolean unreadable;

    Inode(boolean directory) {
        this.directory = directory;
    }

    boolean isDirectory() {
        return directory;
    }

    int getSizeBytes() {
        return sizeBytes;
    }

    void setUnreadable(boolean unreadable) {
        this.unreadable = unreadable;
    }

    void readBytes(int position, ByteBuffer target) throws IOException {
        if (unreadable) {
            throw new IOException("Input/output error");
        }
        if (target.hasRemaining()) {
            target.put(bytes, position, target.remaining());
        }
    }

    void writeBytes(int position, ByteBuffer source) {
        int end = position + source.remaining();
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
        }
        recordUndo(position, end);
        source.get(bytes, position, end - position);
        sizeBytes = Math.max(sizeBytes, end);
    }

    void truncate(long newSizeBytes) {
        if (newSizeBytes < sizeBytes) {
            recordUndo((int) newSizeBytes, sizeBytes);
            setSize((int) newSizeBytes);
        }
    }

    void sync() {
        undoRecords.clear();
        syncedSizeBytes = sizeBytes;
    }

    /// Drops the unsynced contents but keeps the size, as Linux may after a failed writeback.
    void discardUnsyncedWrites() {
        for (UndoRecord undo : undoRecords.reversed()) {
            System.arraycopy(undo.oldBytes(), 0, bytes, undo.position(), undo.oldBytes().length);
        }
        setSize(sizeBytes);
        undoRecords.clear();
    }

    /// Keeps all, none, a prefix or random parts of the unsynced changes.
    void failPower(RandomGenerator random) {
        if (!undoRecords.isEmpty()) {
            double undoProbability = random.nextInt(3) / 2.0;
            for (UndoRecord undo : undoRecords.reversed()) {
                for (int offset = 0; offset < undo.oldBytes().length; offset += TEAR_UNIT_BYTES) {
                    if (random.nextDouble() < undoProbability) {
                        int length = Math.min(TEAR_UNIT_BYTES, undo.oldBytes().length - offset);
                        System.arraycopy(undo.oldBytes(), offset, bytes, undo.position() + offset, length);
                    }
                }
            }
            double keptFraction = Math.clamp(random.nextDouble(-1, 2), 0.0, 1.0);
            setSize(syncedSizeBytes + (int) (keptFraction * (sizeBytes - syncedSizeBytes)));
        }
        sync();
    }

    void flipBit(long bitIndex) {
        bytes[Objects.checkIndex((int) (bitIndex / Byte.SIZE), sizeBytes)] ^= (byte) (1 << (bitIndex % Byte.SIZE));
    }

    /// Returns a synced copy of the current contents.
    Inode copy() {
        var copy = new Inode(directory);
        copy.bytes = Arrays.copyOf(bytes, sizeBytes);
        copy.sizeBytes = sizeBytes;
        copy.sync();
        return copy;
    }

    private void recordUndo(int start, int end) {
        undoRecords.add(new UndoRecord(start, Arrays.copyOfRange(bytes, start, end)));
    }

    private void setSize(int newSizeBytes) {
        Arrays.fill(bytes, newSizeBytes, bytes.length, (byte) 0);
        sizeBytes = newSizeBytes;
    }

    private record UndoRecord(int position, byte[] oldBytes) {}
}
