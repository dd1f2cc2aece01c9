package io.cinder.coordinator.rewrite;

import com.google.common.collect.Iterables;
import io.cinder.coordinator.catalog.BucketSetState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.consensus.ReplicatedLog;
import io.cinder.coordinator.machine.LeaderContext;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.correction.AppendBarrier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Lets load tablets delete their rewritten rows once nothing can need them. Confined to the event loop.
///
/// Queries and backups with an earlier snapshot still read them. So would a group that is recovered from a coordinator
/// that does not know the rewrite to be committed, and it would discard the rows of the bucket set instead.
public final class DiscardPlanner implements LeaderTask {
    /// Keeps a pass within a few milliseconds.
    private static final int MAX_RANGES_PER_PASS = 256;

    /// A member that holds the entry at `barrierIndex` knows that those through `appliedIndex` are committed.
    private record Barrier(long appliedIndex, long barrierIndex) {}

    private final LeaderContext term;
    private final ReplicatedLog log;
    private final RewriteCommands state;
    private final long delayMillis;
    private @Nullable Barrier barrier;
    private boolean isAppendingBarrier;

    /// All members know the entries through this index to be committed.
    private long knownIndex;

    /// @param removalDelay at least the query timeout
    public DiscardPlanner(LeaderContext term, ReplicatedLog log, RewriteCommands state, Duration removalDelay) {
        this.term = term;
        this.log = log;
        this.state = state;
        this.delayMillis = removalDelay.toMillis();
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        if (barrier != null && log.getIndexOnAllMembers() >= barrier.barrierIndex()) {
            knownIndex = barrier.appliedIndex();
            barrier = null;
        }
        List<Command<?>> commands = new ArrayList<>();
        int remainingCount = MAX_RANGES_PER_PASS;
        for (BucketSetState set :
                Iterables.limit(state.tablets().getSetsWithUndiscardedRanges(), TabletDirectory.MAX_TABLETS_PER_TASK)) {
            long backupIndex = state.backups()
                    .getOldestSnapshotIndex(set.getOwner().getTable().getId());
            List<BucketSetState.CommittedRange> due =
                    set
                            .getRanges()
                            .subList(set.getDiscardedCount(), set.getRanges().size())
                            .stream()
                            .limit(remainingCount)
                            .takeWhile(range -> range.logTimeMillis() + delayMillis <= logTimeMillis
                                    && range.logIndex() < backupIndex)
                            .toList();
            int count = (int)
                    due.stream().filter(range -> range.logIndex() <= knownIndex).count();
            if (count < due.size()) {
                appendBarrier();
            }
            if (count > 0) {
                commands.add(new RewriteCommands.DiscardRanges(
                        set.getTablets().getFirst().getId(), set.getDiscardedCount() + count));
                remainingCount -= count;
            }
        }
        return commands;
    }

    private void appendBarrier() {
        if (barrier != null || isAppendingBarrier) {
            return;
        }
        isAppendingBarrier = true;
        long appliedIndex = state.store().getLogIndex();
        Futures.addCallback(
                term.batcher().submitCommand(new AppendBarrier()).whenComplete((_, _) -> isAppendingBarrier = false),
                term.environment().scheduler(),
                response -> barrier = new Barrier(appliedIndex, response.logIndex()),
                _ -> {});
    }
}
