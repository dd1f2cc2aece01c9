package io.cinder.server.http;

import java.time.Duration;

/// The limits of the HTTP server. Streaming routes limit their own bodies.
final class HttpLimits {
    static final int MAX_REQUEST_LINE_BYTES = 8 << 10;
    /// The `columns` and `jsonpaths` headers of a table with a thousand columns fit.
    static final int MAX_HEADER_BYTES = 64 << 10;
    /// A push that sets every option has about 60. Each takes far more memory than its text.
    static final int MAX_HEADER_COUNT = 200;

    /// The largest body that is collected in memory, which is one SQL statement.
    static final int MAX_BUFFERED_BODY_BYTES = 16 << 20;
    /// Large reads amortize the system call and the pipeline traversal, and still fit the L2 cache.
    static final int MAX_READ_BYTES = 256 << 10;
    /// Holds the headers of nearly any request, and a small body.
    static final int SMALL_READ_BYTES = 16 << 10;

    /// Leaves most of a typical limit of 65,536 file descriptors for storage and peers.
    static final int MAX_CONNECTIONS = 20_000;
    /// Longer than the idle timeouts of common connection pools, so that the client closes first.
    static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);
    /// How long the rest of a body is discarded after an early response. Many clients read only after the upload.
    static final Duration DISCARD_TIMEOUT = Duration.ofMinutes(2);

    /// How long a client may leave a streamed response unread while its query holds memory.
    static final Duration WRITE_TIMEOUT = Duration.ofMinutes(1);

    private HttpLimits() {}
}
