package io.cinder.storage.remote;

import io.cinder.protocol.metadata.RemoteRange;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// The object stores of all resources.
public interface RemoteStores {
    /// Makes the stores of `files` readable. It belongs to the event loop.
    CompletableFuture<?> openStores(List<RemoteRange> files);

    /// Completes once the store of `file` is worth a request, and fails soon during an outage. Any thread may call
    /// this.
    CompletableFuture<?> checkStore(RemoteRange file);

    /// Fills `target`, or throws `SOURCE_UNAVAILABLE`. It blocks.
    void readRange(RemoteRange file, long offset, ByteBuffer target);
}
