package io.cinder.query.scan;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.query.operator.ExecutionContext;
import io.cinder.query.operator.Operator;
import io.cinder.query.plan.PlanNode;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.storage.segment.SegmentSelection;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/// Takes tablets from a queue that it shares with the other tasks of a scan, and reads all their segments.
final class TabletScanOperator implements Operator {
    private final Queue<OpenTablet> unreadTablets;
    private final ChunkCache cache;
    private final ExecutionContext context;
    private final SegmentReader reader;
    private final Queue<Operator> segments = new ArrayDeque<>();

    TabletScanOperator(
            PlanNode.TabletScan scan, Queue<OpenTablet> unreadTablets, ChunkCache cache, ExecutionContext context) {
        this.unreadTablets = unreadTablets;
        this.cache = cache;
        this.context = context;
        this.reader = new SegmentReader(scan);
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        while (true) {
            context.checkActive();
            if (segments.isEmpty()) {
                OpenTablet tablet = unreadTablets.poll();
                if (tablet == null) {
                    return null;
                }
                openSegments(tablet);
                continue;
            }
            ColumnBatch batch = segments.element().readBatch();
            if (batch == null) {
                segments.remove();
            } else if (batch.getRowCount() > 0) {
                return batch;
            }
        }
    }

    private void openSegments(OpenTablet tablet) {
        List<SegmentSelection> selections = tablet.snapshot().openSegments();
        List<ChunkCache.CachedSegment> cachedSegments = cache.openTablet(tablet.tabletId(), selections);
        for (int index = 0; index < selections.size(); index++) {
            SegmentSelection selection = selections.get(index);
            Operator cursor = reader.openSegment(selection, cachedSegments.get(index));
            segments.add(() -> readSegment(tablet.snapshot(), selection, cursor));
        }
    }

    private static @Nullable ColumnBatch readSegment(
            TabletSnapshot snapshot, SegmentSelection selection, Operator cursor) {
        try {
            return cursor.readBatch();
        } catch (CinderException failure) {
            if (TabletSnapshot.isDamage(failure)) {
                snapshot.reportCorruption(selection);
            }
            throw failure;
        }
    }
}
