package io.cinder.coordinator.rewrite;

import com.google.common.collect.Iterables;
import io.cinder.coordinator.catalog.BucketSetState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.machine.CommitBarrier;
import io.cinder.coordinator.machine.LeaderContext;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.protocol.coordinator.Command;
import java.util.ArrayList;
import java.util.List;

/// Lets load tablets delete their rewritten rows once nothing can need them. Confined to the event loop.
///
/// Queries and backups with an earlier snapshot still read them. So would a group that is recovered from a coordinator
/// that does not know the rewrite to be committed, and it would discard the rows of the bucket set instead.
public final class DiscardPlanner implements LeaderTask {
    /// Keeps a pass within a few milliseconds.
    private static final int MAX_RANGES_PER_PASS = 256;

    private final CommitBarrier barrier;
    private final RewriteCommands state;

    /// At least the query timeout.
    private final long delayMillis;

    public DiscardPlanner(LeaderContext term, RewriteCommands state) {
        this.barrier = new CommitBarrier(term, state.store());
        this.state = state;
        this.delayMillis = term.config().tabletRemovalDelay().toMillis();
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        List<Command<?>> commands = new ArrayList<>();
        int remainingCount = MAX_RANGES_PER_PASS;
        for (BucketSetState set : Iterables.limit(
                state.tablets().getBucketSets().getSetsWithUndiscardedRanges(), TabletDirectory.MAX_TABLETS_PER_TASK)) {
            long backupIndex = state.backups()
                    .getOldestSnapshotIndex(set.getOwner().getTable().getId());
            int count = (int) set
                    .getRanges()
                    .subList(set.getDiscardedCount(), set.getRanges().size())
                    .stream()
                    .limit(remainingCount)
                    .takeWhile(range -> range.logTimeMillis() + delayMillis <= logTimeMillis
                            && range.logIndex() < backupIndex
                            && barrier.confirmIndex(range.logIndex()))
                    .count();
            if (count > 0) {
                commands.add(new RewriteCommands.DiscardRanges(
                        set.getTablets().getFirst().getId(), set.getDiscardedCount() + count));
                remainingCount -= count;
            }
        }
        return commands;
    }
}
