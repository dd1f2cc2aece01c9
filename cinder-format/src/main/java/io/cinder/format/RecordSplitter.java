package io.cinder.format;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.format.scan.ByteOrderMarks;
import io.cinder.format.value.Excerpts;
import org.jspecify.annotations.Nullable;

/// Cuts one CSV or JSON input into chunks of whole records as it arrives. One thread at a time may use it.
public final class RecordSplitter {
    /// Holds several strings of the maximum size, and bounds the memory that a missing closing quote can take.
    public static final int MAX_RECORD_BYTES = 16 << 20;

    /// Adds a margin for the bytes around an incomplete record: a byte order mark, the start of a line delimiter, or
    /// the comma and indentation before a JSON object.
    public static final int MAX_INCOMPLETE_BYTES = MAX_RECORD_BYTES + 1024;

    private final InputPlan plan;
    private final TextFormat.BoundaryFinder finder;
    private boolean atInputStart;

    RecordSplitter(InputPlan plan, TextFormat.BoundaryFinder finder, boolean atInputStart) {
        this.plan = plan;
        this.finder = finder;
        this.atInputStart = atInputStart;
    }

    /// Returns the whole records at the start of a padded range. The range of the next call must begin with the bytes
    /// after that chunk.
    ///
    /// @param last whether the input ends at `end`; the chunk then covers the whole range, and must be parsed
    ///     even if it is empty, because that detects an unclosed JSON array
    /// @return null if the range holds no whole record yet
    public @Nullable InputChunk cutChunk(byte[] buffer, int start, int end, boolean last) {
        InputChunk.checkPadding(buffer, start, end);
        int textStart = atInputStart ? ByteOrderMarks.skipMarks(buffer, start, end) : start;
        if (!atInputStart || last || end - textStart >= WideText.SAMPLE_BYTES) {
            if (atInputStart) {
                InputSignature.checkText(buffer, textStart, end, plan.getOptions());
            }
            TextFormat.Records records = finder.findRecords(buffer, textStart, end, last);
            if (last || records.end() > textStart) {
                atInputStart = false;
                return new InputChunk(plan, buffer, start, records);
            }
        }
        if (end - start > MAX_INCOMPLETE_BYTES) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The line or record that starts with '%s' exceeds the limit of %d bytes; check line_delimiter, and look for an unclosed quote or bracket"
                            .formatted(Excerpts.formatBytes(buffer, start, end), MAX_RECORD_BYTES));
        }
        return null;
    }
}
