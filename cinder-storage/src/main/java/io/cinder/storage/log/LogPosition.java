package io.cinder.storage.log;

/// The start of the records that a checkpoint does not cover.
public record LogPosition(long fileNumber, int fileOffset) {
    /// Returns the position before all records of the files with at least `fileNumber`.
    public static LogPosition atStartOf(long fileNumber) {
        return new LogPosition(fileNumber, LogFormat.HEADER_BYTES);
    }
}
