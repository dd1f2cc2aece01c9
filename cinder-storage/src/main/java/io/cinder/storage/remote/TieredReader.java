package io.cinder.storage.remote;

import io.cinder.core.id.TabletId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.metadata.ViewSnapshot;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.tiering.ClearRemoteCache;
import io.cinder.storage.replica.ReplicaReader;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.storage.segment.VersionSet;
import io.cinder.storage.view.BufferSnapshot;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// Adds the remote files of tablets to a node's replicas. It belongs to the event loop.
public final class TieredReader implements ReplicaReader {
    /// Loads fill a disk far more slowly than this.
    private static final Duration SPACE_CHECK_INTERVAL = Duration.ofSeconds(2);

    private final Environment environment;
    private final ReplicaReader replicas;
    private final RemoteStores stores;
    private final RemoteCache cache;
    private final RemoteSegments segments;
    private boolean isCheckingSpace;

    /// @param cacheBytes the limit of the disk cache; negative for a tenth of the disk
    public TieredReader(
            NodeContext node,
            ReplicaReader replicas,
            RemoteStores stores,
            long cacheBytes,
            PrometheusRegistry registry) {
        this.environment = node.environment();
        this.replicas = replicas;
        this.stores = stores;
        MemoryPool pool = environment.memory().getPool(MemoryShare.FOOTER_CACHE);
        cache = new RemoteCache(environment.disk(), cacheBytes, pool);
        segments = new RemoteSegments(new RemoteFetcher(environment.workers(), stores, cache), cache, pool);
        node.rpc()
                .registerHandler(
                        ClearRemoteCache.class,
                        _ -> environment.workers().submit(WorkClass.BACKGROUND, () -> {
                            cache.clear();
                            segments.clear();
                            return Empty.INSTANCE;
                        }));
        GaugeWithCallback.builder()
                .name("cinder_remote_cache_bytes")
                .help("Disk space of the cached parts of files in object stores")
                .callback(callback -> callback.call((double) cache.getSizeBytes()))
                .register(registry);
    }

    @Override
    public CompletableFuture<TabletSnapshot> openSnapshot(
            TabletId tabletId, long firstVersion, long version, Duration timeout) {
        return replicas.openSnapshot(tabletId, firstVersion, version, timeout);
    }

    @Override
    public CompletableFuture<TabletSnapshot> openSnapshot(
            TabletId tabletId, List<RemoteRange> remoteRanges, long firstVersion, long version, Duration timeout) {
        if (remoteRanges.isEmpty()) {
            return openSnapshot(tabletId, firstVersion, version, timeout);
        }
        if (!isCheckingSpace) {
            isCheckingSpace = true;
            scheduleSpaceCheck();
        }
        VersionSet versions = VersionSet.ofRange(firstVersion, version);
        List<RemoteRange> files = remoteRanges.stream()
                .filter(file -> TieredSnapshot.getVersions(file).intersects(versions))
                .toList();
        VersionSet localVersions = TieredSnapshot.findLocalVersions(files, versions);
        var result = new CompletableFuture<TabletSnapshot>();
        CompletableFuture<TieredSnapshot> opening = stores.openStores(files)
                .thenCompose(_ -> localVersions.isEmpty()
                        ? CompletableFuture.completedFuture(new TieredSnapshot(segments, files, versions, null))
                        : openSnapshot(tabletId, localVersions.getMinVersion(), localVersions.getMaxVersion(), timeout)
                                .thenApply(local -> new TieredSnapshot(segments, files, versions, local)));
        Futures.addCallback(
                opening,
                environment.scheduler(),
                snapshot -> {
                    // The caller may have ended its wait.
                    if (!result.complete(snapshot)) {
                        snapshot.close();
                    }
                },
                result::completeExceptionally);
        return result;
    }

    @Override
    public CompletableFuture<BufferSnapshot> openViewBuffer(
            TabletId tabletId, ViewSnapshot snapshot, Duration timeout) {
        return replicas.openViewBuffer(tabletId, snapshot, timeout);
    }

    private void scheduleSpaceCheck() {
        environment
                .scheduler()
                .schedule(
                        SPACE_CHECK_INTERVAL,
                        () -> Futures.addCallback(
                                environment.workers().submit(WorkClass.REMOTE_IO, cache::releaseSpace),
                                environment.scheduler(),
                                _ -> scheduleSpaceCheck(),
                                _ -> scheduleSpaceCheck()));
    }
}
