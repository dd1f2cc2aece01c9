package io.cinder.protocol.view;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.coordinator.LinearizableRead;
import java.time.Duration;

/// Asks which base rows a recent commit with deltas has added, for a replica that must compute its delta again. It
/// fails with `VERSION_NOT_AVAILABLE` if the leader no longer knows.
///
/// The response describes the scan of those rows, without any removal. It is never run as a repair.
@TypeId(1560)
public record DescribeViewCommit(TabletId tabletId, long position, Duration timeout)
        implements LinearizableRead<RunViewRepair> {}
