package io.cinder.protocol.metadata;

import io.cinder.core.id.TransactionId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The state of a view partition that a scan reads: its tablets, and the deltas that their replicas buffer.
///
/// The *position* of a base partition is the sum of its tablet versions, so each of its commits raises it.
///
/// @param repairCount see [ViewCoverage]; with `flushedPosition`, it determines the rows of the tablets
/// @param position the buffered deltas are those of the commits after `flushedPosition`, and through this one
/// @param recentRepairIds see [ViewCoverage]
/// @param recentCommits some that the replica may not know yet, or null
public record ViewSnapshot(
        long repairCount,
        long flushedPosition,
        long position,
        List<TransactionId> recentRepairIds,
        RecentViewCommits.@Nullable TabletRange recentCommits) {
    public ViewSnapshot(long repairCount, long flushedPosition, long position, List<TransactionId> recentRepairIds) {
        this(repairCount, flushedPosition, position, recentRepairIds, null);
    }

    public ViewSnapshot(long repairCount, long flushedPosition, long position) {
        this(repairCount, flushedPosition, position, List.of());
    }

    public ViewSnapshot withFlushedPosition(long newPosition) {
        return new ViewSnapshot(repairCount, newPosition, position, recentRepairIds, recentCommits);
    }

    public ViewSnapshot withRecentCommits(RecentViewCommits.TabletRange commits) {
        return new ViewSnapshot(repairCount, flushedPosition, position, recentRepairIds, commits);
    }

    public boolean hasBufferedDeltas() {
        return position > flushedPosition;
    }
}
