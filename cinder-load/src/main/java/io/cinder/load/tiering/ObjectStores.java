package io.cinder.load.tiering;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.load.file.FileChangedException;
import io.cinder.load.file.FileSource;
import io.cinder.load.file.SourceOutageException;
import io.cinder.load.file.TaskActivity;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.tiering.ListRemoteFiles;
import io.cinder.protocol.tiering.ListStoragePolicies;
import io.cinder.protocol.tiering.StorageResource;
import io.cinder.storage.remote.RemoteStores;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/// This node's clients of the resources' stores. Thread-safe, except for [#openStores].
///
/// After a failed read, the reads of that store wait for one short probe instead of sending their own requests. So an
/// outage holds neither threads nor queries for long, and the first query after it succeeds.
public final class ObjectStores implements RemoteStores {
    private static final Duration COORDINATOR_TIMEOUT = Duration.ofSeconds(10);

    /// A node uses replaced credentials for this long, unless they fail.
    private static final Duration RESOURCE_LIFETIME = Duration.ofSeconds(10);

    /// With the retries of a throttled request. A large one gets a further second for each MiB.
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

    private static final class Store {
        final StorageResource resource;
        final Supplier<FileSource> source;
        final AtomicLong successCount = new AtomicLong();
        volatile boolean isFailing;

        /// The store's lock guards it.
        CompletableFuture<?> probe = CompletableFuture.allOf();

        /// Likewise. No read waits for this one, which notices the return of a store that is slower than the other's
        /// timeout.
        CompletableFuture<?> slowProbe = CompletableFuture.allOf();

        Store(StorageResource resource, FileSource.Factory sources) {
            this.resource = resource;
            source = Suppliers.memoize(() -> sources.openSource(resource.properties()));
        }
    }

    private final NodeContext node;
    private final Scheduler scheduler;
    private final FileSource.Factory sources;
    private final Counter requests;
    private final Counter readBytes;
    private final Map<Long, Store> stores = new ConcurrentHashMap<>();
    private CompletableFuture<?> refresh = CompletableFuture.allOf();
    private long refreshNanos;

    /// @param sources takes the properties of a resource
    public ObjectStores(NodeContext node, FileSource.Factory sources, PrometheusRegistry registry) {
        this.node = node;
        this.scheduler = node.environment().scheduler();
        this.sources = sources;
        requests = Counter.builder()
                .name("cinder_remote_reads_total")
                .help("Reads of files in object stores, with their retries, by outcome: succeeded or failed")
                .labelNames("outcome")
                .withoutExemplars()
                .register(registry);
        requests.initLabelValues("failed");
        readBytes = Counter.builder()
                .name("cinder_remote_read_bytes_total")
                .help("Bytes of those reads")
                .withoutExemplars()
                .register(registry);
    }

    @Override
    public CompletableFuture<?> openStores(List<RemoteRange> files) {
        boolean isCurrent = scheduler.getNanoTime() - refreshNanos < RESOURCE_LIFETIME.toNanos();
        if (files.stream()
                .map(file -> stores.get(file.resourceId()))
                .allMatch(store -> store != null && !store.isFailing && isCurrent)) {
            return CompletableFuture.allOf();
        }
        // A running read may precede the creation of a resource.
        return refresh.isDone()
                ? refreshStores()
                : refresh.thenCompose(_ -> files.stream().allMatch(file -> stores.containsKey(file.resourceId()))
                        ? CompletableFuture.allOf()
                        : refreshStores());
    }

    /// Reads the current credentials. It belongs to the event loop.
    CompletableFuture<Void> refreshStores() {
        CompletableFuture<Void> started = node.coordinator()
                .call(new ListStoragePolicies(), COORDINATOR_TIMEOUT)
                .thenAccept(response -> {
                    refreshNanos = scheduler.getNanoTime();
                    stores.keySet().retainAll(Lists.transform(response.resources(), StorageResource::id));
                    for (StorageResource resource : response.resources()) {
                        stores.compute(
                                resource.id(),
                                (_, known) -> known != null && known.resource.equals(resource)
                                        ? known
                                        : new Store(resource, sources));
                    }
                });
        refresh = started;
        return started;
    }

    @Override
    public CompletableFuture<?> checkStore(RemoteRange file) {
        Store store = stores.get(file.resourceId());
        if (store == null || !store.isFailing) {
            return CompletableFuture.allOf();
        }
        synchronized (store) {
            store.probe = store.probe.isDone() ? sendProbe(file, PROBE_TIMEOUT) : store.probe;
            store.slowProbe = store.slowProbe.isDone() ? sendProbe(file, READ_TIMEOUT) : store.slowProbe;
            return store.probe;
        }
    }

    private CompletableFuture<?> sendProbe(RemoteRange file, Duration timeout) {
        return node.environment().workers().submit(WorkClass.REMOTE_IO, () -> {
            sendRead(file, timeout, objects -> {
                try {
                    var _ = objects.readFromObject(0, ByteBuffer.allocate(1));
                } catch (FileChangedException _) {
                    // The store answers, and other queries need other files.
                }
            });
            return file;
        });
    }

    @Override
    public void readRange(RemoteRange file, long offset, ByteBuffer target) {
        // The reads that were queued when the outage began would otherwise each wait as long as the first.
        Duration timeout = getStore(file).isFailing ? PROBE_TIMEOUT : READ_TIMEOUT;
        // A purge or a backup checks no store, and only the slow probe may succeed.
        var _ = checkStore(file);
        sendRead(file, timeout.plusSeconds(target.remaining() >> 20), objects -> objects.readRange(offset, target));
        readBytes.inc(target.remaining());
    }

    /// Returns the objects of `file`, whose calls end once `isCancelled` is true. It blocks.
    RemoteObjects openObjects(RemoteRange file, BooleanSupplier isCancelled) {
        Store store = getStore(file);
        return new RemoteObjects(
                store.source.get().bindToTask(new TaskActivity(isCancelled)),
                store.resource.location(),
                file,
                RemoteObjects.OBJECT_BYTES);
    }

    /// It belongs to the event loop.
    CompletableFuture<ListRemoteFiles.Response> listFiles(ListRemoteFiles request) {
        return refreshStores()
                .thenCompose(_ -> node.environment().workers().submit(WorkClass.REMOTE_IO, () -> {
                    List<RemoteRange> files = new ArrayList<>();
                    for (long resourceId : request.resourceIds()) {
                        files.addAll(listFiles(getStore(resourceId), request.tabletId()));
                    }
                    return new ListRemoteFiles.Response(files);
                }));
    }

    private List<RemoteRange> listFiles(Store store, TabletId tabletId) {
        FileSource source = store.source.get();
        long startNanos = scheduler.getNanoTime();
        var activity = new TaskActivity(() -> scheduler.getNanoTime() - startNanos > READ_TIMEOUT.toNanos());
        try {
            return RemoteObjects.listVerifiedFiles(source.bindToTask(activity), store.resource, tabletId.value());
        } catch (IOException failure) {
            throw new CinderException(
                    ErrorCode.SOURCE_UNAVAILABLE,
                    "Cannot list resource '%s': %s".formatted(store.resource.name(), failure.getMessage()),
                    failure);
        }
    }

    private interface Read {
        void readObjects(RemoteObjects objects) throws IOException;
    }

    private void sendRead(RemoteRange file, Duration timeout, Read read) {
        Store store = getStore(file);
        // The first client of a process loads many classes, which says nothing about the store.
        var _ = store.source.get();
        long startNanos = scheduler.getNanoTime();
        long initialSuccessCount = store.successCount.get();
        RemoteObjects objects = openObjects(file, () -> scheduler.getNanoTime() - startNanos > timeout.toNanos());
        String problem;
        SourceOutageException outage = null;
        try {
            read.readObjects(objects);
            store.successCount.incrementAndGet();
            store.isFailing = false;
            requests.labelValues("succeeded").inc();
            return;
        } catch (FileChangedException _) {
            problem = "an object is missing or truncated";
        } catch (IOException failure) {
            // A request that began during an outage can fail after its end.
            if (store.successCount.get() == initialSuccessCount) {
                store.isFailing = true;
            }
            outage = new SourceOutageException(failure);
            problem = failure instanceof InterruptedIOException
                    ? "no request has succeeded within timeoutSeconds=" + timeout.toSeconds()
                    : failure.getMessage();
        }
        requests.labelValues("failed").inc();
        throw new CinderException(
                ErrorCode.SOURCE_UNAVAILABLE,
                "Cannot read the remote file %s of resource '%s': %s"
                        .formatted(file.getDirectory(), store.resource.name(), problem),
                outage);
    }

    private Store getStore(RemoteRange file) {
        return getStore(file.resourceId());
    }

    private Store getStore(long resourceId) {
        Store store = stores.get(resourceId);
        if (store == null) {
            throw new CinderException(ErrorCode.SOURCE_UNAVAILABLE, "resourceId=%d was dropped".formatted(resourceId));
        }
        return store;
    }
}
