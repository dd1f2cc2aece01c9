package io.cinder.storage.replica;

import static com.google.common.base.Preconditions.checkState;

import io.cinder.core.error.CinderException;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.VersionSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/// A snapshot that pins the files of its rowsets. It is created on the event loop; any thread may then use it.
final class PinnedSnapshot implements TabletSnapshot {
    private final LocalStorage storage;
    private final Replica replica;
    private final long version;
    private final List<Rowset> rowsets;
    private final AtomicBoolean closed = new AtomicBoolean();

    PinnedSnapshot(LocalStorage storage, Replica replica, long version) {
        checkState(
                replica.getContiguousVersion() >= version,
                "Read across a gap: tabletId=%s, version=%s",
                replica.getTabletId(),
                version);
        this.storage = storage;
        this.replica = replica;
        this.version = version;
        this.rowsets = new ArrayList<>(replica.getSegmentCount());
        for (Rowset rowset : replica.getRowsets()) {
            if (rowset.getVersions().getMinVersion() <= version) {
                rowset.pin();
                rowsets.add(rowset);
            }
        }
    }

    @Override
    public List<SegmentSelection> openSegments() {
        List<SegmentSelection> opened = new ArrayList<>(rowsets.size());
        for (Rowset rowset : rowsets) {
            for (SegmentSelection selection : openRowset(rowset)) {
                opened.add(excludeLaterVersions(selection));
            }
        }
        return opened;
    }

    @Override
    public void reportCorruption(SegmentSelection selection) {
        // Rowsets have disjoint versions, so any version of the selection identifies its rowset.
        for (Rowset rowset : rowsets) {
            if (rowset.getVersions().contains(selection.versions().getMinVersion())) {
                verifyRowset(rowset);
            }
        }
    }

    @Override
    public void close() {
        if (!closed.getAndSet(true)) {
            rowsets.forEach(Rowset::unpin);
        }
    }

    private List<SegmentSelection> openRowset(Rowset rowset) {
        try {
            return rowset.openSegments();
        } catch (CinderException failure) {
            if (TabletSnapshot.isDamage(failure)) {
                verifyRowset(rowset);
            }
            throw failure;
        }
    }

    private void verifyRowset(Rowset rowset) {
        storage.getScheduler().execute(() -> storage.verifySuspectRowset(replica, rowset));
    }

    private SegmentSelection excludeLaterVersions(SegmentSelection selection) {
        return selection.versions().getMaxVersion() <= version
                ? selection
                : new SegmentSelection(
                        selection.segment(), selection.versions().intersect(VersionSet.ofRange(1, version)));
    }
}
