package io.cinder.core.memory;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/// A node of the budget tree. Its usage is that of its [MemoryReservation]s and its children. Thread-safe: the root's
/// lock guards the whole tree.
///
/// A child takes its guarantee from its parent when it is created, and borrows the rest as it grows. So a request
/// within the guarantee never fails, whatever other pools hold.
///
/// A pool never blocks. A user that queues refused requests retries them when it releases memory itself, which is
/// enough for progress if each request fits the guarantee.
public final class MemoryPool {
    /// Evicts entries of a cache, because another pool needs the memory that the cache has borrowed.
    @FunctionalInterface
    public interface Reclaimer {
        /// Runs on the requesting thread, which may hold locks of its own. So the cache must be thread-safe, and must
        /// not use another pool while it holds its lock.
        void reclaimBytes(long sizeBytes);
    }

    private final String name;
    private final @Nullable MemoryPool parent;
    private final MemoryPool root;
    private final long guaranteedBytes;
    private final long limitBytes;
    private final List<MemoryPool> children = new CopyOnWriteArrayList<>();
    private final Set<MemoryReservation> nonEmptyReservations = new LinkedHashSet<>();
    private volatile @Nullable Reclaimer reclaimer;
    private long usedBytes;

    /// Like `usedBytes`, but each child counts with at least its guarantee.
    private long committedBytes;

    private MemoryPool(String name, @Nullable MemoryPool parent, long guaranteedBytes, long limitBytes) {
        checkArgument(
                0 <= guaranteedBytes && guaranteedBytes <= limitBytes,
                "pool=%s has guaranteedBytes=%s outside 0 to limitBytes=%s",
                name,
                guaranteedBytes,
                limitBytes);
        this.name = name;
        this.parent = parent;
        this.root = parent == null ? this : parent.root;
        this.guaranteedBytes = guaranteedBytes;
        this.limitBytes = limitBytes;
    }

    /// Starts a separate tree. A server has only that of its [MemoryBudget].
    public static MemoryPool createRoot(String name, long limitBytes) {
        return new MemoryPool(name, null, limitBytes, limitBytes);
    }

    /// Adds a permanent child. The guarantees of all children must fit the guarantee of this pool.
    public MemoryPool createChild(String childName, long childGuaranteedBytes, long childLimitBytes) {
        synchronized (root) {
            long unassignedBytes = guaranteedBytes
                    - children.stream()
                            .mapToLong(MemoryPool::getGuaranteedBytes)
                            .sum();
            checkArgument(
                    childGuaranteedBytes <= unassignedBytes,
                    "pool=%s needs guaranteedBytes=%s, but its parent has unassignedBytes=%s",
                    childName,
                    childGuaranteedBytes,
                    unassignedBytes);
            var child = new MemoryPool(childName, this, childGuaranteedBytes, Math.min(childLimitBytes, limitBytes));
            children.add(child);
            changeUsage(0, childGuaranteedBytes);
            return child;
        }
    }

    /// Returns an empty reservation.
    ///
    /// @param owner its `toString` names the holder in errors and in the leak check
    public MemoryReservation openReservation(Object owner) {
        return new MemoryReservation(this, owner);
    }

    /// Makes a child of the root a cache: it borrows only free memory, and returns that when other pools need it.
    public void setReclaimer(Reclaimer reclaimer) {
        checkArgument(root.equals(parent), "pool=%s is not a child of the root", name);
        this.reclaimer = reclaimer;
    }

    public String getName() {
        return name;
    }

    public long getGuaranteedBytes() {
        return guaranteedBytes;
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    public long getUsedBytes() {
        synchronized (root) {
            return usedBytes;
        }
    }

    /// Returns the largest request that would succeed now, if need be at the cost of the caches.
    public long getAvailableBytes() {
        synchronized (root) {
            return getHeadroomBytes(reclaimer == null ? root.sumReclaimableBytes() : 0);
        }
    }

    /// Returns the pool, owner and size of each reservation that holds memory in this subtree.
    public List<String> describeReservations() {
        List<String> descriptions = new ArrayList<>();
        synchronized (root) {
            nonEmptyReservations.forEach(reservation -> descriptions.add(reservation.toString()));
            children.forEach(child -> descriptions.addAll(child.describeReservations()));
        }
        return descriptions;
    }

    Object getLock() {
        return root;
    }

    /// Returns the largest request that fits if the root gets `reclaimedBytes` back.
    private long getHeadroomBytes(long reclaimedBytes) {
        if (parent == null) {
            return Math.max(0, limitBytes - committedBytes + reclaimedBytes);
        }
        long unusedGuaranteeBytes = Math.max(0, guaranteedBytes - committedBytes);
        return Math.clamp(
                limitBytes - committedBytes, 0, unusedGuaranteeBytes + parent.getHeadroomBytes(reclaimedBytes));
    }

    /// Returns by how much the whole tree exceeds its limit. The caller holds the lock.
    long getOverdraftBytes() {
        return Math.max(0, root.committedBytes - root.limitBytes);
    }

    /// Makes the caches return borrowed memory until the tree is within its limit. The caller does not hold the lock.
    void reclaimOverdraft() {
        if (reclaimer != null) {
            // Two caches that evict from each other could deadlock.
            return;
        }
        for (MemoryPool cache : root.children) {
            Reclaimer cacheReclaimer = cache.reclaimer;
            long sizeBytes;
            synchronized (root) {
                sizeBytes = Math.min(getOverdraftBytes(), cache.getBorrowedBytes());
            }
            if (cacheReclaimer != null && sizeBytes > 0) {
                cacheReclaimer.reclaimBytes(sizeBytes);
            }
        }
    }

    /// The caller holds the lock.
    void recordResize(MemoryReservation reservation, long oldSizeBytes, long newSizeBytes) {
        if (newSizeBytes == 0) {
            nonEmptyReservations.remove(reservation);
        } else if (oldSizeBytes == 0) {
            nonEmptyReservations.add(reservation);
        }
        changeUsage(newSizeBytes - oldSizeBytes, newSizeBytes - oldSizeBytes);
    }

    private void changeUsage(long usedDeltaBytes, long committedDeltaBytes) {
        long oldBorrowedBytes = getBorrowedBytes();
        usedBytes += usedDeltaBytes;
        committedBytes += committedDeltaBytes;
        if (parent != null) {
            parent.changeUsage(usedDeltaBytes, getBorrowedBytes() - oldBorrowedBytes);
        }
    }

    private long getBorrowedBytes() {
        return Math.max(0, committedBytes - guaranteedBytes);
    }

    private long sumReclaimableBytes() {
        long sizeBytes = 0;
        for (MemoryPool child : children) {
            sizeBytes += child.reclaimer == null ? 0 : child.getBorrowedBytes();
        }
        return sizeBytes;
    }
}
