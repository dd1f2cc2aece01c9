package io.cinder.query.scan;

import io.cinder.core.error.CinderException;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.storage.segment.SegmentSelection;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/// The unread row groups of a scan, which its tasks share. Thread-safe.
///
/// A task reads one tablet after another. When no unopened tablet remains, it helps with those of the other tasks, so
/// a scan of one large tablet is parallel too.
final class RowGroupQueue {
    private final ChunkCache cache;
    private final RowGroupSelector selector;
    private final List<Tablet> tablets;
    private final AtomicInteger nextTabletIndex = new AtomicInteger();

    record RowGroup(TabletSnapshot snapshot, SegmentSelection selection, CachedSegment segment, int index) {}

    RowGroupQueue(List<OpenTablet> openTablets, ChunkCache cache, RowGroupSelector selector) {
        this.selector = selector;
        this.cache = cache;
        tablets = openTablets.stream().map(Tablet::new).toList();
    }

    boolean isEmpty() {
        return tablets.stream().allMatch(tablet -> tablet.isExhausted);
    }

    Cursor openCursor() {
        return new Cursor();
    }

    /// The position of one task.
    final class Cursor {
        private @Nullable Tablet tablet;

        /// Returns null once all row groups are taken. Blocks.
        @Nullable
        RowGroup takeRowGroup() {
            RowGroup rowGroup = tablet == null ? null : tablet.takeRowGroup();
            while (rowGroup == null && !isEmpty()) {
                tablet = tablets.get(nextTabletIndex.getAndIncrement() % tablets.size());
                rowGroup = tablet.takeRowGroup();
            }
            return rowGroup;
        }
    }

    private final class Tablet {
        private final OpenTablet source;
        private @Nullable List<SegmentSelection> selections;
        private List<CachedSegment> segments = List.of();
        private int segmentIndex = -1;
        private BitSet remainingRowGroups = new BitSet();
        private volatile boolean isExhausted;

        Tablet(OpenTablet source) {
            this.source = source;
        }

        synchronized @Nullable RowGroup takeRowGroup() {
            if (selections == null) {
                selections = source.snapshot().openSegments();
                segments = cache.openTablet(source.request().tabletId(), selections);
            }
            while (remainingRowGroups.isEmpty()) {
                if (segmentIndex + 1 == selections.size()) {
                    isExhausted = true;
                    return null;
                }
                remainingRowGroups = selectRowGroups(selections.get(++segmentIndex));
            }
            int rowGroupIndex = remainingRowGroups.nextSetBit(0);
            remainingRowGroups.clear(rowGroupIndex);
            return new RowGroup(
                    source.snapshot(), selections.get(segmentIndex), segments.get(segmentIndex), rowGroupIndex);
        }

        private BitSet selectRowGroups(SegmentSelection selection) {
            try {
                return selector.selectRowGroups(selection.segment(), source.request());
            } catch (CinderException failure) {
                if (TabletSnapshot.isDamage(failure)) {
                    source.snapshot().reportCorruption(selection);
                }
                throw failure;
            }
        }
    }
}
