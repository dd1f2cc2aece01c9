package io.cinder.storage.log;

/// The records from `start` on, in the files whose numbers are below `endFileNumber`.
public record LogRange(LogPosition start, long endFileNumber) {
    boolean containsFile(long fileNumber) {
        return start.fileNumber() <= fileNumber && fileNumber < endFileNumber;
    }

    boolean isEmpty() {
        return start.fileNumber() >= endFileNumber;
    }
}
