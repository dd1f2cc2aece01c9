package io.cinder.load.push;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.load.Loader;
import io.cinder.load.pipeline.InputQueue;
import io.cinder.load.pipeline.InputSummary;
import io.cinder.load.pipeline.LoadPipeline;
import io.cinder.load.pipeline.RowTally;
import io.cinder.load.transaction.LoadTransaction;
import io.cinder.load.transaction.TwoPhaseTransactions;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.twophase.BeginTwoPhase;
import io.cinder.protocol.twophase.TransactionStatus;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// A push that leaves the commit to its client. It belongs to the event loop.
///
/// Unlike a [PushAttempt], it neither races nor waits for another holder of its label: the client needs that
/// holder's ID at once, to abort it.
final class TwoPhasePush {
    private final Loader loader;
    private final TwoPhaseTransactions transactions;
    private final Scheduler scheduler;
    private final PushRequest request;
    private final @Nullable TransactionStatus target;
    private final BooleanSupplier isAbandoned;
    private final LoadPipeline pipeline;
    private final RowTally tally;
    private final PhaseTimer phases;
    private final CompletableFuture<PushReport> result = new CompletableFuture<>();
    private Cancellable timeoutTimer = () -> {};
    private TwoPhaseTransactions.@Nullable Write write;
    private boolean stopped;
    private long inputBytes;

    /// @param target the open transaction to add the rows to; null to begin one and prepare it
    TwoPhasePush(
            Loader loader,
            PushRequest request,
            InputQueue body,
            @Nullable TransactionStatus target,
            BooleanSupplier isAbandoned) {
        this.loader = loader;
        this.transactions = loader.transactions().getTwoPhaseTransactions();
        this.scheduler = loader.node().environment().scheduler();
        this.request = request;
        this.target = target;
        this.isAbandoned = isAbandoned;
        this.pipeline =
                loader.pipelines().createPipeline(body, request.options().input());
        this.tally = new RowTally(request.options().maxFilterRatio());
        this.phases = new PhaseTimer(scheduler);
    }

    CompletableFuture<PushReport> start() {
        phases.markBoundary();
        timeoutTimer = scheduler.schedule(
                request.options().timeout(), () -> failPush(request.options().createTimeoutError()));
        continueWith(
                pipeline.start(target == null ? this::beginTransaction : this::joinTransaction), this::finishWrite);
        return result;
    }

    private void beginTransaction() {
        continueWith(transactions.beginWithWrite(request.toTransactionRequest()), response -> {
            TransactionStatus status = response.status();
            if (response.outcome() == BeginTwoPhase.Outcome.OPENED) {
                continueWith(transactions.openWrite(status), this::startLoading);
            } else {
                stopPush(
                        new PushOutcome.LabelInUse(status.id(), status.state()),
                        new CinderException(
                                ErrorCode.LABEL_IN_USE, "The label belongs to transactionId=" + status.id()));
            }
        });
    }

    private void joinTransaction() {
        TransactionStatus status = requireNonNull(target);
        // The caller has checked the user's privilege only for the table that the request names.
        Optional<TableDescriptor> table =
                loader.node().metadata().getCachedCatalog().findTable(request.databaseName(), request.tableName());
        if (table.isEmpty() || !table.get().id().equals(status.tableId())) {
            failPush(new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "The transaction with label '%s' did not begin on table '%s'"
                            .formatted(request.label(), request.tableName())));
            return;
        }
        var sequence = new LoadSequence(status, request.options().sequenceNumber());
        if (sequence.isRetry()) {
            pipeline.skipParsing();
        } else {
            sequence.findGapError()
                    .ifPresentOrElse(
                            this::failPush, () -> continueWith(transactions.startWrite(status), this::startLoading));
        }
    }

    private void startLoading(TwoPhaseTransactions.Write startedWrite) {
        LoadTransaction transaction = startedWrite.transaction();
        if (stopped) {
            transaction.abort("The push ended before its write began");
            return;
        }
        write = startedWrite;
        phases.markBoundary();
        try {
            pipeline.startParsing(
                    transaction.getTable().definition(),
                    loader.node().environment().wallClock().instant(),
                    tally,
                    (segments, isLast) -> isLast ? transaction.prepare(segments) : transaction.writeSegments(segments));
        } catch (CinderException failure) {
            failPush(failure);
        }
    }

    private void finishWrite(InputSummary input) {
        if (isAbandoned.getAsBoolean()) {
            failPush(new CinderException(ErrorCode.TRANSACTION_ABORTED, "The client disconnected before the prepare"));
            return;
        }

        // From here on, only the coordinator can say that the write has failed.
        timeoutTimer.cancel();
        phases.markBoundary();
        inputBytes = input.sizeBytes();
        if (target != null && completeIfRepeated(target, input.fingerprint())) {
            return;
        }
        CompletableFuture<TransactionStatus> status =
                transactions.finishWrite(requireNonNull(write), input.fingerprint(), tally.getCounters(inputBytes));
        if (target == null) {
            status = status.thenCompose(idle ->
                    transactions.prepareTransaction(idle, request.options().preparedTimeout()));
        }
        Futures.addCallback(
                status,
                scheduler,
                this::reportStatus,
                failure -> failPush(new CinderException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "The transaction with label '%s' may or may not hold the rows, so abort it: %s"
                                .formatted(request.label(), failure.getMessage()),
                        failure)));
    }

    /// Returns false if the load is a new one, whose rows must be added to the transaction.
    private boolean completeIfRepeated(TransactionStatus status, Fingerprint fingerprint) {
        var sequence = new LoadSequence(status, request.options().sequenceNumber());
        Optional<CinderException> error = sequence.findPayloadError(
                fingerprint, tally.getCounters(inputBytes).loadedRowCount());
        if (error.isPresent()) {
            failPush(error.get());
        } else if (sequence.isRetry()) {
            completePush(new PushOutcome.Pending());
        }
        return error.isPresent() || sequence.isRetry();
    }

    private void reportStatus(TransactionStatus status) {
        if (status.state() == LabelState.ABORTED || (target == null && status.state() == LabelState.PREPARE)) {
            failPush(status.createRefusal("load into"));
        } else {
            completePush(new PushOutcome.Pending());
        }
    }

    private <T> void continueWith(CompletableFuture<T> step, Consumer<T> nextStep) {
        Futures.addCallback(step, scheduler, nextStep, this::failPush);
    }

    private void failPush(CinderException failure) {
        stopPush(new PushOutcome.Failed(failure), failure);
    }

    /// Answers after the abort, so that an immediate retry finds the label free.
    private void stopPush(PushOutcome outcome, CinderException cause) {
        if (stopped) {
            return;
        }
        stopped = true;
        timeoutTimer.cancel();
        pipeline.cancel(cause);
        if (write == null) {
            completePush(outcome);
        } else {
            Futures.addCallback(
                    transactions.abortWrite(write, cause.getMessage()),
                    scheduler,
                    _ -> completePush(outcome),
                    _ -> completePush(outcome));
        }
    }

    private void completePush(PushOutcome outcome) {
        phases.markBoundary();
        result.complete(new PushReport(
                outcome,
                write == null ? null : write.transaction().getId(),
                tally.getCounters(inputBytes),
                tally.getRejectedRows(),
                phases.getTimings()));
    }
}
