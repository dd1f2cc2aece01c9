package io.cinder.load.transaction;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import io.cinder.core.id.TableId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;

/// Limits the rounds of prepares that run at once for each table. Others wait in order. It belongs to the event loop.
///
/// The [DebtThrottle] reacts only to published segments. Without this limit, a backlog of loads passes it at once and
/// takes every replica over its segment limit, and the resends of the refused prepares then starve compaction.
final class PrepareWindow {
    /// At 5 ms a round, one loader can still prepare 6,400 loads a second for a table.
    static final int MAX_RUNNING_COUNT = 32;

    private record Round(CompletableFuture<?> result, Runnable start) {}

    private final Scheduler scheduler;
    private final Multiset<TableId> runningCounts = HashMultiset.create();
    private final ListMultimap<TableId, Round> waitingRounds = LinkedListMultimap.create();

    PrepareWindow(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /// Runs `start` when the table has a free slot, which it holds until `result` completes. A round whose `result`
    /// completes while it waits is never started.
    void runWhenAdmitted(TableId tableId, CompletableFuture<?> result, Runnable start) {
        waitingRounds.put(tableId, new Round(result, start));
        startRounds(tableId);
    }

    private void startRounds(TableId tableId) {
        while (runningCounts.count(tableId) < MAX_RUNNING_COUNT && waitingRounds.containsKey(tableId)) {
            Round round = waitingRounds.get(tableId).removeFirst();
            if (!round.result().isDone()) {
                runningCounts.add(tableId);
                Futures.addCallback(round.result(), scheduler, _ -> releaseSlot(tableId), _ -> releaseSlot(tableId));
                round.start().run();
            }
        }
    }

    private void releaseSlot(TableId tableId) {
        runningCounts.remove(tableId);
        if (waitingRounds.containsKey(tableId)) {
            // A later task, because rounds without segments complete at once and would otherwise recurse.
            scheduler.execute(() -> startRounds(tableId));
        }
    }
}
