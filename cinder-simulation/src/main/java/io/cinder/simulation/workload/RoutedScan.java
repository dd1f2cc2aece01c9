package io.cinder.simulation.workload;

import io.cinder.core.batch.BatchCodec;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.core.id.TableId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.correction.EarlierSnapshots;
import io.cinder.protocol.correction.SnapshotPoint;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.query.CpuMeter;
import io.cinder.query.memory.QueryMemoryPool;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.routing.DistributedScan;
import io.cinder.query.routing.TabletSelector;
import io.cinder.server.NodeServices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Reads all rows of a table snapshot as a query does, with replica selection, hedging and retries.
final class RoutedScan {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private RoutedScan() {}

    /// Returns the current snapshot of a table, or the one at `earlierLogIndex`.
    ///
    /// @param missingTableError supplies the failure if the table is dropped
    static CompletableFuture<TableSnapshot> takeSnapshot(
            NodeServices node,
            TableId tableId,
            @Nullable Long earlierLogIndex,
            Supplier<CinderException> missingTableError) {
        var history = new EarlierSnapshots(node.context().coordinator(), TableRead.STEP_TIMEOUT);
        return node.context()
                .metadata()
                .takeSnapshot(List.of(tableId), TableRead.STEP_TIMEOUT)
                .thenApply(snapshot ->
                        Optional.ofNullable(snapshot.tables().get(tableId)).orElseThrow(missingTableError))
                .thenCompose(current -> earlierLogIndex == null
                        ? CompletableFuture.completedFuture(current)
                        : history.readSnapshot(current, new SnapshotPoint.AtIndex(earlierLogIndex)));
    }

    /// Runs on the event loop of the query's node.
    static CompletableFuture<List<Payload.Row>> scanTable(
            NodeServices node, TableSnapshot table, @Nullable Integer replicaNumber) {
        TableSchema schema = table.descriptor().getSchema();
        MemoryPool pool = node.context().environment().memory().getPool(MemoryShare.QUERY);
        var plan = new PlanNode.TabletScan(schema.columns(), List.of(), table.removals(), table.logIndex());
        DistributedScan scan = node.engine()
                .getScanRouter()
                .startScan(
                        plan,
                        TabletSelector.selectTablets(table, plan, replicaNumber),
                        TIMEOUT,
                        new QueryMemoryPool(pool, pool.getLimitBytes()).openAccount("a routed scan"),
                        new CpuMeter(0, () -> 0));
        return readPages(scan, schema, new ArrayList<>()).whenComplete((_, _) -> scan.close());
    }

    private static CompletableFuture<List<Payload.Row>> readPages(
            DistributedScan scan, TableSchema schema, List<Payload.Row> rows) {
        return scan.readBatches().thenCompose(batches -> {
            batches.parts().stream()
                    .flatMap(part -> part.encoded().stream())
                    .forEach(encodedBatch ->
                            addRows(BatchCodec.decodeBatch(encodedBatch, schema.getColumnTypes()), schema, rows));
            return batches.isLast() ? CompletableFuture.completedFuture(rows) : readPages(scan, schema, rows);
        });
    }

    private static void addRows(ColumnBatch batch, TableSchema schema, List<Payload.Row> rows) {
        for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
            rows.add(Payload.Row.decodeRow(batch::getVector, rowIndex));
            for (int columnIndex = Payload.COLUMNS.size();
                    columnIndex < schema.getVisibleColumns().size();
                    columnIndex++) {
                checkDefault(
                        schema.columns().get(columnIndex),
                        String.valueOf(batch.getVector(columnIndex).getObject(rowIndex)));
            }
        }
    }

    private static void checkDefault(Column column, String value) {
        if (!value.equals(column.defaultValue())) {
            throw new PromiseViolation(
                    PromiseViolation.Promise.EXACT, "Read value=%s from %s".formatted(value, column));
        }
    }
}
