package io.cinder.storage.replica;

import static com.google.common.base.Preconditions.checkState;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Workers;
import io.cinder.storage.file.FileLease;
import io.cinder.storage.segment.KeyRange;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.VersionSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;

/// A snapshot that leases the files of its rowsets. It is created on the event loop; any thread may then use it.
final class LeasedSnapshot implements TabletSnapshot {
    private final RowsetVerifier verifier;
    private final Replica replica;
    private final VersionSet versions;
    private final List<Rowset> rowsets;
    private final FileLease lease;

    LeasedSnapshot(RowsetVerifier verifier, Replica replica, long firstVersion, long version) {
        checkState(
                replica.getContiguousVersion() >= version && firstVersion > replica.getDiscardedVersion(),
                "Read across a gap: tabletId=%s, version=%s",
                replica.getTabletId(),
                version);
        this.verifier = verifier;
        this.replica = replica;
        this.versions = VersionSet.ofRange(firstVersion, version);
        this.rowsets = replica.getRowsets();
        this.lease = replica.leaseRowsets();
    }

    @Override
    public List<SegmentSelection> openSegments() {
        return openSegments(List.of(), _ -> {});
    }

    @Override
    public List<SegmentSelection> openSegments(List<KeyRange> ranges, LongConsumer addBytes) {
        List<SegmentSelection> opened = new ArrayList<>(rowsets.size());
        int deferredCount = 0;
        for (Rowset rowset : rowsets) {
            if (overlapsVersions(rowset.getVersions())) {
                for (SegmentSelection selection : openRowset(rowset, ranges, addBytes)) {
                    if (overlapsVersions(selection.versions())) {
                        opened.add(excludeOtherVersions(selection));
                        deferredCount +=
                                rowset.isDeferred() && selection.segment().overlapsRanges(ranges) ? 1 : 0;
                    }
                }
            }
        }
        replica.recordDeferredScans(deferredCount);
        return opened;
    }

    @Override
    public Optional<Workers> findWorkers() {
        return rowsets.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        replica.getDisk(rowsets.getFirst()).getEnvironment().workers());
    }

    @Override
    public void reportCorruption(SegmentSelection selection) {
        // Rowsets have disjoint versions, so any version of the selection identifies its rowset.
        for (Rowset rowset : rowsets) {
            if (rowset.getVersions().contains(selection.versions().getMinVersion())) {
                verifier.reportSuspectRowset(replica, rowset);
            }
        }
    }

    @Override
    public void close() {
        lease.close();
    }

    private List<SegmentSelection> openRowset(Rowset rowset, List<KeyRange> ranges, LongConsumer addBytes) {
        try {
            return rowset.openSegments(ranges, addBytes);
        } catch (CinderException failure) {
            if (TabletSnapshot.isDamage(failure)) {
                verifier.reportSuspectRowset(replica, rowset);
            }
            throw failure;
        }
    }

    private boolean overlapsVersions(VersionSet other) {
        return versions.containsAll(other) || versions.intersects(other);
    }

    private SegmentSelection excludeOtherVersions(SegmentSelection selection) {
        if (selection.segment().hasKeyIndex()) {
            throw new CinderException(
                    ErrorCode.VERSION_NOT_AVAILABLE,
                    "The node does not know yet that tabletId=%s belongs to a key table"
                            .formatted(replica.getTabletId()));
        }
        return versions.containsAll(selection.versions())
                ? selection
                : new SegmentSelection(selection.segment(), selection.versions().intersect(versions));
    }
}
