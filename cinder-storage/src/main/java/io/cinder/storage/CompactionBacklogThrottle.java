package io.cinder.storage;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.replica.PartId;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.TabletManifest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/// Delays the confirmation of a part until its replica has room for its segments. It belongs to the event loop.
///
/// A replica sees the parts of all loaders, so the limit holds for any number of them. A commit needs only a majority,
/// so one lagging replica delays nothing. The oldest transaction goes first, which is the same order on all replicas.
final class CompactionBacklogThrottle {
    /// How long a response waits for room, and so withholds the confirmations of its other tablets.
    private static final Duration MAX_DELAY = Duration.ofMillis(250);

    /// A confirmed part that stays unpublished for longer is aborted or waits for its client, and stops counting.
    private static final long GRANT_LIFETIME_NANOS = Duration.ofSeconds(1).toNanos();

    private record Grant(PartId part, long expiryNanos) {}

    private record Waiter(PartId part, int segmentCount, CompletableFuture<Empty> granted) {}

    private final Scheduler scheduler;
    private final int maxSegmentCount;
    private final ToIntFunction<TabletId> countUnmergedSegments;
    private final Predicate<PartId> isPending;

    /// The segment counts of the confirmed parts that may not be published yet.
    private final Table<TabletId, TransactionId, Integer> grantedCounts = HashBasedTable.create();

    private final Multiset<TabletId> grantedTotals = HashMultiset.create();
    private final Queue<Grant> grantsByAge = new ArrayDeque<>();
    private final SetMultimap<TabletId, Waiter> waiters = LinkedHashMultimap.create();
    private final Set<TabletId> changedTabletIds = new HashSet<>();

    /// @param maxSegmentCount no part is confirmed while a replica's unmerged and confirmed segments reach this
    CompactionBacklogThrottle(
            Scheduler scheduler,
            int maxSegmentCount,
            ToIntFunction<TabletId> countUnmergedSegments,
            Predicate<PartId> isPending) {
        this.scheduler = scheduler;
        this.maxSegmentCount = maxSegmentCount;
        this.countUnmergedSegments = countUnmergedSegments;
        this.isPending = isPending;
    }

    /// Returns the tablets of `parts` that still have no room after [#MAX_DELAY]. The others may be confirmed.
    CompletableFuture<Set<TabletId>> awaitCapacity(TransactionId transactionId, List<TabletManifest> parts) {
        removeExpiredGrants();
        List<Waiter> blocked = new ArrayList<>();
        for (TabletManifest manifest : parts) {
            TabletId tabletId = manifest.tabletId();
            var part = new PartId(transactionId, tabletId);
            if (grantedCounts.contains(tabletId, transactionId)) {
                continue;
            }
            if (!waiters.containsKey(tabletId) && hasCapacity(tabletId)) {
                addGrant(part, manifest.segmentCount());
            } else {
                blocked.add(new Waiter(part, manifest.segmentCount(), new CompletableFuture<>()));
                waiters.put(tabletId, blocked.getLast());
                handleChange(tabletId);
            }
        }
        return blocked.isEmpty() ? CompletableFuture.completedFuture(Set.of()) : awaitGrants(blocked);
    }

    /// Reports that a publish or a merge may have made room.
    void handleChange(TabletId tabletId) {
        if (waiters.containsKey(tabletId) && changedTabletIds.add(tabletId)) {
            scheduler.execute(() -> grantWaiters(tabletId));
        }
    }

    private CompletableFuture<Set<TabletId>> awaitGrants(List<Waiter> blocked) {
        CompletableFuture<Void> end = Futures.allOf(Lists.transform(blocked, Waiter::granted));
        Cancellable timer = scheduler.schedule(MAX_DELAY, () -> end.complete(null));
        return end.thenApply(_ -> {
            timer.cancel();
            Set<TabletId> deferredTabletIds = new LinkedHashSet<>();
            for (Waiter waiter : blocked) {
                if (waiters.remove(waiter.part().tabletId(), waiter)) {
                    deferredTabletIds.add(waiter.part().tabletId());
                }
            }
            return deferredTabletIds;
        });
    }

    private void grantWaiters(TabletId tabletId) {
        changedTabletIds.remove(tabletId);
        while (waiters.containsKey(tabletId) && hasCapacity(tabletId)) {
            Waiter oldest = Collections.min(
                    waiters.get(tabletId),
                    Comparator.comparingLong(
                            waiter -> waiter.part().transactionId().value()));
            waiters.remove(tabletId, oldest);
            // A resent prepare waits beside the original, and its part must count once.
            removeGrant(oldest.part());
            addGrant(oldest.part(), oldest.segmentCount());
            oldest.granted().complete(Empty.INSTANCE);
        }
    }

    /// Looks for published parts only at the limit, so that an ordinary confirmation does not pay for that.
    private boolean hasCapacity(TabletId tabletId) {
        int freeCount = maxSegmentCount - countUnmergedSegments.applyAsInt(tabletId);
        if (freeCount > 0 && grantedTotals.count(tabletId) >= freeCount) {
            for (TransactionId transactionId :
                    List.copyOf(grantedCounts.row(tabletId).keySet())) {
                var part = new PartId(transactionId, tabletId);
                if (!isPending.test(part)) {
                    removeGrant(part);
                }
            }
        }
        return grantedTotals.count(tabletId) < freeCount;
    }

    private void removeGrant(PartId part) {
        Integer segmentCount = grantedCounts.remove(part.tabletId(), part.transactionId());
        if (segmentCount != null) {
            grantedTotals.remove(part.tabletId(), segmentCount);
        }
    }

    private void addGrant(PartId part, int segmentCount) {
        grantedCounts.put(part.tabletId(), part.transactionId(), segmentCount);
        grantedTotals.add(part.tabletId(), segmentCount);
        grantsByAge.add(new Grant(part, scheduler.getNanoTime() + GRANT_LIFETIME_NANOS));
    }

    private void removeExpiredGrants() {
        while (!grantsByAge.isEmpty()
                && scheduler.getNanoTime() - grantsByAge.element().expiryNanos() >= 0) {
            removeGrant(grantsByAge.remove().part());
        }
    }
}
