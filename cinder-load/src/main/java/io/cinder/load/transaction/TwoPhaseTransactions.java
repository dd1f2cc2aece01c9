package io.cinder.load.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.load.pipeline.FingerprintHasher;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.GetTransaction;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.WriteTarget;
import io.cinder.protocol.twophase.Addressing;
import io.cinder.protocol.twophase.BeginTwoPhase;
import io.cinder.protocol.twophase.FinishWrite;
import io.cinder.protocol.twophase.GetTransactionStatus;
import io.cinder.protocol.twophase.PrepareTransaction;
import io.cinder.protocol.twophase.RollBackTransaction;
import io.cinder.protocol.twophase.StartWrite;
import io.cinder.protocol.twophase.TransactionSelector;
import io.cinder.protocol.twophase.TransactionStatus;
import io.cinder.protocol.twophase.TwoPhaseState;
import io.cinder.protocol.twophase.WriterId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Takes two-phase transactions through their steps. It belongs to the event loop.
///
/// It keeps nothing between steps. Each starts from a status that the coordinator gave, so any node can run it.
public final class TwoPhaseTransactions {
    /// Acknowledgements become stale only if a replica restarts or moves within one round trip.
    private static final int MAX_PREPARE_ATTEMPT_COUNT = 5;

    private static final long MIN_POLL_NANOS = Duration.ofMillis(5).toNanos();
    private static final long MAX_POLL_NANOS = Duration.ofMillis(200).toNanos();

    /// The exclusive right to add rows to a transaction.
    ///
    /// @param earlierStatus the status at the start of the write
    public record Write(LoadTransaction transaction, TransactionStatus earlierStatus) {
        public TwoPhaseState getEarlierState() {
            return getState(earlierStatus);
        }
    }

    private final TransactionContext context;
    private final TransactionFactory factory;
    private final ReusedLabelFence fence;
    private long lastWriterNumber;

    TwoPhaseTransactions(TransactionContext context, TransactionFactory factory) {
        this.context = context;
        this.factory = factory;
        this.fence = new ReusedLabelFence(context.node());
    }

    public ReusedLabelFence getFence() {
        return fence;
    }

    /// Opens a transaction that waits for writes.
    ///
    /// @param previousId the last transaction with the same label, if there was one
    public CompletableFuture<BeginTwoPhase.Response> beginTransaction(
            TransactionRequest request,
            @Nullable Duration idleTimeout,
            @Nullable Duration preparedTimeout,
            @Nullable TransactionId previousId,
            @Nullable Addressing addressing) {
        return sendBegin(
                request,
                begin -> new BeginTwoPhase(
                        begin,
                        null,
                        idleTimeout,
                        previousId,
                        addressing,
                        /* preparedByLoader= */ false,
                        preparedTimeout,
                        null));
    }

    /// Like [#beginTransaction], for one whose writes name their tables. It ignores the table of `request`.
    public CompletableFuture<BeginTwoPhase.Response> beginMultiTable(
            TransactionRequest request,
            @Nullable Duration idleTimeout,
            @Nullable Duration preparedTimeout,
            @Nullable TransactionId previousId,
            @Nullable Addressing addressing) {
        return factory.refreshCatalog().thenCompose(catalog -> {
            Feature.TABLE_WRITES.checkEnabled(catalog.featureLevel());
            DatabaseId databaseId = catalog.getDatabase(request.databaseName()).id();
            BeginTransaction begin =
                    factory.createBegin(request, BeginTransaction.NO_TABLE_ID).toExtensible();
            return callBegin(
                    new BeginTwoPhase(
                            begin,
                            null,
                            idleTimeout,
                            previousId,
                            addressing,
                            /* preparedByLoader= */ false,
                            preparedTimeout,
                            databaseId),
                    holder -> holder.origin() != null
                            && holder.origin().userName().equals(request.userName()));
        });
    }

    /// Opens a transaction whose first write is running. The caller continues with [#openWrite].
    public CompletableFuture<BeginTwoPhase.Response> beginWithWrite(TransactionRequest request) {
        return sendBegin(
                request,
                begin -> new BeginTwoPhase(
                        begin, createWriterId(), null, null, Addressing.ID, /* preparedByLoader= */ true, null, null));
    }

    public CompletableFuture<TransactionStatus> readStatus(String databaseName, TransactionSelector selector) {
        return factory.resolveDatabase(databaseName)
                .thenCompose(databaseId -> context.callCoordinator(new GetTransactionStatus(databaseId, selector)))
                .thenCompose(this::addMissingOrigin);
    }

    /// A leader of an earlier release states the user only in the transaction's record.
    private CompletableFuture<TransactionStatus> addMissingOrigin(TransactionStatus status) {
        if (status.origin() != null) {
            return CompletableFuture.completedFuture(status);
        }
        return context.callCoordinator(new GetTransaction(status.id()))
                .thenApply(response -> response.transaction() == null
                        ? status
                        : status.withOrigin(new TransactionStatus.Origin(
                                response.transaction().userName(), null, /* tableRenamed= */ false, 0, List.of())));
    }

    /// Starts the next write of an idle transaction.
    ///
    /// @param targets see [StartWrite]
    public CompletableFuture<Write> startWrite(
            TransactionStatus status, Addressing addressing, List<WriteTarget> targets) {
        return attemptWrite(
                status, addressing, targets, busy -> CompletableFuture.failedFuture(busy.createRefusal("load into")));
    }

    /// Like [#startWrite], but waits for the writes of other requests, which may run on any node.
    public CompletableFuture<Write> awaitWrite(
            TransactionStatus status, Addressing addressing, List<WriteTarget> targets, Duration timeout) {
        var result = new CompletableFuture<Write>();
        pollWrite(status, addressing, targets, context.getScheduler().getNanoTime(), timeout, result);
        return result;
    }

    /// Each attempt completes `result` or schedules the next, so a long wait builds no chain of futures.
    private void pollWrite(
            TransactionStatus status,
            Addressing addressing,
            List<WriteTarget> targets,
            long startNanos,
            Duration timeout,
            CompletableFuture<Write> result) {
        Scheduler scheduler = context.getScheduler();
        CompletableFuture<Write> attempt = attemptWrite(status, addressing, targets, busy -> {
            long waitedNanos = scheduler.getNanoTime() - startNanos;
            if (busy.state() != LabelState.PREPARE || busy.progress() == null || waitedNanos >= timeout.toNanos()) {
                return CompletableFuture.failedFuture(busy.createRefusal("load into"));
            }
            Duration delay = Duration.ofNanos(Math.clamp(waitedNanos / 4, MIN_POLL_NANOS, MAX_POLL_NANOS));
            Futures.addCallback(
                    Futures.completeAfter(scheduler, delay).thenCompose(_ -> refreshStatus(busy)),
                    scheduler,
                    next -> pollWrite(next, addressing, targets, startNanos, timeout, result),
                    result::completeExceptionally);
            return new CompletableFuture<>();
        });
        Futures.addCallback(attempt, scheduler, result::complete, result::completeExceptionally);
    }

    /// @param onRefusal gets the status if the transaction is not idle, or another write has started first
    private CompletableFuture<Write> attemptWrite(
            TransactionStatus status,
            Addressing addressing,
            List<WriteTarget> targets,
            Function<TransactionStatus, CompletableFuture<Write>> onRefusal) {
        if (!isIdle(status)) {
            return onRefusal.apply(status);
        }
        WriterId writer = createWriterId();
        return abortOnFailure(
                        status.id(),
                        context.callCoordinator(new StartWrite(
                                status.id(), getState(status).writeCount(), writer, addressing, targets)))
                .thenCompose(started -> {
                    if (started.progress() == null
                            || !writer.equals(getState(started).writer())) {
                        return onRefusal.apply(started);
                    }
                    return openWrite(started);
                });
    }

    /// Returns the write that this node has just started.
    public CompletableFuture<Write> openWrite(TransactionStatus status) {
        return abortOnFailure(status.id(), resumeTransaction(status))
                .thenApply(transaction -> new Write(transaction, status));
    }

    /// Adds a write whose segments are on a majority to the transaction's manifest.
    public CompletableFuture<TransactionStatus> finishWrite(
            Write write, Fingerprint fingerprint, LoadCounters counters, Duration preparedTimeout) {
        TwoPhaseState earlier = write.getEarlierState();
        CommitTransaction commit = write.transaction()
                .createCommit(
                        earlier.writeCount() == 0
                                ? fingerprint
                                : FingerprintHasher.combineFingerprints(
                                        earlier.commit().fingerprint(), fingerprint),
                        earlier.commit().counters().plus(counters));
        return context.callCoordinator(new FinishWrite(
                requireNonNull(earlier.writer()),
                commit,
                fingerprint.lowBits(),
                preparedTimeout.equals(PrepareTransaction.NO_TIMEOUT) ? null : preparedTimeout));
    }

    /// Stops a failed write and aborts its transaction, unless that is prepared. The write's segments have taken
    /// indexes that the next write would use again. The result completes once the label is free.
    public CompletableFuture<?> abortWrite(Write write, String reason) {
        write.transaction().abort(reason);
        return context.sendAbort(write.transaction().getId(), reason);
    }

    /// Prepares an idle transaction with exactly the writes of `status`. The result is the status afterwards, whether
    /// or not it is `PREPARED`.
    public CompletableFuture<TransactionStatus> prepareTransaction(
            TransactionStatus status, Duration timeout, Addressing addressing) {
        return prepareTransaction(status, timeout, addressing, () -> {});
    }

    /// @param lastCheck runs directly before the transaction would become prepared, and throws to prevent that
    public CompletableFuture<TransactionStatus> prepareTransaction(
            TransactionStatus status, Duration timeout, Addressing addressing, Runnable lastCheck) {
        return attemptPrepare(status, timeout, addressing, lastCheck, MAX_PREPARE_ATTEMPT_COUNT);
    }

    /// Commits a prepared transaction. The result is the status afterwards, whether or not it is `VISIBLE`.
    public CompletableFuture<TransactionStatus> commitTransaction(TransactionStatus status) {
        if (status.state() != LabelState.PREPARED) {
            return CompletableFuture.completedFuture(status);
        }
        CommitTransaction commit = getState(status).commit();
        return recoverFromRace(
                status,
                collectAcknowledgements(status)
                        .thenCompose(transaction -> transaction.commit(commit.fingerprint(), commit.counters()))
                        .thenCompose(outcome -> outcome instanceof CommitOutcome.Committed
                                ? CompletableFuture.completedFuture(status.toVisible())
                                : refreshStatus(status)));
    }

    /// Aborts an open transaction. The result is the status afterwards, which is `ABORTED` or `VISIBLE` unless
    /// [ReusedLabelFence#checkAddressing] refuses the request.
    public CompletableFuture<TransactionStatus> rollBackTransaction(
            TransactionStatus status, String userName, Addressing addressing) {
        return status.isClosed()
                ? CompletableFuture.completedFuture(status)
                : context.callCoordinator(new RollBackTransaction(
                        status.id(), userName, addressing == Addressing.LABEL && status.holdsReusedLabel()));
    }

    private CompletableFuture<BeginTwoPhase.Response> sendBegin(
            TransactionRequest request, Function<BeginTransaction, BeginTwoPhase> commandFactory) {
        return factory.callWithTable(
                request,
                (table, begin) -> callBegin(
                        commandFactory.apply(begin),
                        holder -> holder.tableId().equals(table.id()) || isOpenSinceBeforeRename(holder, request)));
    }

    /// @param isDescribed selects the holders of the label that the response may describe. The user may have no
    ///     privilege on the tables of the others.
    private CompletableFuture<BeginTwoPhase.Response> callBegin(
            BeginTwoPhase command, Predicate<TransactionStatus> isDescribed) {
        return context.running()
                .trackTwoPhaseBegin(command.begin(), context.callCoordinator(command))
                .thenApply(response -> {
                    TransactionStatus holder = response.status();
                    if (response.outcome() == BeginTwoPhase.Outcome.LABEL_HELD && !isDescribed.test(holder)) {
                        throw new CinderException(
                                holder.isClosed() ? ErrorCode.LABEL_CONFLICT : ErrorCode.LABEL_IN_USE,
                                "Label '%s' belongs to a load %s"
                                        .formatted(
                                                command.begin().label(),
                                                command.databaseId() == null
                                                        ? "into another table"
                                                        : "of another user"));
                    }
                    return response;
                });
    }

    /// A restored sink finds its transactions by beginning their labels again, on a name that may have moved.
    private static boolean isOpenSinceBeforeRename(TransactionStatus holder, TransactionRequest request) {
        TransactionStatus.Origin origin = holder.origin();
        return !holder.isClosed()
                && origin != null
                && origin.userName().equals(request.userName())
                && origin.mayHaveBegunOn(request.tableName());
    }

    private CompletableFuture<TransactionStatus> attemptPrepare(
            TransactionStatus status,
            Duration timeout,
            Addressing addressing,
            Runnable lastCheck,
            int remainingAttemptCount) {
        if (!isIdle(status)) {
            return CompletableFuture.completedFuture(status);
        }
        if (!status.hasTable()) {
            return CompletableFuture.failedFuture(new CinderException(
                    ErrorCode.INVALID_TRANSACTION_STATE,
                    "transactionId=%s has no load, and so no table for its label; roll it back"
                            .formatted(status.id())));
        }
        if (remainingAttemptCount == 0) {
            return CompletableFuture.failedFuture(new CinderException(
                    ErrorCode.NO_QUORUM,
                    "The replicas of transactionId=%s restarted or moved after each acknowledgement"
                            .formatted(status.id())));
        }
        CompletableFuture<TransactionStatus> attempt = collectAcknowledgements(status)
                .whenComplete((_, _) -> lastCheck.run())
                .thenCompose(transaction -> context.callCoordinator(new PrepareTransaction(
                        status.id(),
                        getState(status).writeCount(),
                        transaction.getAcknowledgements(),
                        timeout,
                        addressing)));
        return recoverFromRace(status, attempt)
                .thenCompose(next -> isIdle(next)
                                && getState(next).writeCount()
                                        == getState(status).writeCount()
                        ? attemptPrepare(next, timeout, addressing, lastCheck, remainingAttemptCount - 1)
                        : CompletableFuture.completedFuture(next));
    }

    private CompletableFuture<LoadTransaction> collectAcknowledgements(TransactionStatus status) {
        return resumeTransaction(status).thenCompose(transaction -> {
            CompletableFuture<?> round = transaction.prepare(List.of());
            cancelRoundOnceClosed(status, transaction, round);
            return round.thenApply(_ -> transaction);
        });
    }

    /// Replicas cannot confirm a transaction that a concurrent request has closed, so the round would last until its
    /// timeout.
    private void cancelRoundOnceClosed(
            TransactionStatus status, LoadTransaction transaction, CompletableFuture<?> round) {
        context.getScheduler().schedule(context.config().retryDelay(), () -> {
            if (round.isDone()) {
                return;
            }
            Futures.addCallback(
                    refreshStatus(status),
                    context.getScheduler(),
                    current -> {
                        if (current.isClosed()) {
                            transaction.abort("A concurrent request closed the transaction");
                        } else {
                            cancelRoundOnceClosed(status, transaction, round);
                        }
                    },
                    _ -> cancelRoundOnceClosed(status, transaction, round));
        });
    }

    private CompletableFuture<LoadTransaction> resumeTransaction(TransactionStatus status) {
        TransactionStatus.Progress progress = requireNonNull(status.progress());
        CommitTransaction commit = progress.state().commit();
        List<WriteTarget> targets = Lists.transform(commit.listWrites(), write -> WriteTarget.of(write.tableId()));
        return context.getTables(targets, progress.listLayoutVersions()).thenApply(tables -> {
            var transaction = new LoadTransaction(context, status.id(), tables, commit.label(), null);
            transaction.restoreParts(
                    commit.listWrites(), progress.parts(), commit.counters().inputBytes());
            return transaction;
        });
    }

    /// A step can fail although it, or a concurrent request, has changed the transaction's state.
    private CompletableFuture<TransactionStatus> recoverFromRace(
            TransactionStatus before, CompletableFuture<TransactionStatus> step) {
        return step.exceptionallyCompose(failure -> refreshStatus(before).thenApply(after -> {
            if (after.state() == before.state()) {
                throw CinderException.from(failure);
            }
            return after;
        }));
    }

    /// A write that may have started and will not finish would block the transaction until its timeout.
    private <T> CompletableFuture<T> abortOnFailure(TransactionId id, CompletableFuture<T> step) {
        return step.whenComplete((_, failure) -> {
            if (failure != null) {
                context.abortTransaction(id, CinderException.from(failure).getMessage());
            }
        });
    }

    private CompletableFuture<TransactionStatus> refreshStatus(TransactionStatus status) {
        return context.callCoordinator(
                new GetTransactionStatus(status.databaseId(), new TransactionSelector.ById(status.id())));
    }

    private WriterId createWriterId() {
        return new WriterId(context.node().incarnation(), ++lastWriterNumber);
    }

    private static boolean isIdle(TransactionStatus status) {
        return status.state() == LabelState.PREPARE
                && status.progress() != null
                && getState(status).writer() == null;
    }

    private static TwoPhaseState getState(TransactionStatus status) {
        return requireNonNull(status.progress()).state();
    }
}
