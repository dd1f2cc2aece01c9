package io.cinder.simulation.workload;

import com.google.common.collect.Lists;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.convert.BatchFrame;
import io.cinder.load.pipeline.SourceVersions;
import io.cinder.load.push.PushOptions;
import io.cinder.load.push.PushRequest;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.KeyChange;
import io.cinder.server.NodeServices;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Runs the steps of concurrent `UPDATE` statements on one key table, beside partial updates of its other column.
///
/// Each statement increments a random counter and the total. The invariant: at every snapshot, the total is the sum of
/// the counters, and includes every statement that was acknowledged before the read.
final class KeyCounterClient {
    private static final String TOTAL = "total";
    private static final int COUNTER_COUNT = 12;
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final SimulatedCluster cluster;
    private final TableDescriptor table;
    private int labelCount;
    private int acknowledgedCount;

    KeyCounterClient(SimulatedCluster cluster, TableAdministrator administrator) {
        this.cluster = cluster;
        Simulation simulation = cluster.getSimulation();
        table = simulation.await(administrator.createTable(
                "counters_" + Long.toHexString(simulation.getRandom().nextLong()),
                new TableSchema(1, Payload.COLUMNS, List.of(3, 2), List.of(3), 2, null).toKeyTable(null)));
    }

    /// The first one creates the rows.
    CompletableFuture<?> pushPartialUpdate() {
        int loadId = ++labelCount;
        List<KeyTableModel.Change> changes = IntStream.rangeClosed(0, COUNTER_COUNT)
                .mapToObj(index -> new KeyTableModel.Change(
                        new Payload.Row(0, loadId, LocalDate.EPOCH, index == 0 ? TOTAL : "counter-" + index), false))
                .toList();
        return KeyTableClient.pushLoad(
                cluster, table, new KeyTableModel.Load(createLabel(loadId), KeyTableModel.Columns.ROW_INDEX, changes));
    }

    CompletableFuture<?> incrementCounter() {
        Label label = createLabel(++labelCount);
        Set<String> keys =
                Set.of(TOTAL, "counter-" + cluster.getSimulation().getRandom().nextInt(1, COUNTER_COUNT + 1));
        int minTotal = acknowledgedCount;
        return Workload.callRandomNode(
                        cluster,
                        TIMEOUT,
                        node -> node.context()
                                .metadata()
                                .takeSnapshot(List.of(table.id()), TableRead.STEP_TIMEOUT)
                                .thenApply(snapshot -> Optional.ofNullable(
                                                snapshot.tables().get(table.id()))
                                        .orElseThrow(() ->
                                                new CinderException(ErrorCode.TIMEOUT, "The read outlasted its table")))
                                .thenCompose(source -> RoutedScan.scanTable(node, source, null)
                                        .thenCompose(rows -> {
                                            checkTotal(rows, minTotal);
                                            return writeRows(
                                                    node,
                                                    label,
                                                    new SourceVersions(KeyChange.UPDATE, source),
                                                    rows.stream()
                                                            .filter(row -> keys.contains(row.sku()))
                                                            .toList());
                                        })),
                        failure -> failure.getCode().isRetryable())
                .thenAccept(isWritten -> acknowledgedCount += isWritten.orElse(false) ? 1 : 0);
    }

    private Label createLabel(int index) {
        return new Label("counters-%s-%d".formatted(table.id(), index));
    }

    private static void checkTotal(List<Payload.Row> rows, int minTotal) {
        Map<Boolean, Long> sums = rows.stream()
                .collect(Collectors.partitioningBy(
                        row -> row.sku().equals(TOTAL), Collectors.summingLong(Payload.Row::payloadId)));
        long total = sums.getOrDefault(true, 0L);
        if (total != sums.getOrDefault(false, 0L) || total < minTotal) {
            throw new PromiseViolation(
                    PromiseViolation.Promise.ATOMIC,
                    "An update is lost: minTotal=%d, rows=%s".formatted(minTotal, rows));
        }
    }

    private CompletableFuture<Boolean> writeRows(
            NodeServices node, Label label, SourceVersions source, List<Payload.Row> rows) {
        if (rows.isEmpty()) {
            return CompletableFuture.completedFuture(false);
        }
        List<Column> columns = Stream.of(3, 2, 0).map(Payload.COLUMNS::get).toList();
        ColumnBatch batch = ColumnBatch.create(Lists.transform(columns, Column::type), 0);
        rows.forEach(row -> batch.addRow(List.of(row.sku(), row.soldOn(), row.payloadId() + 1)));
        var options = new PushOptions(source.createOptions(Lists.transform(columns, Column::name)), TIMEOUT, 0);
        return KeyTableClient.pushBody(
                        node,
                        new PushRequest(Workload.DATABASE, table.getName(), label, "gateway", options),
                        BatchFrame.encodeFrames(source.appendPositions(batch), 1 << 20)
                                .next(),
                        source)
                .thenApply(_ -> true);
    }
}
