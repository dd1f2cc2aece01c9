package io.cinder.protocol.metadata;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.coordinator.CoordinatorClient;
import io.cinder.protocol.membership.NodeDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Keeps a [MetadataCache] current with delta reads. The event loop owns all state; other threads read the cache.
///
/// One read is in flight at a time. Each therefore starts after the previous one returned, so the cache never goes
/// backwards, and a delta always applies to the copy for which it was requested.
public final class CachingMetadataClient implements MetadataClient {
    private record Caller(
            List<TableId> tableIds, Duration timeout, CompletableFuture<ClusterSnapshot> result, Cancellable timer) {}

    private final Scheduler scheduler;
    private final CoordinatorClient coordinator;
    private final List<Caller> waitingCallers = new ArrayList<>();
    private boolean readInFlight;
    private @Nullable Integer requiredEpoch;
    private volatile MetadataCache cache = MetadataCache.EMPTY;

    public CachingMetadataClient(Scheduler scheduler, CoordinatorClient coordinator) {
        this.scheduler = scheduler;
        this.coordinator = coordinator;
    }

    /// Makes snapshots of any other cluster epoch fail, because its version numbers name other rows.
    public void requireEpoch(int epoch) {
        requiredEpoch = epoch;
    }

    @Override
    public CompletableFuture<ClusterSnapshot> takeSnapshot(Collection<TableId> tableIds, Duration timeout) {
        var result = new CompletableFuture<ClusterSnapshot>();
        List<TableId> requestedIds = List.copyOf(tableIds);
        scheduler.execute(() -> {
            Cancellable timer = scheduler.schedule(
                    timeout,
                    () -> result.completeExceptionally(new CinderException(
                            ErrorCode.TIMEOUT,
                            "No coordinator leader returned a snapshot within timeoutMillis=" + timeout.toMillis())));
            waitingCallers.add(new Caller(requestedIds, timeout, result, timer));
            if (!readInFlight) {
                sendNextRead();
            }
        });
        return result;
    }

    @Override
    public Catalog getCachedCatalog() {
        return cache.catalog();
    }

    @Override
    public Optional<TableSnapshot> findCachedTable(TableId tableId) {
        return Optional.ofNullable(cache.tables().get(tableId));
    }

    @Override
    public Optional<NodeDescriptor> findCachedNode(NodeId nodeId) {
        return Optional.ofNullable(cache.nodes().get(nodeId));
    }

    @Override
    public List<NodeDescriptor> getCachedNodes() {
        return cache.nodes().values().asList();
    }

    private void sendNextRead() {
        List<Caller> callers = waitingCallers.stream()
                .filter(caller -> !caller.result().isDone())
                .toList();
        waitingCallers.clear();
        readInFlight = !callers.isEmpty();
        if (!readInFlight) {
            return;
        }
        var tableIds = new TreeSet<TableId>();
        callers.forEach(caller -> tableIds.addAll(caller.tableIds()));
        Duration timeout = callers.stream()
                .map(Caller::timeout)
                .max(Comparator.naturalOrder())
                .orElseThrow();
        MetadataCache base = cache;
        Futures.addCallback(
                coordinator.call(base.createRequest(tableIds), timeout).thenApply(this::checkEpoch),
                scheduler,
                response -> {
                    cache = base.applyResponse(response);
                    finishRead(callers, caller -> caller.result().complete(cache.getSnapshot(caller.tableIds())));
                },
                failure -> finishRead(callers, caller -> caller.result().completeExceptionally(failure)));
    }

    private void finishRead(List<Caller> callers, Consumer<Caller> completion) {
        for (Caller caller : callers) {
            caller.timer().cancel();
            completion.accept(caller);
        }
        sendNextRead();
    }

    private ReadSnapshot.Response checkEpoch(ReadSnapshot.Response response) {
        if (requiredEpoch != null && response.epoch() != requiredEpoch) {
            throw new CinderException(
                    ErrorCode.STALE_INCARNATION,
                    "This node registered in epoch=%d, but the coordinators are in epoch=%d"
                            .formatted(requiredEpoch, response.epoch()));
        }
        return response;
    }
}
