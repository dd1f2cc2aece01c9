package io.cinder.protocol.fileload;

/// One version of a file.
///
/// @param version the ETag or the modification time
public record SourceFile(String uri, long sizeBytes, String version) {}
