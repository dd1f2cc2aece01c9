package io.cinder.load.file;

import io.cinder.protocol.fileload.SourceFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// A file system or an object store. Every call blocks.
public interface FileSource extends AutoCloseable {
    /// Opens the source that a job's source properties describe. It is thread-safe and may block.
    @FunctionalInterface
    interface Factory {
        FileSource openSource(Map<String, String> properties);
    }

    /// Returns the real sources: S3 for a job with properties, and otherwise the files under `importDirectory`.
    static Factory createFactory(@Nullable Path importDirectory) {
        return properties -> properties.isEmpty() ? new LocalFileSource(importDirectory) : new S3FileSource(properties);
    }

    /// Returns up to `maxCount` of the files that match a URI with wildcards, in any order.
    List<SourceFile> listFiles(String pattern, int maxCount) throws IOException;

    /// Fills `target` with the bytes from `position` on.
    ///
    /// @throws IOException if another attempt may succeed
    /// @throws FileChangedException if the file is no longer the listed version
    void readRange(SourceFile file, long position, ByteBuffer target) throws IOException;

    @Override
    default void close() {}
}
