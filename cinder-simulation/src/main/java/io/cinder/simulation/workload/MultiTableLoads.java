package io.cinder.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Futures;
import io.cinder.format.InputDialect;
import io.cinder.load.file.FileLoadPlan;
import io.cinder.load.pipeline.InputQueue;
import io.cinder.load.push.PushOptions;
import io.cinder.load.push.PushOutcome;
import io.cinder.load.push.PushReport;
import io.cinder.load.push.PushRequest;
import io.cinder.load.transaction.TransactionRequest;
import io.cinder.load.transaction.TwoPhaseTransactions;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.fileload.FileLoadSpec;
import io.cinder.protocol.fileload.SubmitFileLoad;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.TransactionRecord;
import io.cinder.protocol.transaction.WriteTarget;
import io.cinder.protocol.twophase.Addressing;
import io.cinder.protocol.twophase.TransactionSelector;
import io.cinder.protocol.twophase.TransactionStatus;
import io.cinder.protocol.user.UserAccount;
import io.cinder.server.NodeServices;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Makes single attempts at the loads of a [ReceiptClient] other than SQL transactions. A payload's first row is
/// its header, and all its rows are its lines.
final class MultiTableLoads {
    enum Kind {
        NESTED_PUSH,
        MULTI_TABLE_TRANSACTION,
        TWO_FILES,
        NESTED_FILE
    }

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(300);
    private static final String USER_NAME = UserAccount.ROOT_NAME;

    /// Half of the receipts of a nested input are invalid.
    private static final double MAX_FILTER_RATIO = 0.5;

    private final SimulatedCluster cluster;
    private final TableAdministrator administrator;
    private final String headerTable;
    private final String lineTable;
    private final List<SimulatedNode> nodes;

    /// @param nodes each request goes to a random one
    MultiTableLoads(
            SimulatedCluster cluster,
            TableAdministrator administrator,
            String headerTable,
            String lineTable,
            List<SimulatedNode> nodes) {
        this.nodes = nodes;
        this.cluster = cluster;
        this.administrator = administrator;
        this.headerTable = headerTable;
        this.lineTable = lineTable;
    }

    /// Returns the options that load the `lines` of [Payload#formatReceipt] into `table`.
    static Map<String, String> createNestedOptions(String table) {
        return new TreeMap<>(Map.of("format", "json", "child_tables", table + "=$.lines", "parent_keys", "payload_id"));
    }

    /// Returns nothing unless the label is committed. `Pending` stands for a commit that any attempt may have made.
    CompletableFuture<Optional<PushOutcome>> attemptLoad(Kind kind, Payload payload) {
        CompletableFuture<PushOutcome> attempt = switch (kind) {
            case NESTED_PUSH -> pushReceipts(payload);
            case MULTI_TABLE_TRANSACTION -> runTransaction(payload, null);
            case TWO_FILES, NESTED_FILE ->
                administrator.readCatalog().thenCompose(catalog -> loadFiles(kind, payload, catalog));
        };
        return attempt.handle((outcome, thrown) -> {
            if (thrown != null && !isExpected(CinderException.from(thrown))) {
                throw CinderException.from(thrown);
            }
            return Optional.ofNullable(outcome);
        });
    }

    private static boolean isExpected(CinderException failure) {
        return failure.getCode().isRetryable()
                || failure.getCode() == ErrorCode.INVALID_TRANSACTION_STATE
                || failure.getCode() == ErrorCode.TRANSACTION_NOT_FOUND;
    }

    /// The other receipt has an invalid last line, so no snapshot may have any of its rows.
    private static String formatReceipts(Payload payload) {
        return new Payload(payload.getConflictingId(), 2).formatReceipt(0, 2, /* isValid= */ false)
                + payload.formatReceipt(0, payload.rowCount(), /* isValid= */ true);
    }

    private CompletableFuture<PushOutcome> pushReceipts(Payload payload) {
        Map<String, String> headers = createNestedOptions(lineTable);
        headers.putAll(Map.of("timeout", "8", "max_filter_ratio", Double.toString(MAX_FILTER_RATIO)));
        var request = new PushRequest(
                Workload.DATABASE,
                headerTable,
                payload.getLabel(),
                USER_NAME,
                PushOptions.parse(headers, InputDialect.NATIVE));
        return callNode(node -> node.pushes().startPush(request, createBody(node, formatReceipts(payload))))
                .thenApply(MultiTableLoads::requireSuccess);
    }

    /// Sends each step to a random node, and the three loads at the same time.
    private CompletableFuture<PushOutcome> runTransaction(Payload payload, @Nullable TransactionId previousId) {
        var request = new TransactionRequest(
                Workload.DATABASE, "", payload.getLabel(), USER_NAME, RetryingPush.OPTIONS.timeout(), LoadSource.PUSH);
        int splitIndex = payload.rowCount() / 2;
        return callNode(node -> getTransactions(node).beginMultiTable(request, null, null, previousId, Addressing.ID))
                .thenCompose(response -> {
                    TransactionId id = response.status().id();
                    return switch (response.outcome()) {
                        case WRONG_PREVIOUS_ID -> runTransaction(payload, id);
                        case LABEL_HELD ->
                            finishTransaction(
                                    id, (steps, status) -> steps.rollBackTransaction(status, USER_NAME, Addressing.ID));
                        case OPENED ->
                            CompletableFuture.allOf(
                                            appendRows(id, headerTable, payload, 0, 1),
                                            appendRows(id, lineTable, payload, 0, splitIndex),
                                            appendRows(id, lineTable, payload, splitIndex, payload.rowCount()))
                                    .thenCompose(_ -> finishTransaction(
                                            id,
                                            (steps, status) -> steps.prepareTransaction(
                                                            status,
                                                            RetryingPush.OPTIONS.preparedTimeout(),
                                                            Addressing.ID)
                                                    .thenCompose(steps::commitTransaction)));
                    };
                });
    }

    private CompletableFuture<?> appendRows(
            TransactionId id, String table, Payload payload, int fromRowIndex, int toRowIndex) {
        var request = new PushRequest(Workload.DATABASE, table, payload.getLabel(), USER_NAME, RetryingPush.OPTIONS);
        return callNode(node -> readStatus(node, id)
                        .thenCompose(status -> node.pushes()
                                .appendTableRows(
                                        request,
                                        createBody(node, payload.formatCsv(fromRowIndex, toRowIndex)),
                                        status,
                                        Addressing.ID)))
                .thenApply(MultiTableLoads::requireSuccess);
    }

    /// Fails unless the transaction is committed after `step`.
    private CompletableFuture<PushOutcome> finishTransaction(
            TransactionId id,
            BiFunction<TwoPhaseTransactions, TransactionStatus, CompletableFuture<TransactionStatus>> step) {
        return callNode(node -> readStatus(node, id).thenCompose(status -> step.apply(getTransactions(node), status)))
                .thenApply(status -> {
                    if (status.state() != LabelState.VISIBLE) {
                        throw status.createRefusal("commit");
                    }
                    return new PushOutcome.Pending();
                });
    }

    private CompletableFuture<PushOutcome> loadFiles(Kind kind, Payload payload, Catalog catalog) {
        TableDescriptor headers = catalog.getTable(Workload.DATABASE, headerTable);
        TableDescriptor lines = catalog.getTable(Workload.DATABASE, lineTable);
        List<FileLoadPlan.DataDescription> descriptions = kind == Kind.NESTED_FILE
                ? List.of(addFile(
                        payload.id() + "-nested",
                        formatReceipts(payload),
                        createNestedOptions(lineTable),
                        List.of(0, 1)))
                : List.of(
                        addFile(payload.id() + "-header", payload.formatCsv(0, 1), Map.of(), List.of(0)),
                        addFile(
                                payload.id() + "-lines",
                                payload.formatCsv(0, payload.rowCount()),
                                Map.of(),
                                List.of(1)));
        var plan = FileLoadPlan.create(
                cluster.getFileStore(),
                descriptions,
                List.of(headers.definition(), lines.definition()),
                "append",
                _ -> {});
        var spec = new FileLoadSpec(
                plan.inputOptions(),
                Map.of(),
                MAX_FILTER_RATIO,
                cluster.getSimulation().getRandom().nextInt(200, 1_000),
                null,
                null,
                plan.tableIndexes());
        var request = new TransactionRequest(
                Workload.DATABASE,
                headerTable,
                payload.getLabel(),
                USER_NAME,
                Duration.ofHours(1),
                LoadSource.FILE_LOAD);
        return callNode(node -> CompletableFuture.completedFuture(
                        node.loader().transactions().createBegin(request, headers.id())))
                .thenCompose(begin -> {
                    var submission = new SubmitFileLoad(
                            cluster.createRequestId(),
                            begin.addTargets(List.of(WriteTarget.of(lines.id()))),
                            spec,
                            plan.files(),
                            plan.fingerprint());
                    CompletableFuture<?> submitted = CompletableFuture.allOf();
                    for (Command<Empty> command :
                            submission.createCommands(FeatureLevel.SUPPORTED, /* keepsFileOrder= */ false)) {
                        submitted = submitted.thenCompose(_ -> cluster.callLeader(command));
                    }
                    return submitted.thenCompose(_ -> awaitJob(headers.databaseId(), payload));
                });
    }

    private FileLoadPlan.DataDescription addFile(
            String directory, String text, Map<String, String> options, List<Integer> tableIndexes) {
        cluster.getFileStore().addFile(directory + "/rows", text);
        return new FileLoadPlan.DataDescription(List.of(directory + "/"), options, tableIndexes);
    }

    private CompletableFuture<PushOutcome> awaitJob(DatabaseId databaseId, Payload payload) {
        return FileLoadClient.readJobStatus(cluster, databaseId, payload).thenCompose(status -> switch (status) {
            case TransactionRecord.Committed _ -> CompletableFuture.completedFuture(new PushOutcome.Pending());
            case TransactionRecord.Aborted aborted -> throw FileLoadClient.describeCancellation(aborted);
            case TransactionRecord.Running _, TransactionRecord.Prepared _ ->
                Futures.completeAfter(cluster.getClientScheduler(), POLL_INTERVAL)
                        .thenCompose(_ -> awaitJob(databaseId, payload));
        });
    }

    private static PushOutcome requireSuccess(PushReport report) {
        if (report.outcome() instanceof PushOutcome.Failed(CinderException error)) {
            throw error;
        }
        return report.outcome();
    }

    static InputQueue createBody(NodeServices node, String text) {
        InputQueue body = node.pushes().createBody(OptionalLong.empty(), () -> {});
        body.addBytes(UTF_8.encode(text), () -> {});
        body.endInput();
        return body;
    }

    private static CompletableFuture<TransactionStatus> readStatus(NodeServices node, TransactionId id) {
        return getTransactions(node).readStatus(Workload.DATABASE, new TransactionSelector.ById(id));
    }

    private static TwoPhaseTransactions getTransactions(NodeServices node) {
        return node.loader().transactions().getTwoPhaseTransactions();
    }

    private <T> CompletableFuture<T> callNode(Function<NodeServices, CompletableFuture<T>> request) {
        return Workload.callRandomNode(cluster, nodes, REQUEST_TIMEOUT, request, MultiTableLoads::isExpected)
                .thenApply(answer -> answer.orElseThrow(
                        () -> new CinderException(ErrorCode.TIMEOUT, "The request failed or timed out")));
    }
}
