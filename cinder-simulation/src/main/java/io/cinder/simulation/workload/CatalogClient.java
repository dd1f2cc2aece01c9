package io.cinder.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.Partitioning;
import io.cinder.load.pipeline.InputQueue;
import io.cinder.load.push.PushOutcome;
import io.cinder.load.push.PushReport;
import io.cinder.load.push.PushRequest;
import io.cinder.protocol.audit.AuditEntry;
import io.cinder.protocol.audit.BeginAudit;
import io.cinder.protocol.audit.FinishAudit;
import io.cinder.protocol.audit.ScanAuditLog;
import io.cinder.protocol.ddl.AlterColumns;
import io.cinder.protocol.ddl.DdlCommand;
import io.cinder.protocol.ddl.DropTable;
import io.cinder.protocol.ddl.ListRecycleBin;
import io.cinder.protocol.ddl.RecoverEntry;
import io.cinder.protocol.ddl.RenameTable;
import io.cinder.protocol.ddl.SetBucketCount;
import io.cinder.protocol.ddl.SetTableProperties;
import io.cinder.protocol.ddl.TruncateTable;
import io.cinder.protocol.metadata.ReadSnapshot;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.Overwrite;
import io.cinder.server.NodeServices;
import io.cinder.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Loads, overwrites, swaps, drops and recovers two tables of its own, one step at a time, so their rows are known.
/// After each step it reads a current or an earlier snapshot.
final class CatalogClient {
    private static final int MAX_ROW_COUNT = 8;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    /// Long enough for the replicas of a dead node to be rebuilt meanwhile.
    private static final int MAX_RECOVERY_DELAY_MILLIS = 8_000;

    private static final class Table {
        final TableId id;
        final List<Payload> payloads = new ArrayList<>();
        final Map<Payload, Overwrite> overwrites = new HashMap<>();
        final Multiset<Payload.Row> rows = LinkedHashMultiset.create();
        final List<Observation> observations = new ArrayList<>();
        String name;

        Table(TableAdministrator.Table created) {
            id = created.id();
            name = created.model().getName();
        }
    }

    private record Observation(long logIndex, Multiset<Payload.Row> rows) {}

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final TableAdministrator administrator;
    private final List<Table> tables = new ArrayList<>();
    private final List<UUID> auditedIds = new ArrayList<>();
    private int nameCount;

    CatalogClient(SimulatedCluster cluster, TableAdministrator administrator) {
        this.cluster = cluster;
        this.random = cluster.getSimulation().getRandom();
        this.administrator = administrator;
        cluster.getSimulation().await(createTable().thenCompose(_ -> createTable()));
    }

    CompletableFuture<?> runRandomStep() {
        Collections.rotate(tables, random.nextInt(2));
        Table table = tables.getFirst();
        CompletableFuture<?> step = switch (table.payloads.isEmpty() ? -1 : random.nextInt(8)) {
            case 0 -> swapTables().thenCompose(_ -> addPayload(table, null));
            case 1 -> overwriteTable(table);
            case 2 -> dropAndRecoverTable(table, tables.getLast());
            case 3 -> truncateAndRecoverPartitions(table);
            case 4 -> pushPayload(table, cluster.drawElement(table.payloads));
            case 5 -> alterLayout(table);
            default -> addPayload(table, null);
        };
        return step.thenCompose(_ -> checkTable(
                tables.getFirst(), random.nextInt(TableAdministrator.REPLICA_COUNT), random.nextInt(3) == 0));
    }

    /// Reads both tables from every replica, and describes the first read that fails.
    Optional<String> readAllReplicas() {
        checkAuditLog();
        for (Table table : tables) {
            for (int replicaNumber = 0; replicaNumber < TableAdministrator.REPLICA_COUNT; replicaNumber++) {
                if (!cluster.getSimulation().await(checkTable(table, replicaNumber, /* readsEarlier= */ false))) {
                    return Optional.of(
                            "Cannot read table=%s from replicaNumber=%d".formatted(table.name, replicaNumber));
                }
            }
        }
        return Optional.empty();
    }

    private CompletableFuture<?> createTable() {
        return administrator.createTable().thenAccept(created -> tables.add(new Table(created)));
    }

    private CompletableFuture<?> swapTables() {
        var swap = new RenameTable(
                cluster.createRequestId(), Workload.DATABASE, tables.getFirst().name, tables.getLast().name, true);
        tables.getFirst().name = swap.newName();
        tables.getLast().name = swap.tableName();
        var audit =
                new BeginAudit(cluster.createRequestId(), "root", "client", Workload.DATABASE, swap.toString(), null);
        auditedIds.add(audit.requestId());
        return cluster.callLeader(audit)
                .thenCompose(_ -> cluster.callLeader(swap))
                .thenCompose(
                        _ -> cluster.callLeader(new FinishAudit(audit.requestId(), new AuditEntry.Outcome("OK", 0))));
    }

    /// Requires one finished entry for each swap, however often its commands were repeated.
    private void checkAuditLog() {
        List<UUID> ids = cluster
                .getSimulation()
                .await(cluster.callLeader(new ScanAuditLog(Long.MAX_VALUE)))
                .entries()
                .reversed()
                .stream()
                .filter(entry -> auditedIds.contains(entry.request().requestId()))
                .takeWhile(entry -> entry.outcome() != null)
                .map(entry -> entry.request().requestId())
                .toList();
        if (!ids.equals(auditedIds)) {
            throw new PromiseViolation(
                    PromiseViolation.Promise.CORRECTED,
                    "The audit log has requestIds=%s, expected %s".formatted(ids, auditedIds));
        }
    }

    /// The faults assume at least three replicas, so the count alternates between that and four.
    private CompletableFuture<?> alterLayout(Table table) {
        int replicaCount = Math.min(cluster.getNodes().size(), TableAdministrator.REPLICA_COUNT + random.nextInt(2));
        var widening = new AlterColumns.Widen(new Column(0, "sku", DataType.STRING, false), false, null);
        return cluster.callLeader(new SetTableProperties(cluster.createRequestId(), table.id, Map.of(), replicaCount))
                .thenCompose(_ ->
                        cluster.callLeader(new AlterColumns(cluster.createRequestId(), table.id, List.of(widening))))
                .thenCompose(_ -> cluster.callLeader(new ReadSnapshot(0, 0, List.of())))
                .thenCompose(snapshot -> requireNonNull(snapshot.catalog())
                                .findTable(table.id)
                                .orElseThrow()
                                .getSchema()
                                .hasSharedTablets()
                        ? cluster.callLeader(
                                new SetBucketCount(cluster.createRequestId(), table.id, random.nextInt(1, 4)))
                        : CompletableFuture.completedFuture(Empty.INSTANCE));
    }

    private CompletableFuture<?> overwriteTable(Table table) {
        table.rows.clear();
        return cluster.callLeader(new ReadSnapshot(0, 0, List.of()))
                .thenCompose(snapshot ->
                        addPayload(table, new Overwrite(Overwrite.Scope.TABLE, List.of(), snapshot.logIndex())));
    }

    /// Renames `other` first, because a stalled push could rightly load a label of the dropped table into it.
    private CompletableFuture<?> dropAndRecoverTable(Table table, Table other) {
        var rename =
                new RenameTable(cluster.createRequestId(), Workload.DATABASE, other.name, assignName(other), false);
        var drop = new DropTable(cluster.createRequestId(), Workload.DATABASE, table.name, false, false);
        assignName(table);
        return cluster.callLeader(rename)
                .thenCompose(_ -> dropAndRecover(table, drop))
                .thenCompose(recovered -> {
                    if (!recovered.isEmpty()) {
                        return CompletableFuture.allOf();
                    }
                    tables.remove(table);
                    return CompletableFuture.allOf(createTable());
                });
    }

    private CompletableFuture<?> truncateAndRecoverPartitions(Table table) {
        return dropAndRecover(
                        table,
                        new TruncateTable(cluster.createRequestId(), Workload.DATABASE, table.name, List.of(), false))
                .thenAccept(recovered -> table.rows.removeIf(row -> recovered.stream()
                        .mapToLong(item -> requireNonNull(item.partition()).key())
                        .noneMatch(key -> key == Partitioning.DEFAULT_PARTITION_KEY
                                || key == TimeUnit.DAYS.toMicros(row.soldOn().toEpochDay()))));
    }

    /// Returns the recovered items. A fault can delay the client beyond the retention, or fill a disk.
    private CompletableFuture<List<ListRecycleBin.Item>> dropAndRecover(Table table, DdlCommand drop) {
        var recovered = new ArrayList<ListRecycleBin.Item>();
        return cluster.callLeader(new ReadSnapshot(0, 0, List.of()))
                .thenCompose(before -> cluster.callLeader(drop)
                        .thenCompose(_ -> Futures.completeAfter(
                                cluster.getClientScheduler(), cluster.drawDuration(MAX_RECOVERY_DELAY_MILLIS)))
                        .thenCompose(_ -> cluster.callLeader(new ListRecycleBin(0)))
                        .thenCompose(bin -> Futures.allOf(bin.items().stream()
                                .filter(item -> item.dropIndex() > before.logIndex()
                                        && item.table() != null
                                        && item.table().id().equals(table.id))
                                .map(item -> recoverItem(item, table.name, recovered))
                                .toList())))
                .thenApply(_ -> recovered);
    }

    private CompletableFuture<Boolean> recoverItem(
            ListRecycleBin.Item item, String name, List<ListRecycleBin.Item> recovered) {
        return cluster.callLeader(new RecoverEntry(cluster.createRequestId(), item.entryId(), name))
                .handle((_, failure) -> {
                    if (failure != null
                            && !CinderException.from(failure).getMessage().contains("expired")) {
                        throw CinderException.from(failure);
                    }
                    return failure == null && recovered.add(item);
                });
    }

    private String assignName(Table table) {
        table.name = "renamed_%s_%d".formatted(table.id, ++nameCount);
        return table.name;
    }

    private CompletableFuture<?> addPayload(Table table, @Nullable Overwrite overwrite) {
        // Labels are unique in the database, so each table has its own range of IDs.
        var payload = new Payload(
                1_000_000_000L * (1 + table.id.value() % 1_000_003) + 2L * table.payloads.size(),
                1 + random.nextInt(MAX_ROW_COUNT));
        table.payloads.add(payload);
        IntStream.range(0, payload.rowCount()).mapToObj(payload::createRow).forEach(table.rows::add);
        if (overwrite != null) {
            table.overwrites.put(payload, overwrite);
        }
        return pushPayload(table, payload);
    }

    /// Retries on any node until the label is committed.
    private CompletableFuture<Void> pushPayload(Table table, Payload payload) {
        Overwrite overwrite = table.overwrites.get(payload);
        var request = new PushRequest(
                Workload.DATABASE,
                table.name,
                payload.getLabel(),
                "root",
                RetryingPush.OPTIONS,
                overwrite == null ? LoadSource.PUSH : LoadSource.INSERT,
                overwrite,
                null);
        return callNode(node -> {
                    InputQueue body = node.pushes().createBody(OptionalLong.empty(), () -> {});
                    CompletableFuture<PushReport> push = node.pushes().startPush(request, body);
                    body.addBytes(UTF_8.encode(payload.formatCsv(0, payload.rowCount())), () -> {});
                    body.endInput();
                    return push.thenApply(report -> {
                        if (report.outcome() instanceof PushOutcome.Failed(CinderException error)) {
                            throw error;
                        }
                        return report;
                    });
                })
                .thenCompose(report -> report.isPresent()
                        ? CompletableFuture.allOf()
                        : Futures.completeAfter(cluster.getClientScheduler(), cluster.drawDuration(300))
                                .thenCompose(_ -> pushPayload(table, payload)));
    }

    /// Returns whether the read was answered.
    private CompletableFuture<Boolean> checkTable(Table table, int replicaNumber, boolean readsEarlier) {
        Observation earlier =
                readsEarlier && !table.observations.isEmpty() ? cluster.drawElement(table.observations) : null;
        return callNode(node -> readTable(node, table.id, earlier, replicaNumber))
                .thenApply(result -> {
                    result.ifPresent(observation -> {
                        Multiset<Payload.Row> expected = earlier == null ? table.rows : earlier.rows();
                        if (!observation.rows().equals(expected)) {
                            throw new PromiseViolation(
                                    PromiseViolation.Promise.CORRECTED,
                                    "table=%s returned %s, expected %s".formatted(table.name, observation, expected));
                        }
                        table.observations.add(observation);
                    });
                    return result.isPresent();
                });
    }

    private static CompletableFuture<Observation> readTable(
            NodeServices node, TableId tableId, @Nullable Observation earlier, int replicaNumber) {
        return RoutedScan.takeSnapshot(
                        node,
                        tableId,
                        earlier == null ? null : earlier.logIndex(),
                        () -> new CinderException(ErrorCode.TABLE_NOT_FOUND, "The table is dropped"))
                .thenCompose(snapshot -> RoutedScan.scanTable(node, snapshot, replicaNumber)
                        .thenApply(rows -> new Observation(snapshot.logIndex(), ImmutableMultiset.copyOf(rows))));
    }

    /// Returns nothing after a timeout, a retryable error, or a read beyond the history. A late answer is ignored.
    private <T> CompletableFuture<Optional<T>> callNode(Function<NodeServices, CompletableFuture<T>> request) {
        return Workload.callRandomNode(
                cluster,
                REQUEST_TIMEOUT,
                request,
                failure ->
                        failure.getCode().isRetryable() || failure.getMessage().contains("precedes the"));
    }
}
