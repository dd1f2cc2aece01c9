package io.cinder.protocol.view;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.coordinator.LinearizableRead;
import java.time.Duration;

/// Asks which base rows a recent commit with deltas has added, for a replica that must compute its delta again. It
/// fails with `TRANSACTION_NOT_FOUND` if the leader no longer knows.

@TypeId(1560)
public record DescribeViewCommit(TabletId tabletId, long position, Duration timeout)
        implements LinearizableRead<DescribeViewCommit.Response> {
    /// @param scan describes the scan of those rows, without any removal; it is never run as a repair
    public record Response(RunViewRepair scan) {}
}
