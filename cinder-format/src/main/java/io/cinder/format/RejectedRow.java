package io.cinder.format;

import org.jspecify.annotations.Nullable;

/// A row that was not loaded.
///
/// @param line the line on which the row starts, from 1; in Parquet the row number, and for messages the message number
/// @param column null if the cause concerns the whole row
/// @param value an excerpt of the value or the row; null if the value is NULL or missing
public record RejectedRow(
        long line, @Nullable String column, @Nullable String value, String cause) {
    public RejectedRow addLineOffset(long precedingLineCount) {
        return new RejectedRow(line + precedingLineCount, column, value, cause);
    }

    public String formatMessage() {
        return "line " + line + formatDetail();
    }

    /// Returns the part of the message that follows the line.
    public String formatDetail() {
        return (column == null ? "" : ", column " + column) + (value == null ? "" : ", value '" + value + "'") + ": "
                + cause;
    }
}
