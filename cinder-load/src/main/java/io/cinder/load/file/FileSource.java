package io.cinder.load.file;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.fileload.SourceFile;
import io.cinder.protocol.fileload.SourceScope;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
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

    /// Visits the files that match a URI with wildcards but without braces, in any order, until `visitor` returns
    /// false.
    void visitFiles(String pattern, Predicate<SourceFile> visitor) throws IOException;

    /// Like [#visitFiles], and returns true if it has also passed the URI of every other file that starts with the
    /// pattern's literal prefix to `otherUris`. A source does so only where that needs no further request.
    default boolean visitFilesAndOthers(String pattern, Predicate<SourceFile> visitor, Consumer<String> otherUris)
            throws IOException {
        visitFiles(pattern, visitor);
        return false;
    }

    /// Returns up to `maxCount` of the files of [#visitFiles].
    default List<SourceFile> listFiles(String pattern, int maxCount) throws IOException {
        List<SourceFile> files = new ArrayList<>();
        visitFiles(pattern, file -> files.add(file) && files.size() < maxCount);
        return files;
    }

    /// Returns a value that is equal for all paths of one listed file.
    default Object readFileKey(SourceFile file) throws IOException {
        return file.uri();
    }

    /// Sets [SourceFile#maxChangeTimeNanos] if another file can have the version of `file`.
    default SourceFile limitChangeTime(SourceFile file) throws IOException {
        return file;
    }

    /// Returns a view that denies access to all files outside `subdirectory` of the import directory.
    default FileSource restrictToSubdirectory(Path subdirectory) {
        throw new CinderException(ErrorCode.ACCESS_DENIED, "Access denied: this source has no import directory");
    }

    /// Returns a view that denies access to all files outside `scope`.
    default FileSource restrictToScope(@Nullable SourceScope scope) {
        return Optional.ofNullable(scope)
                .flatMap(SourceScope::findSubdirectory)
                .map(this::restrictToSubdirectory)
                .orElse(this);
    }

    /// Returns a view for reading and writing, which reports to `activity` and fails once that is cancelled.
    default FileSource bindToTask(TaskActivity activity) {
        return this;
    }

    /// Fills `target` with the bytes from `position` on.
    ///
    /// @throws IOException if another attempt may succeed
    /// @throws FileChangedException if the file is no longer the listed version
    void readRange(SourceFile file, long position, ByteBuffer target) throws IOException;

    /// Creates or replaces a file atomically and durably.
    void writeFile(String uri, byte[] contents) throws IOException;

    /// Like [#writeFile], but has no effect if the file exists when the write would take effect.
    void writeFileIfAbsent(String uri, byte[] contents) throws IOException;

    /// Deletes a file durably, if it exists.
    void deleteFile(String uri) throws IOException;

    default FileUploads getUploads() {
        throw new UnsupportedOperationException("This source has no uploads");
    }

    @Override
    default void close() {}
}
