package io.cinder.load.pipeline;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.format.ParseResult;
import io.cinder.format.RejectedRow;
import io.cinder.protocol.transaction.LoadCounters;
import java.util.ArrayList;
import java.util.List;

/// Counts the rows of one input, in input order, and applies its tolerance for invalid rows. Not thread-safe.
public final class RowCounters {
    /// Enough to show each kind of mistake in an input, in about 20 KB.
    private static final int MAX_REPORTED_ROW_COUNT = 100;

    private final double maxFilterRatio;
    private final List<RejectedRow> rejectedRows = new ArrayList<>();
    private long lineCount;
    private LoadCounters counters = LoadCounters.ZERO;

    public RowCounters(double maxFilterRatio) {
        this.maxFilterRatio = maxFilterRatio;
    }

    /// Adds the next chunk, and throws if the load must fail whatever follows.
    public void addChunk(EncodedChunk chunk) {
        ParseResult result = chunk.parseResult();
        for (RejectedRow row : result.rejectedRows()) {
            if (rejectedRows.size() < MAX_REPORTED_ROW_COUNT) {
                rejectedRows.add(row.addLineOffset(lineCount));
            }
        }
        counters = counters.plus(chunk.countRows());
        if (maxFilterRatio == 0) {
            checkFilterRatio();
        }
        RejectedRow fatalError = result.fatalError();
        if (fatalError != null) {
            throw new CinderException(
                    ErrorCode.MALFORMED_INPUT,
                    fatalError.addLineOffset(lineCount).formatMessage());
        }
        lineCount += result.lineCount();
    }

    /// Throws if more of the rows so far are invalid than the ratio allows.
    public void checkFilterRatio() {
        counters.findFilterRatioError(maxFilterRatio).ifPresent(error -> {
            throw new CinderException(
                    ErrorCode.INVALID_ROW,
                    "%s (%s)".formatted(rejectedRows.getFirst().formatMessage(), error));
        });
    }

    public LoadCounters getCounters(long inputBytes) {
        return counters.plus(new LoadCounters(0, 0, 0, inputBytes));
    }

    /// Returns the first rejected rows, with their lines in the whole input.
    public List<RejectedRow> getRejectedRows() {
        return List.copyOf(rejectedRows);
    }
}
