package io.cinder.simulation.workload;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.schema.DataType;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.routing.DistributedScan;
import io.cinder.query.routing.TabletSelector;
import io.cinder.query.scan.BatchCodec;
import io.cinder.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// Reads all rows of a table snapshot as a query does, with replica selection, hedging and retries.
final class RoutedScan {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private RoutedScan() {}

    /// Runs on the event loop of the query's node.
    static CompletableFuture<List<Payload.Row>> scanTable(SimulatedNode.Services node, TableSnapshot table) {
        var plan = new PlanNode.TabletScan(Payload.COLUMNS, List.of());
        DistributedScan scan = node.router().startScan(plan, TabletSelector.selectTablets(table, plan, null), TIMEOUT);
        return readPages(scan, table.descriptor().getSchema().getColumnTypes(), new ArrayList<>())
                .whenComplete((_, _) -> scan.close());
    }

    private static CompletableFuture<List<Payload.Row>> readPages(
            DistributedScan scan, List<DataType> types, List<Payload.Row> rows) {
        return scan.readPage().thenCompose(page -> {
            if (page.isEmpty()) {
                return CompletableFuture.completedFuture(rows);
            }
            page.get().forEach(encodedBatch -> addRows(BatchCodec.decodeBatch(encodedBatch, types), rows));
            return readPages(scan, types, rows);
        });
    }

    private static void addRows(ColumnBatch batch, List<Payload.Row> rows) {
        for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
            rows.add(Payload.Row.decodeRow(batch::getVector, rowIndex));
        }
    }
}
