package io.cinder.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.format.InputDialect;
import io.cinder.load.pipeline.InputQueue;
import io.cinder.load.push.PushOptions;
import io.cinder.load.push.PushOutcome;
import io.cinder.load.push.PushRequest;
import io.cinder.load.transaction.TransactionRequest;
import io.cinder.load.transaction.TwoPhaseTransactions;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.twophase.Addressing;
import io.cinder.protocol.twophase.TransactionSelector;
import io.cinder.protocol.twophase.TransactionStatus;
import io.cinder.server.NodeServices;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedNode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Loads one payload as a Flink sink does: it prepares the rows, in one request or several, and commits them later.
/// Every request goes to a random node. It names its transaction by ID, as a request does after a redirect.
///
/// After a failure before the prepare is confirmed, it aborts its label and starts again. After that confirmation it
/// never sends the rows again, so the commit must succeed whatever happens to the cluster.
final class TwoPhaseLoad {
    private static final Logger LOG = LoggerFactory.getLogger(TwoPhaseLoad.class);
    private static final PushOptions OPTIONS =
            PushOptions.parse(Map.of("timeout", "8", "columns", Payload.COLUMN_NAMES), InputDialect.NATIVE);
    static final String USER_NAME = "sink";
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
    private static final int MAX_COMMIT_DELAY_MILLIS = 10_000;
    private static final int MAX_RETRY_DELAY_MILLIS = 300;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final RandomGenerator random;

    private final boolean tableIsAltered;
    private final Content content;
    private final PushRequest request;
    private final CompletableFuture<Void> finalAnswer = new CompletableFuture<>();
    private @Nullable SimulatedNode lastSilentNode;

    /// @param formatCsv returns the rows from its first index to its exclusive second
    record Content(
            int rowCount,
            BiFunction<Integer, Integer, String> formatCsv,
            Runnable beforeCommit,
            Consumer<PushOutcome> checkOutcome) {}

    /// @param tableIsAltered whether forced DDL may abort a prepared transaction
    TwoPhaseLoad(SimulatedCluster cluster, TableModel table, boolean tableIsAltered, Payload payload) {
        this(
                cluster,
                new PushRequest(Workload.DATABASE, table.getName(), payload.getLabel(), USER_NAME, OPTIONS),
                tableIsAltered,
                new Content(
                        payload.rowCount(),
                        payload::formatCsv,
                        () -> table.recordAttempt(payload),
                        outcome -> table.checkOutcome(payload, outcome)));
    }

    TwoPhaseLoad(SimulatedCluster cluster, PushRequest request, boolean tableIsAltered, Content content) {
        this.cluster = cluster;
        this.scheduler = cluster.getClientScheduler();
        this.random = cluster.getSimulation().getRandom();

        this.tableIsAltered = tableIsAltered;
        this.content = content;
        this.request = request;
    }

    CompletableFuture<Void> start() {
        prepareRows();
        return finalAnswer;
    }

    private void prepareRows() {
        Futures.addCallback(
                random.nextBoolean()
                        ? pushRows(null, 0, content.rowCount())
                        : beginTransaction(null).thenCompose(this::prepareInSteps),
                scheduler,
                id -> scheduler.schedule(cluster.drawDuration(MAX_COMMIT_DELAY_MILLIS), () -> {
                    // Until now, the model reports any visible row of the payload as a violation.
                    content.beforeCommit().run();
                    commitTransaction(id);
                }),
                failure -> retryLater(failure, this::abortLabel));
    }

    private CompletableFuture<TransactionId> beginTransaction(@Nullable TransactionId previousId) {
        var begin = new TransactionRequest(
                Workload.DATABASE, request.tableName(), request.label(), USER_NAME, OPTIONS.timeout(), LoadSource.PUSH);
        return callNode(services -> getTransactions(services).beginTransaction(begin, null, null, previousId, null))
                .thenCompose(response -> switch (response.outcome()) {
                    case OPENED ->
                        CompletableFuture.completedFuture(response.status().id());
                    case WRONG_PREVIOUS_ID -> beginTransaction(response.status().id());
                    case LABEL_HELD -> throw response.status().createRefusal("continue");
                });
    }

    private CompletableFuture<TransactionId> prepareInSteps(TransactionId id) {
        int splitRowIndex = random.nextInt(content.rowCount() + 1);
        return pushRows(id, 0, splitRowIndex)
                .thenCompose(_ -> pushRows(id, splitRowIndex, content.rowCount()))
                .thenCompose(_ -> runStep(
                        new TransactionSelector.ById(id),
                        (steps, status) -> steps.prepareTransaction(status, OPTIONS.preparedTimeout(), Addressing.ID)))
                .thenApply(status -> {
                    if (status.state() != LabelState.PREPARED) {
                        throw status.createRefusal("continue");
                    }
                    return status.id();
                });
    }

    private CompletableFuture<TransactionId> pushRows(
            @Nullable TransactionId targetId, int fromRowIndex, int toRowIndex) {
        var disconnected = new AtomicBoolean();
        return callNode(services -> {
                    InputQueue body = services.pushes().createBody(OptionalLong.empty(), () -> {});
                    body.addBytes(
                            ByteBuffer.wrap(content.formatCsv()
                                    .apply(fromRowIndex, toRowIndex)
                                    .getBytes(UTF_8)),
                            () -> {});
                    body.endInput();
                    return targetId == null
                            ? services.pushes().prepareRows(request, body, disconnected::get)
                            : getTransactions(services)
                                    .readStatus(Workload.DATABASE, new TransactionSelector.ById(targetId))
                                    .thenCompose(status ->
                                            services.pushes().appendRows(request, body, status, Addressing.ID));
                })
                .whenComplete((_, _) -> disconnected.set(true))
                .thenApply(report -> switch (report.outcome()) {
                    case PushOutcome.Pending _ -> requireNonNull(report.transactionId());
                    case PushOutcome.Failed(CinderException error) -> throw error;
                    case PushOutcome.LabelInUse inUse ->
                        throw new CinderException(inUse.getErrorCode(), inUse.toString());
                    case PushOutcome.Loaded _, PushOutcome.Duplicate _ ->
                        throw new IllegalStateException("Unexpected report=" + report);
                });
    }

    private void abortLabel() {
        Futures.addCallback(
                runStep(
                        new TransactionSelector.ByLabel(request.label()),
                        (steps, status) -> steps.rollBackTransaction(status, USER_NAME, Addressing.ID)),
                scheduler,
                status -> {
                    requireTrueAnswer(status.state() == LabelState.ABORTED, status);
                    prepareRows();
                },
                failure -> retryLater(
                        failure,
                        failure.getCode() == ErrorCode.TRANSACTION_NOT_FOUND ? this::prepareRows : this::abortLabel));
    }

    /// Selects by label, because a run may keep the history for less time than the retries take. If forced DDL
    /// has aborted transaction `id`, an abandoned push may hold the label instead.
    private void commitTransaction(TransactionId id) {
        Futures.addCallback(
                runStep(
                        new TransactionSelector.ByLabel(request.label()),
                        (steps, status) -> status.id().equals(id)
                                ? steps.commitTransaction(status)
                                : steps.rollBackTransaction(status, USER_NAME, Addressing.ID)),
                scheduler,
                status -> {
                    boolean committed = status.state() == LabelState.VISIBLE;
                    requireTrueAnswer(committed ? status.id().equals(id) : tableIsAltered, status);
                    content.checkOutcome()
                            .accept(
                                    committed
                                            ? new PushOutcome.Loaded(/* commitIndex= */ 0)
                                            : new PushOutcome.Failed(new CinderException(
                                                    ErrorCode.TRANSACTION_ABORTED, status.toString())));
                    finalAnswer.complete(null);
                },
                failure -> {
                    if (failure.getCode() == ErrorCode.TRANSACTION_NOT_FOUND) {
                        requireTrueAnswer(tableIsAltered, failure);
                        finalAnswer.complete(null);
                    } else {
                        retryLater(failure, () -> commitTransaction(id));
                    }
                });
    }

    private void retryLater(CinderException failure, Runnable retry) {
        LOG.debug("The two-phase load of {} failed: {}", request.label(), failure.getMessage());
        ErrorCode code = failure.getCode();
        if (tableIsAltered && (code == ErrorCode.TABLE_NOT_FOUND || code == ErrorCode.INVALID_ARGUMENT)) {
            finalAnswer.complete(null);
        } else if (code.isRetryable()
                || code == ErrorCode.INVALID_TRANSACTION_STATE
                || code == ErrorCode.TRANSACTION_NOT_FOUND) {
            scheduler.schedule(cluster.drawDuration(MAX_RETRY_DELAY_MILLIS), retry);
        } else {
            Workload.failSimulation(failure);
        }
    }

    private CompletableFuture<TransactionStatus> runStep(
            TransactionSelector selector,
            BiFunction<TwoPhaseTransactions, TransactionStatus, CompletableFuture<TransactionStatus>> step) {
        return callNode(services -> getTransactions(services).readStatus(Workload.DATABASE, selector))
                .thenCompose(status -> callNode(services -> step.apply(getTransactions(services), status)));
    }

    /// A timeout closes the connection, but the request continues on its node. The next ones avoid that node.
    private <T> CompletableFuture<T> callNode(Function<NodeServices, CompletableFuture<T>> call) {
        SimulatedNode node = cluster.drawElement(cluster.getNodes().stream()
                .filter(candidate -> !candidate.equals(lastSilentNode))
                .toList());
        var result = new CompletableFuture<T>();
        Cancellable timer = scheduler.schedule(REQUEST_TIMEOUT, () -> {
            lastSilentNode = node;
            result.completeExceptionally(new CinderException(ErrorCode.TIMEOUT, node + " did not answer"));
        });
        Futures.addCallback(
                node.submitRequest(call).whenComplete((_, _) -> timer.cancel()),
                scheduler,
                result::complete,
                result::completeExceptionally);
        return result;
    }

    private static TwoPhaseTransactions getTransactions(NodeServices services) {
        return services.loader().transactions().getTwoPhaseTransactions();
    }

    private void requireTrueAnswer(boolean condition, Object answer) {
        if (!condition) {
            throw new PromiseViolation(
                    PromiseViolation.Promise.TRUE_ANSWER,
                    "The two-phase load of %s got answer=%s".formatted(request.label(), answer));
        }
    }
}
