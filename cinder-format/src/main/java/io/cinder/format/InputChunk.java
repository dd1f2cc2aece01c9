package io.cinder.format;

import static com.google.common.base.Preconditions.checkArgument;

import io.cinder.format.scan.ByteMasks;
import java.util.Arrays;

/// A range of whole records in the caller's buffer, with all that is needed to parse it independently. Immutable.
public final class InputChunk {
    /// The bytes that a buffer must have before and after its input. They may hold anything.
    public static final int PADDING_BYTES = 2 * ByteMasks.BLOCK_BYTES;

    private final InputPlan plan;
    private final byte[] buffer;
    private final int start;
    private final TextFormat.Records records;

    InputChunk(InputPlan plan, byte[] buffer, int start, TextFormat.Records records) {
        this.plan = plan;
        this.buffer = buffer;
        this.start = start;
        this.records = records;
    }

    public byte[] buffer() {
        return buffer;
    }

    public int start() {
        return start;
    }

    public int end() {
        return records.end();
    }

    /// Returns an equal chunk with a buffer of its own, which ends after the padding.
    public InputChunk copyChunk() {
        return new InputChunk(plan, Arrays.copyOf(buffer, end() + PADDING_BYTES), start, records);
    }

    InputPlan plan() {
        return plan;
    }

    TextFormat.Records records() {
        return records;
    }

    static void checkPadding(byte[] buffer, int start, int end) {
        checkArgument(
                start >= PADDING_BYTES && start <= end && end <= buffer.length - PADDING_BYTES,
                "The range lacks padding: start=%s, end=%s, bufferLength=%s",
                start,
                end,
                buffer.length);
    }
}
