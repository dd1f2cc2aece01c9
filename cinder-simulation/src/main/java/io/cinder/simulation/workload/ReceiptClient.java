package io.cinder.simulation.workload;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.cinder.core.error.CinderException;
import io.cinder.core.id.TableId;
import io.cinder.core.runtime.Futures;
import io.cinder.load.push.PushOutcome;
import io.cinder.load.push.PushRequest;
import io.cinder.load.push.SessionTransaction;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.WriteTarget;
import io.cinder.server.NodeServices;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedNode;
import io.cinder.simulation.workload.PromiseViolation.Promise;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Writes each payload to two tables in one SQL transaction or in one of the [MultiTableLoads], and retries it
/// blindly under its label. Some transactions roll back instead.
///
/// The invariant: every snapshot has a payload whole in both tables or in neither, and at most once.
final class ReceiptClient {
    private static final Logger LOG = LoggerFactory.getLogger(ReceiptClient.class);
    private static final int MAX_ROW_COUNT = 30;
    private static final int MAX_RETRY_DELAY_MILLIS = 300;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final TableAdministrator.Table headers;
    private final TableAdministrator.Table lines;
    private final TableAdministrator administrator;

    /// Those for which a `COMMIT` may have been sent.
    private final Map<Long, Payload> payloads = new HashMap<>();

    private final Set<Long> confirmedIds = new HashSet<>();
    private final Set<Long> loadedIds = new HashSet<>();
    private long nextPayloadId;

    ReceiptClient(SimulatedCluster cluster, TableAdministrator administrator) {
        this.cluster = cluster;
        this.random = cluster.getSimulation().getRandom();
        headers = cluster.getSimulation().await(administrator.createTable());
        lines = cluster.getSimulation().await(administrator.createTable());
        this.administrator = administrator;
        // Labels are unique in the database, so each table has its own range of IDs.
        nextPayloadId = 1_000_000_000L * (1 + headers.id().value() % 1_000_003);
    }

    CompletableFuture<?> writeRandomPayload() {
        Payload payload = createPayload();
        if (random.nextInt(5) == 0) {
            return callNode(node -> runStatements(node, payload).thenApply(transaction -> {
                transaction.abort("The client sent ROLLBACK");
                return payload;
            }));
        }
        payloads.put(payload.id(), payload);
        return repeatUntilCommitted(() -> callNode(node -> runStatements(node, payload)
                .thenCompose(SessionTransaction::commit)
                .thenApply(outcome -> checkOutcome(payload, outcome))));
    }

    CompletableFuture<?> loadRandomPayload() {
        Payload payload = createPayload();
        MultiTableLoads.Kind kind = cluster.drawElement(List.of(MultiTableLoads.Kind.values()));
        payloads.put(payload.id(), payload);
        var isRetry = new AtomicBoolean();
        return repeatUntilCommitted(() -> createLoads(isRetry.getAndSet(true))
                        .attemptLoad(kind, payload)
                        .thenApply(answer -> answer.map(outcome -> checkOutcome(payload, outcome))))
                .thenRun(() -> LOG.debug("Loaded {} with kind={}", payload, kind));
    }

    /// A retry avoids one paused node, because its six requests would rarely all miss it by chance.
    private MultiTableLoads createLoads(boolean isRetry) {
        List<SimulatedNode> nodes = new ArrayList<>(cluster.getNodes());
        cluster.getNodes().stream()
                .filter(node -> isRetry && node.getProcess().isPaused())
                .findFirst()
                .ifPresent(nodes::remove);
        return new MultiTableLoads(
                cluster, administrator, headers.model().getName(), lines.model().getName(), nodes);
    }

    private Payload createPayload() {
        var payload = new Payload(nextPayloadId, 1 + random.nextInt(MAX_ROW_COUNT));
        nextPayloadId += 2;
        return payload;
    }

    private CompletableFuture<Void> repeatUntilCommitted(Supplier<CompletableFuture<Optional<PushOutcome>>> attempt) {
        return attempt.get()
                .thenCompose(outcome -> outcome.isPresent()
                        ? CompletableFuture.allOf()
                        : Futures.completeAfter(
                                        cluster.getClientScheduler(), cluster.drawDuration(MAX_RETRY_DELAY_MILLIS))
                                .thenCompose(_ -> repeatUntilCommitted(attempt)));
    }

    private PushOutcome checkOutcome(Payload payload, PushOutcome outcome) {
        if (outcome instanceof PushOutcome.Failed(CinderException error)) {
            throw error;
        }
        if (outcome instanceof PushOutcome.Loaded && !loadedIds.add(payload.id())) {
            throw new PromiseViolation(Promise.ONCE, payload + " was reported as loaded by two transactions");
        }
        confirmedIds.add(payload.id());
        return outcome;
    }

    /// The first row is the header, and two statements write all rows as the lines.
    private CompletableFuture<SessionTransaction> runStatements(NodeServices node, Payload payload) {
        SessionTransaction transaction = node.pushes()
                .createTransaction(new SessionTransaction.Settings(
                        Workload.DATABASE,
                        payload.getLabel(),
                        "root",
                        RetryingPush.OPTIONS.timeout(),
                        /* isStatementLabel= */ false));
        int splitIndex = payload.rowCount() / 2;
        return insertRows(node, transaction, headers.id(), payload.formatCsv(0, 1))
                .thenCompose(_ -> insertRows(node, transaction, lines.id(), payload.formatCsv(0, splitIndex)))
                .thenCompose(_ ->
                        insertRows(node, transaction, lines.id(), payload.formatCsv(splitIndex, payload.rowCount())))
                .handle((_, failure) -> {
                    if (failure != null) {
                        transaction.abort("A statement failed");
                        throw CinderException.from(failure);
                    }
                    return transaction;
                });
    }

    private static CompletableFuture<?> insertRows(
            NodeServices node, SessionTransaction transaction, TableId tableId, String rows) {
        return node.context()
                .metadata()
                .takeSnapshot(List.of(), TableRead.STEP_TIMEOUT)
                .thenCompose(snapshot -> {
                    TableDescriptor table =
                            snapshot.catalog().findTable(tableId).orElseThrow();
                    var request = new PushRequest(
                            Workload.DATABASE,
                            table.getName(),
                            transaction.getSettings().label(),
                            "root",
                            RetryingPush.OPTIONS,
                            LoadSource.INSERT,
                            null,
                            tableId);
                    return transaction
                            .joinTable(
                                    table,
                                    new WriteTarget(tableId, snapshot.catalog().version(), null))
                            .thenCompose(_ -> node.pushes()
                                    .insertRows(request, MultiTableLoads.createBody(node, rows), transaction, table))
                            .thenAccept(report -> {
                                if (report.outcome() instanceof PushOutcome.Failed(CinderException error)) {
                                    throw error;
                                }
                            });
                });
    }

    /// Reads both tables from every replica, and describes the first read that fails.
    Optional<String> readAllReplicas() {
        return IntStream.range(0, TableAdministrator.REPLICA_COUNT)
                .filter(replicaNumber -> !cluster.getSimulation().await(readTables(replicaNumber)))
                .mapToObj("Cannot read the receipts from replicaNumber=%d"::formatted)
                .findFirst();
    }

    /// Returns whether the read was answered.
    CompletableFuture<Boolean> readTables(@Nullable Integer replicaNumber) {
        Set<Long> expectedIds = Set.copyOf(confirmedIds);
        return scanTables(cluster, headers.id(), lines.id(), replicaNumber).thenApply(result -> {
            result.ifPresent(rows -> checkRows(rows.getKey(), rows.getValue(), expectedIds));
            return result.isPresent();
        });
    }

    /// Returns the rows of two tables at one snapshot, unless the read fails.
    static CompletableFuture<Optional<Map.Entry<List<Payload.Row>, List<Payload.Row>>>> scanTables(
            SimulatedCluster cluster, TableId headerTableId, TableId lineTableId, @Nullable Integer replicaNumber) {
        return Workload.callRandomNode(
                cluster,
                REQUEST_TIMEOUT,
                node -> node.context()
                        .metadata()
                        .takeSnapshot(List.of(headerTableId, lineTableId), TableRead.STEP_TIMEOUT)
                        .thenCompose(snapshot -> RoutedScan.scanTable(
                                        node, requireNonNull(snapshot.tables().get(headerTableId)), replicaNumber)
                                .thenCompose(headerRows -> RoutedScan.scanTable(
                                                node,
                                                requireNonNull(snapshot.tables().get(lineTableId)),
                                                replicaNumber)
                                        .thenApply(lineRows -> Map.entry(headerRows, lineRows)))),
                failure -> failure.getCode().isRetryable());
    }

    private void checkRows(List<Payload.Row> headerRows, List<Payload.Row> lineRows, Set<Long> expectedIds) {
        Set<Long> visibleIds =
                headerRows.stream().map(Payload.Row::payloadId).collect(Collectors.toCollection(TreeSet::new));
        if (visibleIds.size() < headerRows.size()) {
            throw new PromiseViolation(Promise.ONCE, "A receipt was committed twice: headers=" + headerRows);
        }
        if (!payloads.keySet().containsAll(visibleIds)) {
            throw new PromiseViolation(
                    Promise.ATOMIC,
                    "payloadIds=%s were rolled back".formatted(Sets.difference(visibleIds, payloads.keySet())));
        }
        Multiset<Payload.Row> expectedLines = LinkedHashMultiset.create();
        visibleIds.stream()
                .map(id -> requireNonNull(payloads.get(id)))
                .forEach(payload -> IntStream.range(0, payload.rowCount())
                        .mapToObj(payload::createRow)
                        .forEach(expectedLines::add));
        if (!expectedLines.equals(LinkedHashMultiset.create(lineRows))) {
            throw new PromiseViolation(
                    Promise.ATOMIC,
                    "A snapshot has the headers of payloadIds=%s with lineCount=%d, expected %d"
                            .formatted(visibleIds, lineRows.size(), expectedLines.size()));
        }
        if (!visibleIds.containsAll(expectedIds)) {
            throw new PromiseViolation(
                    Promise.DURABLE_AND_VISIBLE,
                    "The confirmed payloadIds=%s are missing".formatted(Sets.difference(expectedIds, visibleIds)));
        }
        confirmedIds.addAll(visibleIds);
    }

    private <T> CompletableFuture<Optional<T>> callNode(Function<NodeServices, CompletableFuture<T>> request) {
        return Workload.callRandomNode(
                cluster, REQUEST_TIMEOUT, request, failure -> failure.getCode().isRetryable());
    }
}
