package io.cinder.protocol.fileload;

/// One version of a file.
///
/// @param version the ETag or the modification time; empty for an object that never changes, and has own checksums
/// @param maxChangeTimeNanos a later status change time (ctime) means that the file was replaced; 0 if it is not
///     checked, as before feature level 3
public record SourceFile(String uri, long sizeBytes, String version, long maxChangeTimeNanos) {
    public SourceFile(String uri, long sizeBytes, String version) {
        this(uri, sizeBytes, version, 0);
    }

    public SourceFile withMaxChangeTime(long epochNanos) {
        return new SourceFile(uri, sizeBytes, version, epochNanos);
    }
}
