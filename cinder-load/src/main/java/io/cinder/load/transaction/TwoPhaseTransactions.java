package io.cinder.load.transaction;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.Label;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Futures;
import io.cinder.load.pipeline.FingerprintHasher;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.transaction.LoadCounters;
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
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/// Takes two-phase transactions through their steps. It belongs to the event loop.
///
/// It keeps nothing between steps. Each starts from a status that the coordinator gave, so any node can run it.
public final class TwoPhaseTransactions {
    /// Acknowledgements become stale only if a replica restarts or moves within one round trip.
    private static final int MAX_PREPARE_ATTEMPT_COUNT = 5;

    /// The exclusive right to add rows to a transaction.
    ///
    /// @param earlierState the state at the start of the write
    public record Write(LoadTransaction transaction, TwoPhaseState earlierState) {}

    private final TransactionContext context;
    private final TransactionFactory factory;
    private long lastWriterNumber;

    TwoPhaseTransactions(TransactionContext context, TransactionFactory factory) {
        this.context = context;
        this.factory = factory;
    }

    /// Opens a transaction that waits for writes.
    ///
    /// It starts with an empty write, which only a live request finishes. So no load can join a transaction that an
    /// abandoned or duplicated begin has opened under its label.
    public CompletableFuture<BeginTwoPhase.Response> beginTransaction(
            TransactionRequest request, @Nullable Duration idleTimeout, BooleanSupplier isClientWaiting) {
        WriterId writer = createWriterId();
        return sendBegin(request, writer, idleTimeout, isClientWaiting).thenCompose(response -> {
            if (!response.opened()) {
                return CompletableFuture.completedFuture(response);
            }
            var emptyWrite = new FinishWrite(writer, getState(response.status()).commit());
            return abortOnFailure(response.status().id(), context.callCoordinator(emptyWrite))
                    .thenApply(status -> new BeginTwoPhase.Response(true, status));
        });
    }

    /// Opens a transaction whose first write is running. The caller continues with [#openWrite].
    public CompletableFuture<BeginTwoPhase.Response> beginWithWrite(
            TransactionRequest request, BooleanSupplier isClientWaiting) {
        return sendBegin(request, createWriterId(), null, isClientWaiting);
    }

    /// Resolves the transaction of a request.
    ///
    /// A client that has stopped waiting may have reused its label, so its request must not act on the label's
    /// current holder. `isClientWaiting` is checked after the read: a client that still waits had not reused it.
    public CompletableFuture<TransactionStatus> readStatus(
            String databaseName, TransactionSelector selector, BooleanSupplier isClientWaiting) {
        return factory.resolveDatabase(databaseName)
                .thenCompose(databaseId -> context.callCoordinator(new GetTransactionStatus(databaseId, selector)))
                .thenApply(status -> {
                    if (selector instanceof TransactionSelector.ByLabel(Label label)
                            && !isClientWaiting.getAsBoolean()) {
                        throw new CinderException(
                                ErrorCode.TIMEOUT,
                                "The client disconnected before label '%s' was resolved".formatted(label));
                    }
                    return status;
                });
    }

    /// Starts the next write of an idle transaction.
    public CompletableFuture<Write> startWrite(TransactionStatus status) {
        if (!isIdle(status)) {
            return CompletableFuture.failedFuture(status.createRefusal("load into"));
        }
        WriterId writer = createWriterId();
        return abortOnFailure(
                        status.id(),
                        context.callCoordinator(
                                new StartWrite(status.id(), getState(status).writeCount(), writer)))
                .thenCompose(started -> {
                    if (started.progress() == null
                            || !writer.equals(getState(started).writer())) {
                        throw started.createRefusal("load into");
                    }
                    return openWrite(started);
                });
    }

    /// Returns the write that this node has just started.
    public CompletableFuture<Write> openWrite(TransactionStatus status) {
        return abortOnFailure(status.id(), resumeTransaction(status))
                .thenApply(transaction -> new Write(transaction, getState(status)));
    }

    /// Adds a write whose segments are on a majority to the transaction's manifest.
    public CompletableFuture<TransactionStatus> finishWrite(
            Write write, Fingerprint fingerprint, LoadCounters counters) {
        TwoPhaseState earlier = write.earlierState();
        CommitTransaction commit = write.transaction()
                .createCommit(
                        earlier.writeCount() == 0
                                ? fingerprint
                                : FingerprintHasher.combineFingerprints(
                                        earlier.commit().fingerprint(), fingerprint),
                        earlier.commit().counters().plus(counters));
        return context.callCoordinator(new FinishWrite(requireNonNull(earlier.writer()), commit));
    }

    /// Stops a failed write and aborts its transaction, unless that is prepared. The write's segments have taken
    /// indexes that the next write would use again. The result completes once the label is free.
    public CompletableFuture<?> abortWrite(Write write, String reason) {
        write.transaction().abort(reason);
        return context.sendAbort(write.transaction().getId(), reason);
    }

    /// Prepares an idle transaction. The result is the status afterwards, whether or not it is `PREPARED`.
    public CompletableFuture<TransactionStatus> prepareTransaction(TransactionStatus status, Duration timeout) {
        return attemptPrepare(status, timeout, MAX_PREPARE_ATTEMPT_COUNT);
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
                                ? CompletableFuture.completedFuture(new TransactionStatus(
                                        status.id(),
                                        status.databaseId(),
                                        status.tableId(),
                                        LabelState.VISIBLE,
                                        null,
                                        null))
                                : refreshStatus(status)));
    }

    /// Aborts an open transaction. The result is the status afterwards, which is `ABORTED` or `VISIBLE`.
    public CompletableFuture<TransactionStatus> rollBackTransaction(TransactionStatus status, String userName) {
        return status.isClosed()
                ? CompletableFuture.completedFuture(status)
                : context.callCoordinator(new RollBackTransaction(status.id(), userName));
    }

    /// Aborts the transaction of a client that has stopped waiting, whose later requests mean another attempt.
    private CompletableFuture<BeginTwoPhase.Response> sendBegin(
            TransactionRequest request,
            WriterId writer,
            @Nullable Duration idleTimeout,
            BooleanSupplier isClientWaiting) {
        return factory.callWithTable(
                        request,
                        table -> context.callCoordinator(
                                new BeginTwoPhase(factory.createBegin(request, table.id()), writer, idleTimeout)))
                .thenApply(response -> {
                    if (response.opened() && !isClientWaiting.getAsBoolean()) {
                        String reason = "The client disconnected before its transaction began";
                        context.abortTransaction(response.status().id(), reason);
                        throw new CinderException(ErrorCode.TIMEOUT, reason);
                    }
                    return response;
                });
    }

    private CompletableFuture<TransactionStatus> attemptPrepare(
            TransactionStatus status, Duration timeout, int remainingAttemptCount) {
        if (!isIdle(status)) {
            return CompletableFuture.completedFuture(status);
        }
        if (remainingAttemptCount == 0) {
            return CompletableFuture.failedFuture(new CinderException(
                    ErrorCode.NO_QUORUM,
                    "The replicas of transactionId=%s restarted or moved after each acknowledgement"
                            .formatted(status.id())));
        }
        CompletableFuture<TransactionStatus> attempt = collectAcknowledgements(status)
                .thenCompose(transaction -> context.callCoordinator(new PrepareTransaction(
                        status.id(), getState(status).writeCount(), transaction.getAcknowledgements(), timeout)));
        return recoverFromRace(status, attempt)
                .thenCompose(next -> attemptPrepare(next, timeout, remainingAttemptCount - 1));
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
        return context.getTable(status.tableId(), progress.layoutVersion()).thenApply(table -> {
            var transaction = new LoadTransaction(context, status.id(), table, commit.label());
            transaction.restoreParts(progress.parts(), commit.counters().inputBytes());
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
