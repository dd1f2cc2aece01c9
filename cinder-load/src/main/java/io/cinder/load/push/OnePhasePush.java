package io.cinder.load.push;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.runtime.Futures;
import io.cinder.format.InputDialect;
import io.cinder.format.InputOptions;
import io.cinder.load.Loader;
import io.cinder.load.pipeline.FingerprintHasher;
import io.cinder.load.pipeline.InputQueue;
import io.cinder.load.transaction.BeginOutcome;
import io.cinder.load.transaction.CommitOutcome;
import io.cinder.load.transaction.LoadTransaction;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.BeginTransaction.Attempt;
import io.cinder.protocol.transaction.CommittedLoad;
import io.cinder.protocol.transaction.Markers;
import io.cinder.storage.segment.EncodedSegment;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// One attempt at a label, which commits by itself.
///
/// An attempt that cannot or need not commit still hashes its whole body, because only the fingerprint tells a
/// duplicate from a conflict.
final class OnePhasePush extends Push {
    /// Two, so that one slow loader never delays a label, and blind retries of a slow load at most double its work.
    private static final int MAX_RACING_ATTEMPT_COUNT = 2;

    private final AttemptTracker attemptTracker;
    private final InputQueue body;
    private @Nullable BeginOutcome beginOutcome;
    /// Why this attempt's transaction closed without a commit; the outcome then depends on the other attempts.
    private @Nullable CinderException abortCause;
    private List<Attempt> awaitedAttempts = List.of();
    private boolean awaitsUploads;

    OnePhasePush(Loader loader, AttemptTracker attemptTracker, PushRequest request, InputQueue body) {
        super(loader, request, body);
        this.attemptTracker = attemptTracker;
        this.body = body;
    }

    @Override
    void beginTransaction() {
        Futures.addCallback(
                loader.transactions().beginTransaction(request.toTransactionRequest()),
                scheduler,
                this::handleBegin,
                this::failPush);
    }

    @Override
    void finishTransaction(Fingerprint fingerprint) {
        switch (requireNonNull(beginOutcome)) {
            case BeginOutcome.LabelCommitted committed -> compareWithOriginal(committed.load(), fingerprint);
            case BeginOutcome.Started _ when abortCause != null -> awaitOtherAttempts(fingerprint);
            case BeginOutcome.Started started -> commitTransaction(started.transaction(), fingerprint);
        }
    }

    /// Does not wait for the abort, because a retry may run beside this transaction.
    @Override
    CompletableFuture<?> abortTransaction(LoadTransaction adopted, String reason) {
        adopted.abort(reason);
        return CompletableFuture.completedFuture(Empty.INSTANCE);
    }

    private void handleBegin(BeginOutcome outcome) {
        beginOutcome = outcome;
        switch (outcome) {
            case BeginOutcome.LabelCommitted _ -> hashInput();
            case BeginOutcome.Started(LoadTransaction transaction, List<Attempt> otherAttempts) -> {
                if (adoptTransaction(transaction)) {
                    raceOrWait(transaction, otherAttempts);
                }
            }
        }
    }

    /// In a backlog, a race would take capacity from other labels, so any attempt that makes progress is enough.
    private void raceOrWait(LoadTransaction transaction, List<Attempt> otherAttempts) {
        boolean isSmall = body.getDeclaredBytes().orElse(Long.MAX_VALUE)
                <= loader.config().push().maxRacingBodyBytes();
        awaitsUploads = pipeline.isBacklog();
        int maxRacingCount = awaitsUploads ? 1 : MAX_RACING_ATTEMPT_COUNT;
        if (isSmall || otherAttempts.size() < maxRacingCount) {
            startLoading(transaction);
            return;
        }
        continueWith(attemptTracker.findActiveAttempts(otherAttempts, awaitsUploads), activeAttempts -> {
            if (activeAttempts.size() < maxRacingCount) {
                startLoading(transaction);
                return;
            }
            awaitedAttempts = activeAttempts;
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
        addEndListener(() -> attemptTracker.removeAttempt(transaction.getId()));
        parseInput(
                // An overwrite fills new partitions, whose views are built after its commit.
                /* updatesViews= */ request.overwrite() == null,
                /* partIndex= */ 0,
                (segments, isLast) -> writeUnlessAborted(transaction, segments, isLast));
    }

    private CompletableFuture<?> writeUnlessAborted(
            LoadTransaction transaction, List<EncodedSegment> segments, boolean isLast) {
        return writeSegments(segments, isLast).handle((_, thrown) -> {
            if (thrown != null) {
                CinderException failure = CinderException.from(thrown);
                // Replicas delete the segments of an aborted transaction, and then cannot confirm them.
                boolean mayHaveLostRace = failure.getCode() == ErrorCode.TRANSACTION_ABORTED
                        || (isLast
                                && (failure.getCode() == ErrorCode.NO_QUORUM
                                        || failure.getCode() == ErrorCode.DISK_FULL));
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
        hashInput();
    }

    private void commitTransaction(LoadTransaction transaction, Fingerprint fingerprint) {
        if (!body.findSource().map(transaction::applySource).orElse(true)) {
            failPush(new CinderException(
                    ErrorCode.TRANSACTION_ABORTED, "A partition was replaced after the statement had read it"));
            return;
        }
        cancelTimeout();

        if (!request.options().markerLabels().isEmpty()) {
            var emptyPayload = new FingerprintHasher(
                    InputOptions.parse(Map.of(), InputDialect.NATIVE).getCanonicalForm());
            transaction.setMarkers(new Markers(request.options().markerLabels(), emptyPayload.getFingerprint()));
        }
        Futures.addCallback(
                transaction.commit(addOperation(fingerprint), getCounters()),
                scheduler,
                outcome -> {
                    switch (outcome) {
                        case CommitOutcome.Committed(long commitIndex) ->
                            completePush(new PushOutcome.Loaded(commitIndex));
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
                attemptTracker.findActiveAttempts(awaitedAttempts, awaitsUploads),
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

    /// A statement that committed before feature level 3 has only the fingerprint of its payload.
    private void compareWithOriginal(CommittedLoad original, Fingerprint fingerprint) {
        boolean isSameTable =
                original.tableId().equals(requireNonNull(beginOutcome).table().id());
        if (isSameTable && List.of(fingerprint, addOperation(fingerprint)).contains(original.fingerprint())) {
            completePush(new PushOutcome.Duplicate(original));
            return;
        }
        // The user may have no privilege on another table, so its load is not described.
        String difference = isSameTable
                ? "with another payload or other options, by transactionId=%s with rowCount=%d"
                        .formatted(original.transactionId(), original.rowCount())
                : "to another table";
        if (original.fingerprint().equals(Fingerprint.NONE)
                && (original.otherTableCount() > 0
                        || !request.options().input().childTables().isEmpty())) {
            difference = "to another set of tables, or one of them was replaced since";
        }
        completePush(new PushOutcome.Failed(new CinderException(
                ErrorCode.LABEL_CONFLICT,
                "Label '%s' was committed %s; this request loaded nothing".formatted(request.label(), difference))));
    }
}
