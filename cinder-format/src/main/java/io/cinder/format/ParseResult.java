package io.cinder.format;

import io.cinder.format.convert.RejectionLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What a chunk held besides the rows in its batch. Lines count from 1 at the start of the chunk.
///
/// @param lineCount the number of line delimiters, to be added to the lines of all later chunks
/// @param rejectedRows the first of the `rejectedRowCount` rejected rows, at most 100, in input order
/// @param fatalError an error after which records cannot be counted, or that shows other values to be misread. It fails
///     the load whatever its error tolerance. Later chunks may be cut wrongly, so only the earliest one is meaningful.
public record ParseResult(
        long lineCount,
        long rejectedRowCount,
        List<RejectedRow> rejectedRows,
        @Nullable RejectedRow fatalError) {
    public static final ParseResult EMPTY = new ParseResult(0, 0, List.of(), null);

    /// Returns the result for this chunk and the one that follows it. This one has no fatal error.
    public ParseResult append(ParseResult next) {
        List<RejectedRow> rows = next.rejectedRows.isEmpty()
                ? rejectedRows
                : Stream.concat(
                                rejectedRows.stream(),
                                next.rejectedRows.stream().map(row -> row.addLineOffset(lineCount)))
                        .limit(RejectionLog.MAX_DETAIL_COUNT)
                        .toList();
        return new ParseResult(
                lineCount + next.lineCount,
                rejectedRowCount + next.rejectedRowCount,
                rows,
                next.fatalError == null ? null : next.fatalError.addLineOffset(lineCount));
    }

    /// @param lineOfOffset maps the offsets in `rejections` to lines
    public static ParseResult of(
            long lineCount, RejectionLog rejections, IntToLongFunction lineOfOffset, @Nullable RejectedRow fatalError) {
        List<RejectedRow> rows = new ArrayList<>();
        rejections.getDetailsByOffset().forEach((offset, detail) -> rows.add(locateRow(lineOfOffset, offset, detail)));
        Map.Entry<Integer, RejectionLog.Detail> fatalRow = rejections.getFatalRow();
        return new ParseResult(
                lineCount,
                rejections.getRowCount(),
                List.copyOf(rows),
                fatalError == null && fatalRow != null
                        ? locateRow(lineOfOffset, fatalRow.getKey(), fatalRow.getValue())
                        : fatalError);
    }

    /// Adds rows that another step rejected, which `rejections` has by line.
    public ParseResult addRejections(RejectionLog rejections) {
        return rejections.getRowCount() == 0 ? this : addRejections(of(0, rejections, line -> line, null));
    }

    /// Adds the rejected rows of another step over the same lines.
    public ParseResult addRejections(ParseResult added) {
        List<RejectedRow> firstRows = Stream.concat(rejectedRows.stream(), added.rejectedRows.stream())
                .sorted(Comparator.comparingLong(RejectedRow::line))
                .limit(RejectionLog.MAX_DETAIL_COUNT)
                .toList();
        return new ParseResult(
                lineCount,
                rejectedRowCount + added.rejectedRowCount,
                firstRows,
                fatalError != null ? fatalError : added.fatalError);
    }

    private static RejectedRow locateRow(IntToLongFunction lineOfOffset, int offset, RejectionLog.Detail detail) {
        return new RejectedRow(lineOfOffset.applyAsLong(offset), detail.column(), detail.value(), detail.cause());
    }
}
