package io.cinder.storage.view;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.math.LongMath;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.metadata.ViewCommit;
import io.cinder.protocol.view.SendViewDeltas;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/// The deltas that a node has received: *pending* ones until their commit is known, and recent committed ones, for
/// earlier snapshots and for peers. It belongs to the event loop.
final class DeltaStore {
    /// Leaves time for the commit and for the recovery of an earlier delta, and frees the deltas of aborted
    /// transactions.
    static final Duration PENDING_RETENTION = SendViewDeltas.MAX_COMMIT_DELAY.multipliedBy(3);

    /// G1 divides the heap into about this many regions, of at least 1 MiB.
    private static final int REGION_COUNT = 2048;

    private static final int OVERHEAD_BYTES = 200;

    private record Key(TabletId tabletId, TransactionId transactionId) {}

    private static final class Pending {
        final Map<Integer, ByteBuffer> partsByIndex = new TreeMap<>();
        final long arrivalNanos;

        /// Unknown until the last part has arrived.
        int partCount = Integer.MAX_VALUE;

        Pending(long arrivalNanos) {
            this.arrivalNanos = arrivalNanos;
        }

        boolean isComplete() {
            return partsByIndex.size() == partCount;
        }

        int countBytes() {
            int sizeBytes = 0;
            for (ByteBuffer part : partsByIndex.values()) {
                sizeBytes += part.remaining();
            }
            return sizeBytes;
        }

        /// Appends the parts to `target`, and returns that range of it.
        ByteBuffer copyRows(ByteBuffer target) {
            ByteBuffer copy = target.slice(target.position(), countBytes());
            partsByIndex.values().forEach(part -> target.put(part.duplicate()));
            return copy;
        }
    }

    private record Committed(ByteBuffer rows, long commitNanos, Generation generation, long position) {}

    private final Scheduler scheduler;
    private final MemoryReservation memory;
    private final long maxCommittedBytes;
    private final LinkedHashMap<Key, Pending> pending = new LinkedHashMap<>();
    private final LinkedHashMap<Key, Committed> committed = new LinkedHashMap<>();
    private final Multiset<TabletId> pendingCounts = LinkedHashMultiset.create();
    private final int maxChunkBytes;

    /// Committed deltas are copied to chunks that fill a region. The garbage collector never copies those, whereas
    /// it would copy single deltas several times in their few seconds.
    private ByteBuffer chunk = ByteBuffer.allocate(0);

    private long committedBytes;

    DeltaStore(Environment environment, MemoryPool pool, long maxCommittedBytes) {
        scheduler = environment.scheduler();
        long regionBytes =
                LongMath.ceilingPowerOfTwo(environment.memory().getPolicy().heapBytes() / REGION_COUNT);
        maxChunkBytes = Math.clamp(regionBytes, 1 << 20, 32 << 20) - OVERHEAD_BYTES;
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
        if (isComplete(delta.tabletId(), delta.transactionId()) || committed.containsKey(key)) {
            return;
        }
        if (delta.partIndex() == 0 && delta.isLast()) {
            discardDelta(delta.tabletId(), delta.transactionId());
        }
        Pending parts = pending.computeIfAbsent(key, _ -> {
            pendingCounts.add(delta.tabletId());
            memory.forceAddBytes(OVERHEAD_BYTES);
            return new Pending(scheduler.getNanoTime());
        });
        if (parts.partsByIndex.putIfAbsent(delta.partIndex(), delta.rows()) == null) {
            memory.forceAddBytes(delta.rows().remaining());
        }
        if (delta.isLast()) {
            parts.partCount = delta.partIndex() + 1;
        }
    }

    /// Returns whether the delta is pending, with all its parts.
    boolean isComplete(TabletId tabletId, TransactionId transactionId) {
        Pending parts = pending.get(new Key(tabletId, transactionId));
        return parts != null && parts.isComplete();
    }

    /// Returns a complete delta, as one part.
    Optional<SendViewDeltas.Delta> findDelta(TabletId tabletId, TransactionId transactionId) {
        var key = new Key(tabletId, transactionId);
        return Optional.ofNullable(pending.get(key))
                .filter(Pending::isComplete)
                .map(parts -> parts.copyRows(ByteBuffer.allocate(parts.countBytes())))
                .or(() -> Optional.ofNullable(committed.get(key)).map(Committed::rows))
                .map(rows ->
                        new SendViewDeltas.Delta(tabletId, transactionId, 0, /* isLast= */ true, rows.duplicate()));
    }

    /// Appends a complete pending delta to `generation`, and returns it.
    ByteBuffer commitDelta(TabletId tabletId, ViewCommit commit, Generation generation) {
        var key = new Key(tabletId, commit.transactionId());
        Pending parts = requireNonNull(pending.remove(key));
        pendingCounts.remove(tabletId);
        int paddedBytes = parts.countBytes() + DeltaLayout.PADDING_BYTES;
        if (chunk.remaining() < paddedBytes) {
            chunk = ByteBuffer.allocate((int) Math.max(paddedBytes, Math.min(committedBytes, maxChunkBytes)));
        }
        ByteBuffer rows = parts.copyRows(chunk);
        generation.appendDelta(commit.position(), rows);
        committed.put(key, new Committed(rows, scheduler.getNanoTime(), generation, commit.position()));
        committedBytes += getSizeBytes(rows);
        return rows;
    }

    /// Does nothing unless the delta is pending.
    void discardDelta(TabletId tabletId, TransactionId transactionId) {
        Pending removed = pending.remove(new Key(tabletId, transactionId));
        if (removed != null) {
            pendingCounts.remove(tabletId);
            memory.forceAddBytes(-((long) OVERHEAD_BYTES + removed.countBytes()));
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

    void expirePendingDeltas(Duration retention) {
        while (!pending.isEmpty()
                && scheduler.getNanoTime() - pending.firstEntry().getValue().arrivalNanos >= retention.toNanos()) {
            discardOldestPending();
        }
    }

    /// @param retention that of committed deltas, while they fit their limit
    void expireDeltas(Duration retention) {
        expirePendingDeltas(PENDING_RETENTION);
        long nowNanos = scheduler.getNanoTime();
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
        chunk = ByteBuffer.allocate(0);
    }

    private static long getSizeBytes(ByteBuffer rows) {
        return OVERHEAD_BYTES + (long) rows.remaining();
    }
}
