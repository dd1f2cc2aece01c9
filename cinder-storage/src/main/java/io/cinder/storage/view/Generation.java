package io.cinder.storage.view;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/// The committed deltas of one tablet between two flushes, and their totals.
///
/// The event loop appends deltas and forgets old ones, and never waits. Workers add them to the totals, and read those.
/// To read another position, a worker adds or subtracts the deltas in between, only in the slices that it needs, and
/// then undoes that. So a query does not wait for the rows of other slices.
final class Generation {
    /// A search of this size takes about as long as the rest of a ranking, and a hundredth of the time to apply it.
    private static final int MAX_SEARCHED_BACKLOG_BYTES = 4 << 20;

    /// The position after which its commits start.
    final long start;

    /// Guards the totals of all generations of the tablet. It is fair, so a reader waits for one delta and not for
    /// all.
    private final Lock lock;

    private final SliceMap slices;
    private final ConcurrentNavigableMap<Long, ByteBuffer> deltasByPosition = new ConcurrentSkipListMap<>();
    private volatile long appliedPosition;
    private volatile long forgottenPosition;
    private volatile long sizeBytes;
    private volatile boolean isInvalid;

    Generation(DeltaLayout layout, long start, Lock lock, long maxSizeBytes) {
        this.start = start;
        this.lock = lock;
        slices = new SliceMap(layout, maxSizeBytes);
    }

    void appendDelta(long position, ByteBuffer delta) {
        deltasByPosition.put(position, delta);
    }

    /// Returns false, and keeps the delta, if it has not been applied yet.
    boolean forgetDelta(long position) {
        if (position > appliedPosition && !isInvalid) {
            return false;
        }
        forgottenPosition = position;
        deltasByPosition.remove(position);
        return true;
    }

    boolean hasUnappliedDeltas() {
        return !isInvalid && deltasByPosition.higherKey(appliedPosition) != null;
    }

    /// Returns the size of the totals.
    long getSizeBytes() {
        return sizeBytes;
    }

    boolean isInvalid() {
        return isInvalid;
    }

    /// Stops applying deltas. Open snapshots can still read the totals if all were applied.
    void discard() {
        if (hasUnappliedDeltas()) {
            isInvalid = true;
        }
    }

    /// Adds the deltas through `position` to the totals. Others can read between two deltas.
    void applyDeltas(long position) {
        while (!isInvalid && inspectSlices(_ -> applyNextDelta(position))) {}
    }

    /// Applies the deltas through `position` unless they are few. Searching a long backlog in each read would cost
    /// more than applying it once, and leave no time for that.
    void limitBacklog(long position) {
        long backlogBytes = 0;
        for (ByteBuffer delta :
                position > appliedPosition ? listDeltasTo(position).values() : List.<ByteBuffer>of()) {
            backlogBytes += delta.remaining();
            if (backlogBytes > MAX_SEARCHED_BACKLOG_BYTES) {
                applyDeltas(position);
                return;
            }
        }
    }

    /// Calls `reader` under the lock, with the totals at any position.
    <T extends @Nullable Object> T inspectSlices(Function<SliceMap, T> reader) {
        lock.lock();
        try {
            return reader.apply(slices);
        } finally {
            lock.unlock();
        }
    }

    /// Calls `reader` under the lock, while the slices whose hashes pass `filter` have their totals at `position`.
    /// They may have further groups with totals of 0.
    ///
    /// Throws `VERSION_NOT_AVAILABLE` if a later delta is forgotten.
    <T extends @Nullable Object> T readSlices(long position, LongPredicate filter, Function<SliceMap, T> reader) {
        Map<Long, List<DeltaBlock>> blocksByPosition = new HashMap<>();
        Function<Map.Entry<Long, ByteBuffer>, List<DeltaBlock>> selectBlocks =
                delta -> blocksByPosition.computeIfAbsent(
                        delta.getKey(), _ -> DeltaBlock.selectBlocks(delta.getValue(), filter));
        limitBacklog(position);
        // Most of the search needs no lock.
        for (Map.Entry<Long, ByteBuffer> delta : listDeltasTo(position).entrySet()) {
            var _ = selectBlocks.apply(delta);
        }
        return inspectSlices(_ -> {
            int sign = position < appliedPosition ? -1 : 1;
            List<DeltaBlock> blocks = new ArrayList<>();
            listDeltasTo(position).entrySet().forEach(delta -> blocks.addAll(selectBlocks.apply(delta)));
            checkReadable(position);
            addBlocks(blocks, filter, sign);
            checkReadable(Long.MAX_VALUE);
            try {
                return reader.apply(slices);
            } finally {
                addBlocks(blocks, filter, -sign);
            }
        });
    }

    /// Returns those between the applied position and `position`, in either direction.
    private Map<Long, ByteBuffer> listDeltasTo(long position) {
        long applied = appliedPosition;
        return deltasByPosition.subMap(Math.min(position, applied), false, Math.max(position, applied), true);
    }

    private boolean applyNextDelta(long maxPosition) {
        Map.Entry<Long, ByteBuffer> next = deltasByPosition.higherEntry(appliedPosition);
        if (next == null || next.getKey() > maxPosition) {
            return false;
        }
        addBlocks(DeltaBlock.listBlocks(next.getValue()), null, 1);
        appliedPosition = next.getKey();
        sizeBytes = slices.getSizeBytes();
        return true;
    }

    private void checkReadable(long position) {
        if (isInvalid || position < forgottenPosition) {
            throw new CinderException(
                    ErrorCode.VERSION_NOT_AVAILABLE,
                    "The replica no longer has the totals of the materialized view at the position of this snapshot");
        }
    }

    private void addBlocks(List<DeltaBlock> blocks, @Nullable LongPredicate filter, int sign) {
        try {
            for (DeltaBlock block : blocks) {
                slices.addBlock(block, filter, sign);
            }
        } catch (CinderException _) {
            // A total has overflowed, or the totals are too many. A flush from the base rows has neither limit.
            isInvalid = true;
        }
    }
}
