package io.cinder.storage.publish;

import io.cinder.core.runtime.Futures;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.publish.ResolvePendingParts;
import io.cinder.protocol.replica.PartId;
import io.cinder.storage.replica.PendingPart;
import io.cinder.storage.replica.PendingStore;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/// Deletes the pending parts of closed transactions. It belongs to the event loop.
///
/// Age only decides when to ask the coordinator. A closed transaction may have committed, and its part may be the
/// last copy, so the part stays until the replica holds every version that it could have become.
public final class PendingPartCleaner {
    /// Keeps a request near 100 KB.
    private static final int MAX_REQUEST_PART_COUNT = 10_000;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    private final NodeContext context;
    private final ReplicaStore replicas;
    private final PendingStore pending;
    private final Duration checkInterval;
    private final Deque<PartId> unresolvedParts = new ArrayDeque<>();
    private final Map<PartId, Closure> closedParts = new LinkedHashMap<>();
    private long lastScanNanos;
    private boolean resolving;

    /// @param checkInterval the age at which a part is first asked about, and the time between further requests
    public PendingPartCleaner(
            NodeContext context, ReplicaStore replicas, PendingStore pending, Duration checkInterval) {
        this.context = context;
        this.replicas = replicas;
        this.pending = pending;
        this.checkInterval = checkInterval;
        this.lastScanNanos = context.environment().scheduler().getNanoTime();
    }

    /// Deletes the parts that are released at `appliedIndex`, and asks about further old ones.
    public void cleanParts(long appliedIndex) {
        List<PartId> releasedParts = closedParts.entrySet().stream()
                .filter(entry -> isReleased(entry.getKey(), entry.getValue(), appliedIndex))
                .map(Map.Entry::getKey)
                .toList();
        for (PartId part : releasedParts) {
            closedParts.remove(part);
            pending.releasePart(part);
        }
        if (!resolving) {
            findOldParts();
            resolveParts();
        }
    }

    private boolean isReleased(PartId part, Closure closure, long appliedIndex) {
        Replica replica = replicas.findReplica(part.tabletId());
        // Before the log index of the answer, an unknown tablet may be one whose assignment has not arrived yet.
        return replica == null
                ? appliedIndex >= closure.logIndex()
                : replica.getContiguousVersion() >= closure.tabletVersion();
    }

    private void findOldParts() {
        long nowNanos = context.environment().scheduler().getNanoTime();
        if (!unresolvedParts.isEmpty() || nowNanos - lastScanNanos < checkInterval.toNanos()) {
            return;
        }
        lastScanNanos = nowNanos;
        pending.getParts().stream()
                .takeWhile(part -> nowNanos - part.getCreationNanos() >= checkInterval.toNanos())
                .map(PendingPart::getId)
                .filter(part -> !closedParts.containsKey(part))
                .forEach(unresolvedParts::add);
    }

    private void resolveParts() {
        List<PartId> parts = new ArrayList<>();
        while (!unresolvedParts.isEmpty() && parts.size() < MAX_REQUEST_PART_COUNT) {
            parts.add(unresolvedParts.removeFirst());
        }
        if (parts.isEmpty()) {
            return;
        }
        resolving = true;
        CompletableFuture<Void> resolution = context.coordinator()
                .call(new ResolvePendingParts(parts), REQUEST_TIMEOUT)
                .thenCompose(this::recordClosedParts);
        // After a failure, the next scan finds the same parts.
        Futures.addCallback(
                resolution, context.environment().scheduler(), _ -> resolving = false, _ -> resolving = false);
    }

    private CompletableFuture<Void> recordClosedParts(ResolvePendingParts.Response response) {
        return context.metadata().takeSnapshot(List.of(), REQUEST_TIMEOUT).thenAccept(snapshot -> {
            for (ResolvePendingParts.ClosedPart closed : response.closedParts()) {
                closedParts.put(closed.part(), new Closure(closed.tabletVersion(), snapshot.logIndex()));
            }
        });
    }

    /// @param logIndex a log index at which the transaction was already closed
    private record Closure(long tabletVersion, long logIndex) {}
}
