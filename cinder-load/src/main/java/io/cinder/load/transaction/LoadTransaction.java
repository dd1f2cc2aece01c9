package io.cinder.load.transaction;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.load.pipeline.SourceVersions;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.AddTargets;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.CommitTransaction.Acknowledgement;
import io.cinder.protocol.transaction.DeferredBegin;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.Markers;
import io.cinder.protocol.transaction.TableWrite;
import io.cinder.protocol.transaction.WriteTarget;
import io.cinder.protocol.twophase.TransactionStatus;
import io.cinder.storage.segment.EncodedSegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// One open transaction, independent of the source of its rows. It belongs to the event loop.
///
/// The caller calls [#writeSegments] any number of times, then [#prepare] once, and [#commit] after that succeeds. A
/// small load passes all its segments to [#prepare], and so makes one round of requests. After any failure the caller
/// calls [#abort].
///
/// It writes to each target of its begin. A round sends one request per node, whatever the number of tables.
public final class LoadTransaction {
    /// A replica that confirms a long load may first have to pull all of it. This assumes 10 MB/s.
    private static final long PULL_NANOS_PER_BYTE = 100;

    private final TransactionContext context;
    private final TransactionId id;

    private final @Nullable Label label;
    private final TransactionRegistration registration;
    private final ViewDeltaSender viewDeltas;
    private final SequencedMap<TableId, TabletRouter> routers = new LinkedHashMap<>();
    private final Set<PrepareRound> runningRounds = new LinkedHashSet<>();

    /// Completes when the segments of all writes so far are numbered and sent, and never if one fails before.
    private CompletableFuture<?> earlierStarts = CompletableFuture.allOf();

    private CompletableFuture<?> earlierWrites = CompletableFuture.allOf();
    private long writtenBytes;
    private @Nullable List<Acknowledgement> acknowledgements;
    private @Nullable CinderException abortCause;
    private @Nullable Markers markers;

    /// @param deferredBegin null if the begin is already in the log
    LoadTransaction(
            TransactionContext context,
            TransactionId id,
            List<TableSnapshot> tables,
            @Nullable Label label,
            @Nullable DeferredBegin deferredBegin) {
        this.context = context;
        this.id = id;

        this.label = label;
        this.registration = new TransactionRegistration(context, deferredBegin);
        this.viewDeltas = new ViewDeltaSender(context, id);
        tables.forEach(this::addTable);
    }

    public TransactionId getId() {
        return id;
    }

    /// Returns the first table, with the schema that its segments must have.
    public TableDescriptor getTable() {
        return routers.firstEntry().getValue().getTable();
    }

    /// Like [#getTable()], for all targets in their order.
    public List<TableDescriptor> listTables() {
        return routers.values().stream().map(TabletRouter::getTable).toList();
    }

    /// Like [#getTable()], for any target.
    public TableDescriptor getTable(TableId tableId) {
        return getRouter(tableId).getTable();
    }

    /// Makes `targets` writable in an extensible transaction, and adopts their current layouts. It fails with
    /// `TABLE_NOT_FOUND` if one was dropped or renamed.
    public CompletableFuture<?> addTargets(List<WriteTarget> targets) {
        return registration
                .logBegin()
                .thenCompose(_ -> context.callCoordinator(new AddTargets(id, targets)))
                .thenCompose(response -> context.getTables(targets, response.layoutVersions()))
                .thenAccept(tables -> tables.forEach(this::addTable));
    }

    /// Calls [#writeTables] with segments whose table indexes refer to [#listTables].
    public CompletableFuture<?> writeSegments(List<EncodedSegment> segments) {
        return writeTables(TableSegments.groupByTable(listTables(), segments));
    }

    /// Completes when each segment is durable on a majority of its replicas, and no longer occupies the caller's
    /// memory.
    ///
    /// @param batches at most one per table
    public CompletableFuture<?> writeTables(List<TableSegments> batches) {
        var start = new CompletableFuture<Empty>();
        CompletableFuture<?> write = createPartitions(batches).thenCompose(_ -> {
            CompletableFuture<List<Acknowledgement>> round = runRound(batches, /* confirmsParts= */ false);
            start.complete(Empty.INSTANCE);
            return round;
        });
        earlierStarts = CompletableFuture.allOf(earlierStarts, start);
        earlierWrites = CompletableFuture.allOf(earlierWrites, write);
        return write;
    }

    /// Calls [#prepareTables], as [#writeSegments] calls [#writeTables].
    public CompletableFuture<?> prepare(List<EncodedSegment> lastSegments) {
        return prepareTables(TableSegments.groupByTable(listTables(), lastSegments));
    }

    /// Writes the last segments, and completes when a majority of each touched tablet holds its whole part.
    ///
    /// @param lastBatches at most one per table
    public CompletableFuture<?> prepareTables(List<TableSegments> lastBatches) {
        // The request follows the earlier ones without waiting for their answers: a replica confirms after all.
        CompletableFuture<List<Acknowledgement>> lastRound = CompletableFuture.allOf(
                        earlierStarts, createPartitions(lastBatches))
                .thenCompose(_ -> runRound(lastBatches, /* confirmsParts= */ true));
        return earlierWrites.thenCompose(_ -> lastRound).thenAccept(result -> acknowledgements = result);
    }

    /// States what the prepared rows of the first table derive from. It returns false if some went to other tablets.
    public boolean applySource(SourceVersions source) {
        return routers.firstEntry().getValue().applySource(source);
    }

    /// Requires feature level 3.
    public void setMarkers(Markers newMarkers) {
        markers = newMarkers;
    }

    /// Fails with `TRANSACTION_ABORTED` if the transaction did not commit, and otherwise with `OUTCOME_UNKNOWN`.
    public CompletableFuture<CommitOutcome> commit(Fingerprint fingerprint, LoadCounters counters) {
        return commit(fingerprint, counters, registration::createCommitCommand);
    }

    /// Commits through the command that `wrapper` makes, which changes other state in the same log entry.
    public CompletableFuture<CommitOutcome> commit(
            Fingerprint fingerprint,
            LoadCounters counters,
            Function<CommitTransaction, Command<CommitTransaction.Response>> wrapper) {
        long deadlineNanos =
                context.getScheduler().getNanoTime() + getConfirmationTimeout().toNanos();
        return sendCommit(fingerprint, counters, wrapper, deadlineNanos)
                .whenComplete((_, _) -> context.running().removeTransaction(id))
                .exceptionally(thrown -> {
                    CinderException failure = CinderException.from(thrown);
                    if (failure.getCode() == ErrorCode.TRANSACTION_ABORTED) {
                        throw failure;
                    }
                    // A copy of any commit request sent so far can still be appended.
                    throw new CinderException(
                            ErrorCode.OUTCOME_UNKNOWN,
                            "transactionId=%s may or may not have committed: %s".formatted(id, failure.getMessage()),
                            failure);
                });
    }

    /// Returns the begin that the command of a `wrapper` must carry, or null if it is in the log.
    public @Nullable DeferredBegin takeDeferredBegin() {
        return registration.takeBegin();
    }

    /// Stops the running writes and closes the transaction in the background. It never undoes a commit.
    public void abort(String reason) {
        if (abortCause != null) {
            return;
        }
        CinderException cause = createAbortError(reason);
        abortCause = cause;
        List.copyOf(runningRounds).forEach(round -> round.cancel(cause));
        viewDeltas.abandonDeltas();
        // If the abort overtakes the begin, the leader reports the transaction as an orphan.
        registration.logBeginInBackground();
        context.abortTransaction(id, reason);
    }

    /// Adopts the parts that earlier requests wrote, on any node. The size of their input stands in for theirs.
    ///
    /// @param parts in the order of the manifests of `writes`
    void restoreParts(List<TableWrite> writes, List<TransactionStatus.Part> parts, long inputBytes) {
        Iterator<TransactionStatus.Part> remainingParts = parts.iterator();
        for (TableWrite write : writes) {
            write.tablets().forEach(_ -> getRouter(write.tableId()).restorePart(remainingParts.next()));
        }
        writtenBytes = inputBytes;
    }

    List<Acknowledgement> getAcknowledgements() {
        checkState(acknowledgements != null, "transactionId=%s is not prepared", id);
        return acknowledgements;
    }

    /// Returns the prepared manifests and their acknowledgements, for a commit that another node sends.
    public CommitTransaction describeParts() {
        return createCommit(Fingerprint.NONE, LoadCounters.ZERO);
    }

    /// Like [#describeParts], and leaves the abort to the coordinators too, which never ask this node about it.
    public CommitTransaction handOverParts() {
        context.running().removeTransaction(id);
        return describeParts();
    }

    CommitTransaction createCommit(Fingerprint fingerprint, LoadCounters counters) {
        List<TableWrite> writes =
                routers.values().stream().map(TabletRouter::createWrite).toList();
        return CommitTransaction.of(id, label, fingerprint, counters, writes, getAcknowledgements(), markers)
                .withViewDeltas(viewDeltas.createDeltas(writes));
    }

    private void addTable(TableSnapshot table) {
        routers.computeIfAbsent(table.descriptor().id(), _ -> new TabletRouter(context, id, table, registration))
                .updateTable(table);
    }

    private TabletRouter getRouter(TableId tableId) {
        TabletRouter router = routers.get(tableId);
        checkArgument(router != null, "tableId=%s is not a target of transactionId=%s", tableId, id);
        return router;
    }

    private CompletableFuture<?> createPartitions(List<TableSegments> batches) {
        return CompletableFuture.allOf(batches.stream()
                .map(batch -> getRouter(batch.tableId()).createPartitions(batch.segments()))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<List<Acknowledgement>> runRound(List<TableSegments> batches, boolean confirmsParts) {
        if (abortCause != null) {
            return CompletableFuture.failedFuture(abortCause);
        }
        Map<TableId, List<EncodedSegment>> segmentsByTable =
                batches.stream().collect(Collectors.toMap(TableSegments::tableId, TableSegments::segments));
        List<TabletWrite> writes = new ArrayList<>();
        routers.forEach((tableId, router) -> {
            List<EncodedSegment> segments = segmentsByTable.getOrDefault(tableId, List.of());
            segments.forEach(segment -> writtenBytes += segment.bytes().remaining());
            writes.addAll(router.routeSegments(segments, confirmsParts));
        });
        Duration timeout =
                confirmsParts ? getConfirmationTimeout() : context.config().quorumTimeout();
        var round = new PrepareRound(context, id, writes, timeout);
        runningRounds.add(round);
        CompletableFuture<List<Acknowledgement>> result =
                round.start().whenComplete((_, _) -> runningRounds.remove(round));
        if (!confirmsParts) {
            viewDeltas.addDeltas(batches);
            return result;
        }
        return viewDeltas
                .finishDeltas(batches, tableId -> getRouter(tableId).getLayoutVersion())
                .thenCompose(_ -> result);
    }

    private Duration getConfirmationTimeout() {
        return context.config().quorumTimeout().plusNanos(writtenBytes * PULL_NANOS_PER_BYTE);
    }

    private CompletableFuture<CommitOutcome> sendCommit(
            Fingerprint fingerprint,
            LoadCounters counters,
            Function<CommitTransaction, Command<CommitTransaction.Response>> wrapper,
            long deadlineNanos) {
        CommitTransaction request = createCommit(fingerprint, counters);
        return context.callCoordinator(wrapper.apply(request)).thenCompose(response -> switch (response) {
            case CommitTransaction.Committed committed ->
                CompletableFuture.completedFuture(new CommitOutcome.Committed(committed.commitIndex()));
            case CommitTransaction.LabelCommitted other ->
                CompletableFuture.completedFuture(new CommitOutcome.LabelCommitted(other.load()));
            case CommitTransaction.Aborted aborted -> throw createAbortError(aborted.reason());
            case CommitTransaction.StaleAcknowledgements _ ->
                prepareAgain(deadlineNanos).thenCompose(_ -> sendCommit(fingerprint, counters, wrapper, deadlineNanos));
        });
    }

    private CinderException createAbortError(String reason) {
        return CinderException.withConfidentialDetail(
                ErrorCode.TRANSACTION_ABORTED, "transactionId=%s was aborted".formatted(id), reason);
    }

    /// Sends only the manifests: a replica that restarted or is new pulls the segments from its peers.
    private CompletableFuture<?> prepareAgain(long deadlineNanos) {
        if (context.getScheduler().getNanoTime() - deadlineNanos >= 0) {
            throw new CinderException(
                    ErrorCode.NO_QUORUM, "its replicas restarted or moved after each acknowledgement");
        }
        return CompletableFuture.allOf(routers.values().stream()
                        .map(router ->
                                context.refreshTable(router.getTable().id()).thenAccept(router::updatePlacement))
                        .toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> prepare(List.of()));
    }
}
