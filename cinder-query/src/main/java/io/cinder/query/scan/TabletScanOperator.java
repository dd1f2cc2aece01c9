package io.cinder.query.scan;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.query.operator.Operator;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Evaluator;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.storage.segment.SegmentSelection;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/// Reads and filters all segments of some tablet snapshots.
final class TabletScanOperator implements Operator {
    private record PendingSegment(TabletSnapshot tablet, SegmentSelection selection, Operator cursor) {}

    private final Iterator<TabletSnapshot> tablets;
    private final SegmentReader reader;
    private final List<Evaluator> conditions;
    private final Queue<PendingSegment> segments = new ArrayDeque<>();

    TabletScanOperator(PlanNode.TabletScan scan, List<TabletSnapshot> tablets, ChunkCache cache) {
        this.tablets = tablets.iterator();
        this.reader = new SegmentReader(scan, cache);
        this.conditions = Evaluator.compileExpressions(scan.conditions());
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        while (!segments.isEmpty() || tablets.hasNext()) {
            if (segments.isEmpty()) {
                TabletSnapshot tablet = tablets.next();
                tablet.openSegments()
                        .forEach(selection ->
                                segments.add(new PendingSegment(tablet, selection, reader.openSegment(selection))));
                continue;
            }
            ColumnBatch batch = readSegment(segments.element());
            if (batch != null) {
                return Evaluator.filterBatch(conditions, batch);
            }
            segments.remove();
        }
        return null;
    }

    private static @Nullable ColumnBatch readSegment(PendingSegment segment) {
        try {
            return segment.cursor().readBatch();
        } catch (CinderException failure) {
            if (failure.getCode() == ErrorCode.CORRUPT_DATA) {
                segment.tablet().reportCorruption(segment.selection());
            }
            throw failure;
        }
    }
}
