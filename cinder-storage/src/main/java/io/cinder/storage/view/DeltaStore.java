package io.cinder.storage.view;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.view.ReadViewCommits;
import io.cinder.protocol.view.SendViewDeltas;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/// The deltas that a node has received: *pending* ones until their commit is known, and recent committed ones, for
/// earlier snapshots and for peers. It belongs to the event loop.
final class DeltaStore {
    /// A transaction that commits later finds its deltas missing.
    private static final Duration PENDING_RETENTION = Duration.ofSeconds(60);

    private static final int OVERHEAD_BYTES = 200;

    private record Key(TabletId tabletId, TransactionId transactionId) {}

    private record Pending(byte[] rows, long arrivalNanos) {}

    private record Committed(byte[] rows, long commitNanos, Generation generation, long position) {}

    private final Scheduler scheduler;
    private final MemoryReservation memory;
    private final long maxCommittedBytes;
    private final LinkedHashMap<Key, Pending> pending = new LinkedHashMap<>();
    private final LinkedHashMap<Key, Committed> committed = new LinkedHashMap<>();
    private final Multiset<TabletId> pendingCounts = LinkedHashMultiset.create();
    private long committedBytes;

    DeltaStore(Scheduler scheduler, MemoryPool pool, long maxCommittedBytes) {
        this.scheduler = scheduler;
        this.maxCommittedBytes = maxCommittedBytes;
        memory = pool.openReservation("the deltas of materialized views");
    }

    boolean isEmpty() {
        return pending.isEmpty() && committed.isEmpty();
    }

    Set<TabletId> getTabletsWithPendingDeltas() {
        return pendingCounts.elementSet();
    }

    void addDelta(SendViewDeltas.Delta delta) {
        var key = new Key(delta.tabletId(), delta.transactionId());
        if (!pending.containsKey(key) && !committed.containsKey(key)) {
            byte[] rows = SliceMap.padDelta(delta.rows());
            memory.forceAddBytes(getSizeBytes(rows));
            pending.put(key, new Pending(rows, scheduler.getNanoTime()));
            pendingCounts.add(delta.tabletId());
        }
    }

    boolean isPending(TabletId tabletId, TransactionId transactionId) {
        return pending.containsKey(new Key(tabletId, transactionId));
    }

    Optional<SendViewDeltas.Delta> findDelta(TabletId tabletId, TransactionId transactionId) {
        var key = new Key(tabletId, transactionId);
        return Optional.ofNullable(pending.get(key))
                .map(Pending::rows)
                .or(() -> Optional.ofNullable(committed.get(key)).map(Committed::rows))
                .map(rows -> new SendViewDeltas.Delta(
                        tabletId, transactionId, ByteBuffer.wrap(rows, 0, rows.length - DeltaLayout.PADDING_BYTES)));
    }

    /// Appends a pending delta to `generation`.
    void commitDelta(TabletId tabletId, ReadViewCommits.Commit commit, Generation generation) {
        var key = new Key(tabletId, commit.transactionId());
        byte[] rows = requireNonNull(pending.remove(key)).rows();
        pendingCounts.remove(tabletId);
        generation.appendDelta(commit.position(), rows);
        committed.put(key, new Committed(rows, scheduler.getNanoTime(), generation, commit.position()));
        committedBytes += getSizeBytes(rows);
    }

    /// Does nothing unless the delta is pending.
    void discardDelta(TabletId tabletId, TransactionId transactionId) {
        Pending removed = pending.remove(new Key(tabletId, transactionId));
        if (removed != null) {
            pendingCounts.remove(tabletId);
            memory.forceAddBytes(-getSizeBytes(removed.rows()));
        }
    }

    /// Returns false if no delta is pending.
    boolean discardOldestPending() {
        Map.Entry<Key, Pending> oldest = pending.firstEntry();
        if (oldest != null) {
            discardDelta(oldest.getKey().tabletId(), oldest.getKey().transactionId());
        }
        return oldest != null;
    }

    /// @param retention that of committed deltas, while they fit their limit
    void expireDeltas(Duration retention) {
        long nowNanos = scheduler.getNanoTime();
        while (!pending.isEmpty()
                && nowNanos - pending.firstEntry().getValue().arrivalNanos() >= PENDING_RETENTION.toNanos()) {
            discardOldestPending();
        }
        for (Iterator<Committed> deltas = committed.values().iterator(); deltas.hasNext(); ) {
            Committed oldest = deltas.next();
            if ((committedBytes <= maxCommittedBytes && nowNanos - oldest.commitNanos() < retention.toNanos())
                    || !oldest.generation().forgetDelta(oldest.position())) {
                return;
            }
            deltas.remove();
            committedBytes -= getSizeBytes(oldest.rows());
            memory.forceAddBytes(-getSizeBytes(oldest.rows()));
        }
    }

    private static long getSizeBytes(byte[] rows) {
        return OVERHEAD_BYTES + (long) rows.length;
    }
}
