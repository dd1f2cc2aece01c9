package io.cinder.simulation.workload;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.schema.DataType;
import io.cinder.protocol.backup.BackupJobStatus;
import io.cinder.protocol.correction.DeleteRows;
import io.cinder.protocol.correction.RevertLoads;
import io.cinder.protocol.correction.TablePurge;
import io.cinder.protocol.metadata.ReadSnapshot;
import io.cinder.protocol.transaction.GetLabelState;
import io.cinder.query.plan.RowPredicates;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedNode;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.ExpressionBinder;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Loads, reverts, deletes and purges in its own table, one step at a time, so its rows after each step are known.
/// A [SnapshotHistory] checks the concurrent reads.
///
/// Its backups run beside its next steps. It later restores each one, and continues in the restored table.
final class CorrectionClient {
    private static final int MAX_ROW_COUNT = 8;
    private static final Duration PURGE_TIMEOUT = Duration.ofSeconds(3);

    private record Backup(String name, Multiset<Payload.Row> rows, int payloadCount, int deleteCount) {}

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final TableAdministrator administrator;
    private final BackupClient backups;
    private final List<Payload> payloads = new ArrayList<>();
    private final List<DeleteRows> deletes = new ArrayList<>();

    private final SnapshotHistory history;

    private TableAdministrator.Table table;
    private @Nullable Backup unrestoredBackup;

    CorrectionClient(SimulatedCluster cluster, TableAdministrator administrator) {
        this.cluster = cluster;
        this.random = cluster.getSimulation().getRandom();
        this.administrator = administrator;
        this.history = new SnapshotHistory(cluster, PromiseViolation.Promise.CORRECTED);
        this.backups = new BackupClient(cluster);
        this.table = cluster.getSimulation().await(administrator.createTable());
    }

    CompletableFuture<?> runRandomStep() {
        CompletableFuture<?> step = switch (payloads.isEmpty() ? -1 : random.nextInt(11)) {
            case 0 -> revertLoad(cluster.drawElement(payloads));
            case 1, 2 -> deleteRows(random.nextInt(MAX_ROW_COUNT));
            case 3 -> new RetryingPush(cluster, table.model(), cluster.drawElement(payloads)).start();
            case 4 -> deletes.isEmpty() ? pushPayload() : repeatDelete(cluster.drawElement(deletes));
            case 5 -> startPurge(cluster.drawElement(cluster.getNodes()), PURGE_TIMEOUT);
            case 10 -> unrestoredBackup == null ? startBackup() : restoreBackup(unrestoredBackup);
            default -> pushPayload();
        };
        return step.thenRun(history::finishStep);
    }

    /// Reads the current snapshot, or that of an earlier read, from the replicas with one number.
    CompletableFuture<?> readRandomSnapshot() {
        return history.readRandomSnapshot(table.id());
    }

    CompletableFuture<?> pushPayload() {
        // Labels are unique in the database, so these IDs are above those of all other tables.
        var payload = new Payload(
                1_000_000_000L * (1 + table.id().value() % 1_000_003) + 2L * payloads.size(),
                1 + random.nextInt(MAX_ROW_COUNT));
        payloads.add(payload);
        addState(Stream.concat(
                history.getLastState().stream(),
                IntStream.range(0, payload.rowCount()).mapToObj(payload::createRow)));
        return new RetryingPush(cluster, table.model(), payload).start();
    }

    private CompletableFuture<?> revertLoad(Payload payload) {
        addState(history.getLastState().stream().filter(row -> row.payloadId() != payload.id()));
        return cluster.callLeader(new ReadSnapshot(0, 0, List.of()))
                .thenApply(snapshot -> requireNonNull(snapshot.catalog())
                        .getDatabase(Workload.DATABASE)
                        .id())
                .thenCompose(
                        databaseId -> cluster.callLeader(new GetLabelState(databaseId, payload.getLabel(), table.id())))
                .thenApply(state -> new RevertLoads.Load(
                        table.id(),
                        payload.getLabel(),
                        requireNonNull(state.load()).transactionId()))
                .thenCompose(load -> cluster.callLeader(new RevertLoads(cluster.createRequestId(), List.of(load))));
    }

    CompletableFuture<?> deleteRows(int rowIndex) {
        addState(history.getLastState().stream().filter(row -> row.rowIndex() != rowIndex));
        Expression condition = new ExpressionBinder(ZoneOffset.UTC, Instant.EPOCH, ExpressionBinder.Mode.QUERY)
                .bindCall(
                        "=",
                        new Expression.Reference(1, DataType.BIGINT),
                        Expression.Constant.of((long) rowIndex, DataType.BIGINT));
        deletes.add(new DeleteRows(
                cluster.createRequestId(),
                table.id(),
                RowPredicates.encodeCondition(condition, Payload.COLUMNS),
                random.nextBoolean() ? null : new Label("delete-%s-%d".formatted(table.id(), deletes.size())),
                DeleteRows.computeFingerprint(condition.toString())));
        return cluster.callLeader(deletes.getLast());
    }

    private CompletableFuture<?> repeatDelete(DeleteRows original) {
        return cluster.callLeader(new DeleteRows(
                original.label() == null ? original.requestId() : cluster.createRequestId(),
                table.id(),
                original.predicate(),
                original.label(),
                original.fingerprint()));
    }

    private CompletableFuture<?> startBackup() {
        unrestoredBackup = new Backup(
                "restored_" + Long.toHexString(random.nextLong()),
                history.getLastState(),
                payloads.size(),
                deletes.size());
        return backups.submitBackup(unrestoredBackup.name(), table.id());
    }

    private CompletableFuture<?> restoreBackup(Backup backup) {
        unrestoredBackup = null;
        return backups.awaitLastJob().thenCompose(job -> {
            if (job.reason().startsWith("A purge has erased")) {
                return CompletableFuture.allOf();
            }
            checkFinished(job, backup);
            history.addState(backup.rows());
            payloads.subList(backup.payloadCount(), payloads.size()).clear();
            deletes.subList(backup.deleteCount(), deletes.size()).clear();
            return backups.submitRestore(backup.name(), backup.name())
                    .thenCompose(_ -> backups.awaitLastJob())
                    .thenAccept(restore -> checkFinished(restore, backup))
                    .thenCompose(_ -> administrator.adoptRestoredTable(
                            table, backup.name(), Lists.transform(payloads, Payload::getLabel)::contains))
                    .thenAccept(restored -> table = restored);
        });
    }

    private static void checkFinished(BackupJobStatus job, Backup backup) {
        if (job.state() != BackupJobStatus.State.FINISHED
                || job.progress().rowCount() != backup.rows().size()) {
            throw new PromiseViolation(
                    PromiseViolation.Promise.CORRECTED,
                    "%s did not copy rowCount=%d".formatted(job, backup.rows().size()));
        }
    }

    /// Purges the table without faults, after which replicas must store exactly its remaining rows.
    Optional<String> findUnerasedRows() {
        if (!cluster.getSimulation()
                .await(startPurge(cluster.drawElement(cluster.getNodes()), PURGE_TIMEOUT.multipliedBy(10)))) {
            return Optional.of("The purge of table=%s has not finished"
                    .formatted(table.model().getName()));
        }
        return readStoredRows();
    }

    /// Requires that each replica stores exactly the remaining rows, and returns why one could not be read.
    Optional<String> readStoredRows() {
        Simulation simulation = cluster.getSimulation();
        return IntStream.range(0, TableAdministrator.REPLICA_COUNT)
                .mapToObj(replicaNumber -> simulation.await(new TableRead(
                                cluster,
                                table.id(),
                                cluster.drawElement(cluster.getNodes()),
                                (_, _, _) -> {},
                                rows -> history.checkLastState(table.id(), rows))
                        .readReplicas(tablet -> tablet.replicaNodeIds().get(replicaNumber))))
                .flatMap(Optional::stream)
                .findFirst();
    }

    /// Returns whether the purge has finished within `timeout`, which any fault can prevent.
    CompletableFuture<Boolean> startPurge(SimulatedNode driver, Duration timeout) {
        return purgeTable(cluster, table.id(), driver, timeout);
    }

    /// See [#startPurge].
    static CompletableFuture<Boolean> purgeTable(
            SimulatedCluster cluster, TableId tableId, SimulatedNode driver, Duration timeout) {
        var finished = new CompletableFuture<Boolean>();
        cluster.getClientScheduler().schedule(timeout, () -> finished.complete(false));
        Futures.addCallback(
                driver.submitRequest(node -> {
                    var purge = new TablePurge(node.context(), tableId);
                    node.context().environment().scheduler().schedule(timeout, purge::cancel);
                    return purge.purgeTable();
                }),
                cluster.getClientScheduler(),
                _ -> finished.complete(true),
                _ -> finished.complete(false));
        return finished;
    }

    private void addState(Stream<Payload.Row> rows) {
        history.addState(rows.collect(ImmutableMultiset.toImmutableMultiset()));
    }
}
