package io.cinder.load.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Predicate;

/// Writes files of any size that no reader sees until they are published. Another process can publish them.
/// Thread-safe. Every call blocks.
public interface FileUploads {
    /// One thread at a time. Closing it before [#finish] discards it.
    interface Upload extends Closeable {
        /// The memory that an upload holds at most.
        int MAX_BUFFER_BYTES = 8 << 20;

        void write(ByteBuffer bytes) throws IOException;

        /// Makes the bytes durable, and returns the token for [#publishUpload].
        String finish() throws IOException;
    }

    Upload startUpload(String uri) throws IOException;

    /// Creates or replaces the file atomically and durably.
    void publishUpload(String uri, String token) throws IOException;

    /// Returns false if this process cannot publish a finished upload, because it sees another directory.
    boolean isUploadReachable(String uri) throws IOException;

    /// Discards the unpublished uploads in a directory whose file names `isDiscarded` accepts.
    ///
    /// @param directoryUri ends with a slash
    void discardUploads(String directoryUri, Predicate<String> isDiscarded) throws IOException;
}
