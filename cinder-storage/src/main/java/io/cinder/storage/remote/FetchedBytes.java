package io.cinder.storage.remote;

import io.cinder.core.runtime.Futures;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// The bytes of remote files that one part of a scan holds, so that it makes progress however small the cache is.
/// Thread-safe.
public final class FetchedBytes {
    private static final ScopedValue<FetchedBytes> CURRENT = ScopedValue.newInstance();

    private final Map<Extent.Key, ByteBuffer> buffers = new ConcurrentHashMap<>(0);

    /// Returns the instance of the running [#runStep].
    static Optional<FetchedBytes> findCurrent() {
        return CURRENT.isBound() ? Optional.of(CURRENT.get()) : Optional.empty();
    }

    /// Runs `step` so that its reads of remote files use these bytes and the cache, or throw [MissingBytesException].
    /// Other reads bypass the cache, and block.
    public <T extends @Nullable Object> T runStep(Supplier<T> step) {
        return ScopedValue.where(CURRENT, this).call(step::get);
    }

    /// Completes, on any thread, once these bytes include the missing ones.
    public CompletableFuture<Void> fetchBytes(MissingBytesException missing) {
        return Futures.allOf(missing.fetcher.fetchExtents(missing.extents).entrySet().stream()
                .map(fetch -> fetch.getValue().thenAccept(bytes -> buffers.put(fetch.getKey(), bytes)))
                .toList());
    }

    @Nullable
    ByteBuffer findBytes(Extent.Key key) {
        ByteBuffer bytes = buffers.get(key);
        return bytes == null ? null : bytes.duplicate();
    }
}
