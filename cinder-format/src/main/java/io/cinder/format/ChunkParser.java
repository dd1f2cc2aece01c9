package io.cinder.format;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.format.convert.BatchBuilder;
import io.cinder.format.convert.MalformedRecordException;
import io.cinder.format.convert.RowExclusion;
import io.cinder.format.convert.RowSink;
import io.cinder.format.convert.Workspace;
import io.cinder.format.scan.ByteOrderMarks;
import io.cinder.format.scan.ByteSearch;
import io.cinder.format.value.Excerpts;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/// Parses CSV or JSON into column batches. It holds only scratch memory, so one instance serves any table and format.
/// One thread at a time may use it. It never modifies the input.
public final class ChunkParser {
    private static final byte[] NO_BYTES = {};

    private final Workspace workspace = new Workspace();
    private IntToLongFunction lineOfOffset = _ -> 0;
    private byte[] rowBuffer = NO_BYTES;
    private RowExclusion nextExclusion = RowExclusion.NONE;

    /// Sets the filter for the next call that parses, and only for that.
    public void setNextExclusion(RowExclusion exclusion) {
        nextExclusion = exclusion;
    }

    /// Replaces the contents of `batch`, which has the types of the plan's columns, with the valid rows of `chunk`.
    public ParseResult parseChunk(InputChunk chunk, ColumnBatch batch) {
        return parseChunk(chunk, batch, Integer.MAX_VALUE, () -> {});
    }

    /// Parses with bounded memory, since short records of a wide table expand a thousandfold.
    ///
    /// @param maxRowCount a batch is full at this count, which it may exceed by one block of rows
    /// @param onBatchFull consumes, and may modify, each full batch; the last rows remain in `batch` on return
    public ParseResult parseChunk(InputChunk chunk, ColumnBatch batch, int maxRowCount, Runnable onBatchFull) {
        BatchBuilder builder = createBuilder(chunk.plan(), describeSource(chunk, 0), batch);
        builder.limitRowCount(maxRowCount, onBatchFull);
        return parseRecords(chunk, builder, builder::finishBatch);
    }

    /// Starts to parse consecutive chunks, the *windows*, each of which may overwrite the last. No other call may use
    /// this parser until [Windows#finishRows].
    ///
    /// @param expectedBytes the total size of the windows, approximately
    /// @param minRowCount `sink` receives `batch` whenever it has this many rows
    public Windows openWindows(ColumnBatch batch, int expectedBytes, int minRowCount, RowSink sink) {
        return new Windows(batch, expectedBytes, minRowCount, sink);
    }

    /// See [#openWindows].
    public final class Windows {
        private final ColumnBatch batch;
        private final int expectedBytes;
        private final int minRowCount;
        private final RowSink sink;
        private @Nullable BatchBuilder builder;

        private Windows(ColumnBatch batch, int expectedBytes, int minRowCount, RowSink sink) {
            this.batch = batch;
            this.expectedBytes = expectedBytes;
            this.minRowCount = minRowCount;
            this.sink = sink;
        }

        /// The last rows of `window` may reach the sink only in a later call.
        public ParseResult parseWindow(InputChunk window) {
            if (builder == null) {
                builder = createBuilder(window.plan(), describeSource(window, expectedBytes), batch);
                builder.streamRows(minRowCount, sink);
            } else {
                builder.startSource(describeSource(window, expectedBytes));
            }
            return parseRecords(window, builder, builder::finishSource);
        }

        /// Parses the only input as [ChunkParser#parseMessages] does, and passes all its rows to the sink.
        public ParseResult parseMessages(InputPlan plan, byte[] buffer, int[] offsets, int messageCount) {
            BatchBuilder messageBuilder =
                    createBuilder(plan, describeMessages(plan, buffer, offsets, messageCount), batch);
            messageBuilder.streamRows(minRowCount, sink);
            ParseResult result = addMessages(plan, buffer, offsets, messageCount, messageBuilder);
            sink.addRows(batch);
            return result;
        }

        /// Passes the remaining rows to the sink.
        public void finishRows() {
            if (builder != null) {
                builder.finishBatch();
                sink.addRows(batch);
            }
        }
    }

    /// Like [#parseChunk], for independent messages of any number of records each. Message `i` spans `offsets[i]` to
    /// `offsets[i + 1]` of the padded `buffer`, and is reported as line `i + 1`. All rows of a malformed
    /// message are rejected, so that is no fatal error.
    public ParseResult parseMessages(
            InputPlan plan, byte[] buffer, int[] offsets, int messageCount, ColumnBatch batch) {
        return parseMessages(plan, buffer, offsets, messageCount, batch, Integer.MAX_VALUE, () -> {});
    }

    /// Parses messages with bounded memory, as [#parseChunk] does with the same parameters.
    public ParseResult parseMessages(
            InputPlan plan,
            byte[] buffer,
            int[] offsets,
            int messageCount,
            ColumnBatch batch,
            int maxRowCount,
            Runnable onBatchFull) {
        BatchBuilder builder = createBuilder(plan, describeMessages(plan, buffer, offsets, messageCount), batch);
        builder.limitRowCount(maxRowCount, onBatchFull);
        return addMessages(plan, buffer, offsets, messageCount, builder);
    }

    private static BatchBuilder.Source describeMessages(
            InputPlan plan, byte[] buffer, int[] offsets, int messageCount) {
        InputChunk.checkPadding(buffer, offsets[0], offsets[messageCount]);
        return new BatchBuilder.Source(
                buffer, offsets[messageCount] - offsets[0], plan.getTextFormat().getMessageTokenizerFactory());
    }

    /// Leaves the last rows in the batch of `builder`.
    private ParseResult addMessages(
            InputPlan plan, byte[] buffer, int[] offsets, int messageCount, BatchBuilder builder) {
        lineOfOffset = offset -> countMessagesThrough(offsets, messageCount, offset);
        // JSON needs no check, because its grammar has no NUL bytes.
        boolean mayBeWide = plan.getOptions().format() == InputFormat.CSV
                && ByteSearch.findFirst(buffer, offsets[0], offsets[messageCount], (byte) 0) != ByteSearch.NOT_FOUND;
        for (int index = 0; index < messageCount; index++) {
            int start = offsets[index];
            int end = offsets[index + 1];
            builder.getRejections().startMessage(start);
            try {
                if (mayBeWide) {
                    checkMessageEncoding(plan.getOptions(), buffer, start, end);
                }
                builder.addMessage(ByteOrderMarks.skipMarks(buffer, start, end), end);
                index += builder.addSimilarMessages(offsets, index, messageCount);
            } catch (MalformedRecordException exception) {
                builder.rejectMessage(start, end, exception.getMessage());
            }
        }
        builder.finishBatch();
        return ParseResult.of(messageCount, builder.getRejections(), lineOfOffset, null);
    }

    /// Returns the line of a row of the last batch, whose input must still be intact. Call it in row order.
    public long getRowLine(int rowIndex) {
        return lineOfOffset.applyAsLong(workspace.getRowOffset(rowIndex));
    }

    /// Returns the position of a row of the last batch in its input buffer.
    public int getRowOffset(int rowIndex) {
        return workspace.getRowOffset(rowIndex);
    }

    /// Returns the input buffer of the last batch, whose plan has child tables.
    byte[] getRowBuffer() {
        return rowBuffer;
    }

    /// @param finish converts the last rows
    private ParseResult parseRecords(InputChunk chunk, BatchBuilder builder, Runnable finish) {
        TextFormat.Records records = chunk.records();
        LineCounter lines = new LineCounter(chunk);
        lineOfOffset = lines::findLine;
        LineCounter allLines = new LineCounter(chunk);
        builder.setProgressListener(allLines::addLines);
        RejectedRow fatalError = null;
        try {
            builder.addRecords(records.start(), records.end());
        } catch (MalformedRecordException exception) {
            int offset = exception.getOffset();
            String excerpt =
                    offset < records.end() ? Excerpts.formatBytes(chunk.buffer(), offset, records.end()) : null;
            fatalError = new RejectedRow(lines.findLine(offset), null, excerpt, exception.getMessage());
        }
        finish.run();
        return ParseResult.of(allLines.findLine(chunk.end()) - 1, builder.getRejections(), lineOfOffset, fatalError);
    }

    private static BatchBuilder.Source describeSource(InputChunk chunk, int expectedBytes) {
        TextFormat.Records records = chunk.records();
        return new BatchBuilder.Source(
                chunk.buffer(), Math.max(expectedBytes, records.end() - records.start()), records.tokenizerFactory());
    }

    BatchBuilder createBuilder(InputPlan plan, BatchBuilder.Source source, ColumnBatch batch) {
        // Otherwise the parser would keep the buffer of every caller alive.
        rowBuffer = plan.getOptions().childTables().isEmpty() ? NO_BYTES : source.buffer();
        var builder = new BatchBuilder(source, plan.getColumns(), plan.getCaster(), batch, workspace);
        builder.setExclusion(nextExclusion);
        nextExclusion = RowExclusion.NONE;
        return builder;
    }

    private static void checkMessageEncoding(InputOptions options, byte[] buffer, int start, int end)
            throws MalformedRecordException {
        Charset encoding = WideText.findUndeclaredEncoding(buffer, start, end, options);
        if (encoding != null) {
            throw new MalformedRecordException(
                    start,
                    "the message is probably %s; send UTF-8, or set encoding to UTF-8 if its NUL bytes are data"
                            .formatted(encoding));
        }
    }

    /// Counts the messages that start at or before `offset`. Empty messages share their start with the next one.
    static int countMessagesThrough(int[] offsets, int messageCount, int offset) {
        int index = Arrays.binarySearch(offsets, 0, messageCount, offset);
        int count = index < 0 ? -index - 1 : index;
        while (count < messageCount && offsets[count] <= offset) {
            count++;
        }
        return count;
    }
}
