package io.cinder.simulation.workload;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.schema.Column;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.server.NodeServices;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.storage.segment.ColumnChunk;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSelection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/// Reads all rows of one replica at one version, through the interface that queries use.
final class ReplicaScan {
    private ReplicaScan() {}

    /// Returns the rows by version. Runs on the node's event loop.
    ///
    /// @param delay how long the snapshot stays open before it is read, while compaction may replace its segments
    static CompletableFuture<ListMultimap<Long, Payload.Row>> scanReplica(
            NodeServices node,
            int clusterEpoch,
            TabletDescriptor tablet,
            long firstVersion,
            long version,
            Duration delay) {
        // The scan service makes this check for queries.
        if (node.context().clusterEpoch() != clusterEpoch) {
            return CompletableFuture.failedFuture(new CinderException(
                    ErrorCode.VERSION_NOT_AVAILABLE, "The node is not in clusterEpoch=" + clusterEpoch));
        }
        Environment environment = node.context().environment();
        return node.tablets()
                .openSnapshot(tablet.id(), tablet.remoteRanges(), firstVersion, version, TableRead.STEP_TIMEOUT)
                .thenCompose(snapshot -> Futures.completeAfter(environment.scheduler(), delay)
                        .thenCompose(_ -> environment.workers().submit(WorkClass.QUERY, () -> readRows(snapshot))));
    }

    private static ListMultimap<Long, Payload.Row> readRows(TabletSnapshot snapshot) {
        try (snapshot) {
            ListMultimap<Long, Payload.Row> rows =
                    MultimapBuilder.treeKeys().arrayListValues().build();
            for (SegmentSelection selection : snapshot.openSegments()) {
                try {
                    IntStream.range(0, selection.segment().getRowGroupCount())
                            .forEach(rowGroupIndex -> readRowGroup(selection, rowGroupIndex, rows));
                } catch (CinderException failure) {
                    if (TabletSnapshot.isDamage(failure)) {
                        snapshot.reportCorruption(selection);
                    }
                    throw failure;
                }
            }
            return rows;
        }
    }

    private static void readRowGroup(
            SegmentSelection selection, int rowGroupIndex, ListMultimap<Long, Payload.Row> rows) {
        Segment segment = selection.segment();
        long[] versions = ((LongVector) readColumn(segment, rowGroupIndex, Segment.VERSION_COLUMN)).getValues();
        List<ColumnVector> columns = Payload.COLUMNS.stream()
                .map(column -> readColumn(segment, rowGroupIndex, column))
                .toList();
        for (int index = 0; index < segment.getRowCount(rowGroupIndex); index++) {
            if (selection.versions().contains(versions[index])) {
                rows.put(versions[index], Payload.Row.decodeRow(columns::get, index));
            }
        }
    }

    private static ColumnVector readColumn(Segment segment, int rowGroupIndex, Column column) {
        ColumnChunk chunk = segment.readChunk(rowGroupIndex, column);
        ColumnVector vector = ColumnVector.create(column.type(), chunk.getRowCount());
        chunk.decodeRows(0, chunk.getRowCount(), vector);
        return vector;
    }
}
