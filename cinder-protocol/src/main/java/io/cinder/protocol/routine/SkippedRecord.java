package io.cinder.protocol.routine;

import org.jspecify.annotations.Nullable;

/// An invalid row of a record.
///
/// @param column null if the cause concerns the whole row
public record SkippedRecord(
        int partition,
        long offset,
        @Nullable String column,
        @Nullable String value,
        String cause) {
    /// Returns the reason of a job that pauses instead of skipping this record.
    public String formatPauseReason() {
        return "The record at partition %d, offset %d is invalid%s%s: %s. To skip it, raise max_error_number or max_filter_ratio with ALTER ROUTINE LOAD, and resume"
                .formatted(
                        partition,
                        offset,
                        column == null ? "" : ", column " + column,
                        value == null ? "" : ", value '" + value + "'",
                        cause);
    }
}
