package io.cinder.storage.key;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Workers;
import io.cinder.protocol.metadata.TransactionSet;
import io.cinder.storage.replica.ErasedSnapshotException;
import io.cinder.storage.replica.SnapshotScope;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.storage.segment.KeyRange;
import io.cinder.storage.segment.SegmentSelection;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;

/// A snapshot of a key tablet, which returns only the winning rows.
///
/// @param lease keeps `segments` readable
record KeyTabletSnapshot(KeyTablet tablet, TabletSnapshot lease, TabletSegments segments, long version)
        implements TabletSnapshot {
    @Override
    public List<SegmentSelection> openSegments() {
        throw new IllegalStateException("The rows of a key table depend on the reverts of their snapshot");
    }

    @Override
    public List<SegmentSelection> openVisibleSegments(
            SnapshotScope scope, List<KeyRange> ranges, LongConsumer addBytes) {
        try {
            List<KeySegment> opened = segments.openSegments(version);
            // An erased row may have superseded one of any segment, so no row may be returned before this check.
            if (opened.stream().anyMatch(segment -> segment.getSegment().getMinSnapshot() > scope.position())) {
                throw new ErasedSnapshotException(tablet.getReplica().getTabletId());
            }
            TransactionSet reverts = tablet.shareReverts(scope.getReverts(), scope.position());
            return tablet.createView(opened, version, reverts, requireNonNull(scope.bucket()))
                    .selectWinners(scope.includesTombstones());
        } catch (CinderException failure) {
            if (TabletSnapshot.isDamage(failure)) {
                tablet.reportDamage(segments, failure);
            }
            throw failure;
        }
    }

    @Override
    public Optional<Workers> findWorkers() {
        return lease.findWorkers();
    }

    @Override
    public void reportCorruption(SegmentSelection selection) {
        lease.reportCorruption(selection);
        tablet.reportDamage(segments, new CinderException(ErrorCode.CORRUPT_DATA, "A scan found damage"));
    }

    @Override
    public void close() {
        lease.close();
    }
}
