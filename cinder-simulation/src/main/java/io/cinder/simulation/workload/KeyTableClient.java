package io.cinder.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.id.Label;
import io.cinder.core.runtime.Futures;
import io.cinder.core.schema.PartitionUnit;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.TableSchema;
import io.cinder.load.pipeline.InputQueue;
import io.cinder.load.pipeline.SourceVersions;
import io.cinder.load.push.PushOutcome;
import io.cinder.load.push.PushReport;
import io.cinder.load.push.PushRequest;
import io.cinder.protocol.backup.BackupJobStatus;
import io.cinder.protocol.correction.RevertLoads;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.GetLabelState;
import io.cinder.server.NodeServices;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.workload.KeyTableModel.Change;
import io.cinder.simulation.workload.KeyTableModel.Load;
import io.cinder.simulation.workload.PromiseViolation.Promise;
import io.cinder.testkit.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Loads upserts, partial updates and deletes into its own key table, and reverts, purges, backs up and restores it,
/// one step at a time.
///
/// The invariant: each read returns the [KeyTableModel]'s rows after one of the steps that overlap it, and the same
/// rows when it is repeated as an earlier snapshot, from any replica.
final class KeyTableClient {
    private static final int MAX_CHANGE_COUNT = 24;
    private static final int RECENT_LOAD_COUNT = 8;
    private static final Duration PURGE_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    private record Backup(String name, List<Load> loads) {}

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final TableAdministrator administrator;
    private final BackupClient backups;
    private final SnapshotHistory history;
    private final boolean hasSequence;
    private final int skuCount;

    /// Those that are not reverted.
    private List<Load> loads = new ArrayList<>();

    private TableDescriptor table;
    private @Nullable Backup unrestoredBackup;
    private int loadCount;

    KeyTableClient(SimulatedCluster cluster, TableAdministrator administrator) {
        this.cluster = cluster;
        this.administrator = administrator;
        random = cluster.getSimulation().getRandom();
        backups = new BackupClient(cluster);
        history = new SnapshotHistory(cluster, Promise.DERIVED);
        hasSequence = random.nextBoolean();
        skuCount = 4 << random.nextInt(5);
        boolean isPartitioned = random.nextInt(3) == 0;
        TableSchema schema = new TableSchema(
                        1,
                        Payload.COLUMNS,
                        List.of(3, 2),
                        List.of(3),
                        random.nextInt(1, 3),
                        isPartitioned ? new Partitioning(2, PartitionUnit.DAY) : null)
                .toKeyTable(hasSequence ? 1 : null);
        table = cluster.getSimulation()
                .await(administrator.createTable("keys_" + Long.toHexString(random.nextLong()), schema));
    }

    CompletableFuture<?> runRandomStep() {
        CompletableFuture<?> step = switch (loads.isEmpty() ? -1 : random.nextInt(60)) {
            case 0, 1, 2, 3 ->
                revertLoad(cluster.drawElement(
                        loads.subList(Math.max(0, loads.size() - RECENT_LOAD_COUNT), loads.size())));
            case 4, 5 -> revertLoad(cluster.drawElement(loads));
            case 6 ->
                CorrectionClient.purgeTable(
                        cluster, table.id(), cluster.drawElement(cluster.getNodes()), PURGE_TIMEOUT);
            case 7 -> unrestoredBackup == null ? startBackup() : restoreBackup(unrestoredBackup);
            case 8, 9, 10 -> isKeyChangeSeed() ? loadInTwoPhases(createLoad()) : pushLoad(cluster, table, createLoad());
            default -> pushLoad(cluster, table, createLoad());
        };
        return step.thenRun(history::finishStep);
    }

    CompletableFuture<?> readRandomSnapshot() {
        return history.readRandomSnapshot(table.id());
    }

    /// Purges the table without faults, reads every replica, and describes the first step that fails.
    Optional<String> purgeAndReadAllReplicas() {
        Simulation simulation = cluster.getSimulation();
        Optional<String> failure = readAllReplicas();
        if (failure.isPresent()) {
            return failure;
        }
        return simulation.await(CorrectionClient.purgeTable(
                        cluster, table.id(), cluster.drawElement(cluster.getNodes()), PURGE_TIMEOUT.multipliedBy(10)))
                ? readAllReplicas()
                : Optional.of("The purge of table=%s has not finished".formatted(table.getName()));
    }

    private Optional<String> readAllReplicas() {
        return IntStream.range(0, TableAdministrator.REPLICA_COUNT)
                .filter(replicaNumber ->
                        !cluster.getSimulation().await(history.readCurrentSnapshot(table.id(), replicaNumber)))
                .mapToObj("Cannot read the key table from replicaNumber=%d"::formatted)
                .findFirst();
    }

    /// A few keys are hot, so a load repeats some. Sequences grow with the loads, but overlap those of several.
    private Load createLoad() {
        int loadId = ++loadCount;
        List<Change> changes = new ArrayList<>();
        for (int index = random.nextInt(MAX_CHANGE_COUNT); index >= 0; index--) {
            var row = new Payload.Row(
                    100L * loadId + index,
                    loadId / 2 + random.nextInt(6),
                    LocalDate.ofEpochDay(random.nextInt(2)),
                    "sku-" + random.nextInt(1 + random.nextInt(skuCount)));
            changes.add(new Change(row, random.nextInt(4) == 0));
        }
        KeyTableModel.Columns columns = isKeyChangeSeed()
                ? cluster.drawElement(List.of(KeyTableModel.Columns.values()))
                : KeyTableModel.Columns.ALL;
        var load = new Load(new Label("changes-%s-%d".formatted(table.id(), loadId)), columns, changes);
        loads.add(load);
        history.addState(KeyTableModel.computeRows(loads, hasSequence));
        return load;
    }

    private boolean isKeyChangeSeed() {
        return Workload.isKeyChangeSeed(cluster.getSimulation().getSeed());
    }

    /// The transaction stays prepared for seconds, in which a split may start or end.
    private CompletableFuture<Void> loadInTwoPhases(Load load) {
        return new TwoPhaseLoad(
                        cluster,
                        load.createRequest(table, TwoPhaseLoad.USER_NAME),
                        /* tableIsAltered= */ false,
                        new TwoPhaseLoad.Content(load.changes().size(), load::formatCsv, () -> {}, _ -> {}))
                .start();
    }

    /// Retries until the load has committed.
    static CompletableFuture<Void> pushLoad(SimulatedCluster cluster, TableDescriptor table, Load load) {
        PushRequest request = load.createRequest(table, "gateway");
        String csv = load.formatCsv(0, load.changes().size());
        return Workload.callRandomNode(
                        cluster,
                        REQUEST_TIMEOUT,
                        node -> pushBody(node, request, UTF_8.encode(csv), null),
                        failure -> failure.getCode().isRetryable())
                .thenCompose(report -> report.isPresent()
                        ? CompletableFuture.allOf()
                        : Futures.completeAfter(cluster.getClientScheduler(), cluster.drawDuration(100))
                                .thenCompose(_ -> pushLoad(cluster, table, load)));
    }

    /// Runs on the event loop of `node`.
    static CompletableFuture<PushReport> pushBody(
            NodeServices node, PushRequest request, ByteBuffer bytes, @Nullable SourceVersions source) {
        InputQueue body = node.pushes().createBody(OptionalLong.empty(), () -> {});
        if (source != null) {
            body.setSource(source);
        }
        body.addBytes(bytes, () -> {});
        body.endInput();
        return node.pushes().startPush(request, body).thenApply(report -> {
            if (report.outcome() instanceof PushOutcome.Failed(CinderException error)) {
                throw error;
            }
            return report;
        });
    }

    /// The coordinators refuse a load that has left the history. No read may have seen it reverted then.
    private CompletableFuture<?> revertLoad(Load load) {
        List<Load> remaining = new ArrayList<>(loads);
        remaining.remove(load);
        history.addState(KeyTableModel.computeRows(remaining, hasSequence));
        return cluster.callLeader(new GetLabelState(table.databaseId(), load.label(), table.id()))
                .thenApply(state -> new RevertLoads.Load(
                        table.id(), load.label(), requireNonNull(state.load()).transactionId()))
                .thenCompose(
                        reverted -> cluster.callLeader(new RevertLoads(cluster.createRequestId(), List.of(reverted))))
                .thenRun(() -> loads = remaining)
                .exceptionally(thrown -> {
                    CinderException failure = CinderException.from(thrown);
                    if (!failure.getMessage().contains("precedes the snapshot history")) {
                        throw failure;
                    }
                    history.addState(KeyTableModel.computeRows(loads, hasSequence));
                    return null;
                });
    }

    private CompletableFuture<?> startBackup() {
        unrestoredBackup = new Backup("restored_" + Long.toHexString(random.nextLong()), List.copyOf(loads));
        return backups.submitBackup(unrestoredBackup.name(), table.id());
    }

    private CompletableFuture<?> restoreBackup(Backup backup) {
        unrestoredBackup = null;
        return backups.awaitLastJob().thenCompose(job -> {
            if (job.reason().contains("has erased")) {
                return CompletableFuture.allOf();
            }
            checkFinished(job);
            loads = new ArrayList<>(backup.loads());
            history.addState(KeyTableModel.computeRows(loads, hasSequence));
            return backups.submitRestore(backup.name(), backup.name())
                    .thenCompose(_ -> backups.awaitLastJob())
                    .thenAccept(KeyTableClient::checkFinished)
                    .thenCompose(_ -> administrator.readCatalog())
                    .thenAccept(catalog -> table = catalog.getTable(Workload.DATABASE, backup.name()));
        });
    }

    private static void checkFinished(BackupJobStatus job) {
        if (job.state() != BackupJobStatus.State.FINISHED) {
            throw new PromiseViolation(Promise.CORRECTED, job + " of a key table has not finished");
        }
    }
}
