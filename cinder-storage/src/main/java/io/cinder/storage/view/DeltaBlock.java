package io.cinder.storage.view;

import io.cinder.core.batch.Words;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/// Reads the blocks of a delta, whose array continues for [DeltaLayout#PADDING_BYTES] if rows are decoded.
///
///     Block := length:int32 runCount:int32 longKeyBytes:int32 Run{runCount} byte{longKeyBytes} Lane*
///     Run   := hash:int64 endRow:int16                        (little-endian; negated if the run is skipped)
///
/// The [BitLane]s are the two words of the runs' keys, the two of the rows' keys, and the rows' zigzag-encoded words.
/// A key of up to 15 bytes has the form of [Slice]. For a longer one, the first word has its length and its offset in
/// the block, and the second is [Slice#LONG_KEY_TAG].
///
/// @param offset of the block in `bytes`
record DeltaBlock(byte[] bytes, int offset) {
    static final int HEADER_BYTES = 3 * Integer.BYTES;
    static final int RUN_BYTES = Long.BYTES + Short.BYTES;
    static final int MAX_ROW_COUNT = Short.MAX_VALUE;

    static List<DeltaBlock> listBlocks(ByteBuffer delta) {
        List<DeltaBlock> blocks = new ArrayList<>();
        int endOffset = delta.arrayOffset() + delta.limit();
        for (int offset = delta.arrayOffset() + delta.position(); offset < endOffset; ) {
            blocks.add(new DeltaBlock(delta.array(), offset));
            offset += blocks.getLast().getSizeBytes();
        }
        return blocks;
    }

    /// Returns the blocks of `delta` with a run whose hash passes `filter`.
    static List<DeltaBlock> selectBlocks(ByteBuffer delta, LongPredicate filter) {
        List<DeltaBlock> blocks = listBlocks(delta);
        blocks.removeIf(block -> !block.hasRun(filter));
        return blocks;
    }

    int getSizeBytes() {
        return Words.readInt(bytes, offset);
    }

    int getRunCount() {
        return Words.readInt(bytes, offset + Integer.BYTES);
    }

    long getHash(int run) {
        return Words.readWord(bytes, getRunOffset(run));
    }

    boolean isSkipped(int run) {
        return readEndRow(run) < 0;
    }

    /// Returns the count of the rows before `run`, which may be the run count.
    int getStartRow(int run) {
        return run == 0 ? 0 : Math.abs(readEndRow(run - 1));
    }

    int getFirstLaneOffset() {
        return getRunOffset(getRunCount()) + Words.readInt(bytes, offset + 2 * Integer.BYTES);
    }

    /// Returns a delta that shares the array.
    ByteBuffer toDelta() {
        return ByteBuffer.wrap(bytes, offset, getSizeBytes());
    }

    /// Returns a copy in which the runs are skipped whose hashes do not pass `filter`.
    ByteBuffer copyRuns(LongPredicate filter) {
        var copy = ByteBuffer.wrap(Arrays.copyOfRange(bytes, offset, offset + getSizeBytes()))
                .order(ByteOrder.LITTLE_ENDIAN);
        for (int run = 0; run < getRunCount(); run++) {
            if (!filter.test(getHash(run))) {
                copy.putShort(getRunOffset(run) - offset + Long.BYTES, (short) -getStartRow(run + 1));
            }
        }
        return copy;
    }

    private boolean hasRun(LongPredicate filter) {
        int endOffset = getRunOffset(getRunCount());
        for (int runOffset = getRunOffset(0); runOffset < endOffset; runOffset += RUN_BYTES) {
            if (filter.test(Words.readWord(bytes, runOffset))) {
                return true;
            }
        }
        return false;
    }

    private int getRunOffset(int run) {
        return offset + HEADER_BYTES + run * RUN_BYTES;
    }

    private int readEndRow(int run) {
        return (short) Words.readInt(bytes, getRunOffset(run) + Long.BYTES);
    }
}
