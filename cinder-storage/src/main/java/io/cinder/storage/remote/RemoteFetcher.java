package io.cinder.storage.remote;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.runtime.Workers;
import io.cinder.protocol.metadata.RemoteRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/// Reads extents of remote files in parallel, each once however many scans ask for it, and caches them. Thread-safe.
final class RemoteFetcher {
    /// At 70 MB/s for a connection, the transfer then takes as long as the wait for its first byte.
    private static final int MAX_REQUEST_BYTES = 2 << 20;

    private final Workers workers;
    private final RemoteStores stores;
    private final RemoteCache cache;
    private final Map<Extent.Key, CompletableFuture<ByteBuffer>> runningFetches = new ConcurrentHashMap<>();

    RemoteFetcher(Workers workers, RemoteStores stores, RemoteCache cache) {
        this.workers = workers;
        this.stores = stores;
        this.cache = cache;
    }

    /// Groups the extents that one request reads. A gap is at most half as long as the extent after it, so the requests
    /// exceed the extents by at most half.
    static List<List<Extent>> coalesceExtents(Collection<Extent> extents) {
        List<List<Extent>> requests = new ArrayList<>();
        for (Extent extent : ImmutableList.sortedCopyOf(Extent.FILE_ORDER, extents)) {
            List<Extent> last = requests.isEmpty() ? List.of() : requests.getLast();
            if (last.isEmpty()
                    || !last.getLast().file().equals(extent.file())
                    || extent.offset() - last.getLast().getEndOffset() > extent.length() / 2
                    || extent.getEndOffset() - last.getFirst().offset() > MAX_REQUEST_BYTES) {
                requests.add(new ArrayList<>());
            }
            requests.getLast().add(extent);
        }
        return requests;
    }

    /// See [FetchedBytes#runStep].
    ByteBuffer readExtent(Extent extent) {
        Optional<FetchedBytes> fetched = FetchedBytes.findCurrent();
        if (fetched.isEmpty()) {
            return readFromStore(extent.file(), extent.offset(), extent.length());
        }
        Extent.Key key = extent.getKey();
        ByteBuffer bytes = fetched.get().findBytes(key);
        bytes = bytes != null ? bytes : cache.findBytes(key);
        if (bytes == null) {
            throw new MissingBytesException(this, extent);
        }
        return bytes;
    }

    Map<Extent.Key, CompletableFuture<ByteBuffer>> fetchExtents(Collection<Extent> extents) {
        Map<Extent.Key, CompletableFuture<ByteBuffer>> fetches = new LinkedHashMap<>();
        List<Extent> ownExtents = new ArrayList<>();
        for (Extent extent : extents) {
            fetches.put(extent.getKey(), runningFetches.computeIfAbsent(extent.getKey(), _ -> {
                ownExtents.add(extent);
                return new CompletableFuture<>();
            }));
        }
        coalesceExtents(ownExtents).forEach(this::sendRequest);
        return fetches;
    }

    private void sendRequest(List<Extent> extents) {
        long generation = cache.getGeneration();
        var _ = stores.checkStore(extents.getFirst().file())
                .thenCompose(_ -> workers.submit(WorkClass.REMOTE_IO, () -> readAndCache(extents, generation)))
                .whenComplete((buffers, failure) -> {
                    for (int index = 0; index < extents.size(); index++) {
                        CompletableFuture<ByteBuffer> fetch = requireNonNull(
                                runningFetches.remove(extents.get(index).getKey()));
                        var _ = failure == null
                                ? fetch.complete(buffers.get(index))
                                : fetch.completeExceptionally(failure);
                    }
                });
    }

    private List<ByteBuffer> readAndCache(List<Extent> extents, long generation) {
        // Another scan's request may have ended since this one missed the cache.
        List<ByteBuffer> cached = extents.stream()
                .map(extent -> cache.findBytes(extent.getKey()))
                .takeWhile(Objects::nonNull)
                .toList();
        if (cached.size() == extents.size()) {
            return cached;
        }
        long startOffset = extents.getFirst().offset();
        long endOffset = extents.stream().mapToLong(Extent::getEndOffset).max().orElseThrow();
        ByteBuffer response =
                readFromStore(extents.getFirst().file(), startOffset, Math.toIntExact(endOffset - startOffset));
        List<ByteBuffer> buffers = new ArrayList<>();
        for (Extent extent : extents) {
            int start = response.arrayOffset() + (int) (extent.offset() - startOffset);
            // A cached chunk must not keep its neighbors on the heap.
            buffers.add(
                    extents.size() == 1
                            ? response
                            : ByteBuffer.wrap(Arrays.copyOfRange(response.array(), start, start + extent.length())));
            cache.addBytes(extent.getKey(), buffers.getLast().duplicate(), generation);
        }
        return buffers;
    }

    private ByteBuffer readFromStore(RemoteRange file, long offset, int length) {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        stores.readRange(file, offset, bytes);
        return bytes.clear();
    }
}
