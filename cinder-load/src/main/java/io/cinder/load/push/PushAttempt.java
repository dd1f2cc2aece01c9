package io.cinder.load.push;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.load.Loader;
import io.cinder.load.pipeline.InputQueue;
import io.cinder.load.pipeline.InputSummary;
import io.cinder.load.pipeline.LoadPipeline;
import io.cinder.load.pipeline.RowTally;
import io.cinder.load.transaction.BeginOutcome;
import io.cinder.load.transaction.CommitOutcome;
import io.cinder.load.transaction.LoadTransaction;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.BeginTransaction.Attempt;
import io.cinder.protocol.transaction.CommittedLoad;
import io.cinder.storage.segment.EncodedSegment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// One attempt at a label: it connects a pipeline to a transaction and decides the outcome. It belongs to the event
/// loop.
///
/// An attempt that cannot or need not commit still hashes its whole body, because only the fingerprint tells a
/// duplicate from a conflict.
final class PushAttempt {
    /// Two, so that one slow loader never delays a label, and blind retries of a slow load at most double its work.
    private static final int MAX_RACING_ATTEMPT_COUNT = 2;

    private final Loader loader;
    private final AttemptTracker attemptTracker;
    private final Scheduler scheduler;
    private final PushRequest request;
    private final InputQueue body;
    private final LoadPipeline pipeline;
    private final RowTally tally;
    private final CompletableFuture<PushReport> result = new CompletableFuture<>();
    private final PhaseTimer phases;
    private Cancellable timeoutTimer = () -> {};
    private @Nullable BeginOutcome beginOutcome;
    /// Why this attempt's transaction closed without a commit; the outcome then depends on the other attempts.
    private @Nullable CinderException abortCause;
    private List<Attempt> awaitedAttempts = List.of();
    private long inputBytes;

    PushAttempt(Loader loader, AttemptTracker attemptTracker, PushRequest request, InputQueue body) {
        this.loader = loader;
        this.attemptTracker = attemptTracker;
        this.scheduler = loader.node().environment().scheduler();
        this.request = request;
        this.body = body;
        this.phases = new PhaseTimer(scheduler);
        this.pipeline =
                loader.pipelines().createPipeline(body, request.options().input());
        this.tally = new RowTally(request.options().maxFilterRatio());
    }

    CompletableFuture<PushReport> start() {
        phases.markBoundary();
        timeoutTimer = scheduler.schedule(
                request.options().timeout(), () -> failPush(request.options().createTimeoutError()));
        continueWith(
                pipeline.start(() -> Futures.addCallback(
                        loader.transactions().beginTransaction(request.toTransactionRequest()),
                        scheduler,
                        this::handleBegin,
                        this::failPush)),
                this::handleInputEnd);
        return result;
    }

    private void handleBegin(BeginOutcome outcome) {
        beginOutcome = outcome;
        if (result.isDone()) {
            abortTransaction("The push ended before its transaction began");
            return;
        }
        phases.markBoundary();
        switch (outcome) {
            case BeginOutcome.LabelCommitted _ -> pipeline.skipParsing();
            case BeginOutcome.Started(LoadTransaction transaction, List<Attempt> otherAttempts) ->
                raceOrWait(transaction, otherAttempts);
        }
    }

    private void raceOrWait(LoadTransaction transaction, List<Attempt> otherAttempts) {
        boolean isSmall = body.getDeclaredBytes().orElse(Long.MAX_VALUE)
                <= loader.config().push().maxRacingBodyBytes();
        if (isSmall || otherAttempts.size() < MAX_RACING_ATTEMPT_COUNT) {
            startLoading(transaction);
            return;
        }
        continueWith(attemptTracker.findCompleteAttempts(otherAttempts), completeAttempts -> {
            if (completeAttempts.size() < MAX_RACING_ATTEMPT_COUNT) {
                startLoading(transaction);
                return;
            }
            awaitedAttempts = completeAttempts;
            transaction.abort("The push waits for earlier attempts with its label");
            stopLoading(
                    transaction,
                    new CinderException(
                            ErrorCode.TRANSACTION_ABORTED,
                            "This request waited for earlier attempts with label '%s', which have not committed"
                                    .formatted(request.label())));
        });
    }

    private void startLoading(LoadTransaction transaction) {
        attemptTracker.addAttempt(transaction.getId(), body);
        try {
            pipeline.startParsing(
                    transaction.getTable().definition(),
                    loader.node().environment().wallClock().instant(),
                    tally,
                    (segments, isLast) -> writeSegments(transaction, segments, isLast));
        } catch (CinderException failure) {
            failPush(failure);
        }
    }

    private CompletableFuture<?> writeSegments(
            LoadTransaction transaction, List<EncodedSegment> segments, boolean isLast) {
        CompletableFuture<?> write = isLast ? transaction.prepare(segments) : transaction.writeSegments(segments);
        return write.handle((_, thrown) -> {
            if (thrown != null) {
                CinderException failure = CinderException.from(thrown);
                // Replicas delete the segments of an aborted transaction, and then cannot confirm them.
                boolean mayHaveLostRace = failure.getCode() == ErrorCode.TRANSACTION_ABORTED
                        || (isLast && failure.getCode() == ErrorCode.NO_QUORUM);
                if (!mayHaveLostRace) {
                    throw failure;
                }
                stopLoading(transaction, failure);
            }
            return Empty.INSTANCE;
        });
    }

    /// The commit of another attempt aborts this one, so an abort does not yet mean that the push has failed.
    private void stopLoading(LoadTransaction transaction, CinderException cause) {
        abortCause = cause;
        attemptTracker.removeAttempt(transaction.getId());
        pipeline.skipParsing();
    }

    private void handleInputEnd(InputSummary input) {
        phases.markBoundary();
        inputBytes = input.sizeBytes();
        switch (requireNonNull(beginOutcome)) {
            case BeginOutcome.LabelCommitted committed -> compareWithOriginal(committed.load(), input.fingerprint());
            case BeginOutcome.Started _ when abortCause != null -> awaitOtherAttempts(input.fingerprint());
            case BeginOutcome.Started started -> commitTransaction(started.transaction(), input.fingerprint());
        }
    }

    private void commitTransaction(LoadTransaction transaction, Fingerprint fingerprint) {
        // From here on, only the coordinator can say that the load has failed.
        timeoutTimer.cancel();
        Futures.addCallback(
                transaction.commit(fingerprint, tally.getCounters(inputBytes)),
                scheduler,
                outcome -> {
                    switch (outcome) {
                        case CommitOutcome.Committed _ -> completePush(new PushOutcome.Loaded());
                        case CommitOutcome.LabelCommitted(CommittedLoad original) ->
                            compareWithOriginal(original, fingerprint);
                    }
                },
                this::failPush);
    }

    /// Reads the label after the probes, so that it sees the commit of every attempt that had ended by then.
    private void awaitOtherAttempts(Fingerprint fingerprint) {
        DatabaseId databaseId = requireNonNull(beginOutcome).table().databaseId();
        continueWith(
                attemptTracker.findCompleteAttempts(awaitedAttempts),
                runningAttempts ->
                        continueWith(loader.transactions().getLabelState(databaseId, request.label()), labelState -> {
                            if (labelState.load() != null) {
                                compareWithOriginal(labelState.load(), fingerprint);
                            } else if (runningAttempts.isEmpty()) {
                                failPush(requireNonNull(abortCause));
                            } else {
                                scheduler.schedule(
                                        loader.config().push().pollInterval(), () -> awaitOtherAttempts(fingerprint));
                            }
                        }));
    }

    private void compareWithOriginal(CommittedLoad original, Fingerprint fingerprint) {
        boolean isSameTable =
                original.tableId().equals(requireNonNull(beginOutcome).table().id());
        if (isSameTable && original.fingerprint().equals(fingerprint)) {
            completePush(new PushOutcome.Duplicate(original));
            return;
        }
        // The user may have no privilege on another table, so its load is not described.
        String difference = isSameTable
                ? "with another payload or other options, by transactionId=%s with rowCount=%d"
                        .formatted(original.transactionId(), original.rowCount())
                : "to another table";
        completePush(new PushOutcome.Failed(new CinderException(
                ErrorCode.LABEL_CONFLICT,
                "Label '%s' was committed %s; this request loaded nothing".formatted(request.label(), difference))));
    }

    private <T> void continueWith(CompletableFuture<T> step, Consumer<T> nextStep) {
        Futures.addCallback(
                step,
                scheduler,
                value -> {
                    if (!result.isDone()) {
                        nextStep.accept(value);
                    }
                },
                this::failPush);
    }

    private void failPush(CinderException failure) {
        if (!result.isDone()) {
            completePush(new PushOutcome.Failed(failure));
            pipeline.cancel(failure);
            abortTransaction(failure.getMessage());
        }
    }

    private void abortTransaction(String reason) {
        if (beginOutcome instanceof BeginOutcome.Started started) {
            started.transaction().abort(reason);
        }
    }

    private void completePush(PushOutcome outcome) {
        timeoutTimer.cancel();
        phases.markBoundary();
        TransactionId transactionId = null;
        if (beginOutcome instanceof BeginOutcome.Started started) {
            transactionId = started.transaction().getId();
            attemptTracker.removeAttempt(transactionId);
        }
        result.complete(new PushReport(
                outcome, transactionId, tally.getCounters(inputBytes), tally.getRejectedRows(), phases.getTimings()));
    }
}
