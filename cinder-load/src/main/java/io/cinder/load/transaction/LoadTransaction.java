package io.cinder.load.transaction;

import static com.google.common.base.Preconditions.checkState;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.Label;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.CommitTransaction.Acknowledgement;
import io.cinder.protocol.transaction.DeferredBegin;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.Markers;
import io.cinder.protocol.twophase.TransactionStatus;
import io.cinder.storage.segment.EncodedSegment;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// One open transaction, independent of the source of its rows. It belongs to the event loop.
///
/// The caller calls [#writeSegments] any number of times, then [#prepare] once, and [#commit] after that succeeds. A
/// small load passes all its segments to [#prepare], and so makes one round of requests. After any failure the caller
/// calls [#abort].
public final class LoadTransaction {
    /// A replica that confirms a long load may first have to pull all of it. This assumes 10 MB/s.
    private static final long PULL_NANOS_PER_BYTE = 100;

    private final TransactionContext context;
    private final TransactionId id;
    private final TableDescriptor table;
    private final @Nullable Label label;
    private final TransactionRegistration registration;
    private final TabletRouter router;
    private final Set<PrepareRound> runningRounds = new LinkedHashSet<>();
    private CompletableFuture<?> earlierWrites = CompletableFuture.allOf();
    private long writtenBytes;
    private @Nullable List<Acknowledgement> acknowledgements;
    private @Nullable CinderException abortCause;
    private @Nullable Markers markers;

    /// @param deferredBegin null if the begin is already in the log
    LoadTransaction(
            TransactionContext context,
            TransactionId id,
            TableSnapshot table,
            @Nullable Label label,
            @Nullable DeferredBegin deferredBegin) {
        this.context = context;
        this.id = id;
        this.table = table.descriptor();
        this.label = label;
        this.registration = new TransactionRegistration(context, deferredBegin);
        this.router = new TabletRouter(context, id, table, registration);
    }

    public TransactionId getId() {
        return id;
    }

    /// Returns the table with the schema that the segments must have.
    public TableDescriptor getTable() {
        return table;
    }

    /// Completes when each segment is durable on a majority of its replicas, and no longer occupies the caller's
    /// memory.
    public CompletableFuture<?> writeSegments(List<EncodedSegment> segments) {
        CompletableFuture<?> write =
                router.createPartitions(segments).thenCompose(_ -> runRound(segments, /* confirmsParts= */ false));
        earlierWrites = CompletableFuture.allOf(earlierWrites, write);
        return write;
    }

    /// Writes the last segments, and completes when a majority of each touched tablet holds its whole part.
    public CompletableFuture<?> prepare(List<EncodedSegment> lastSegments) {
        return CompletableFuture.allOf(earlierWrites, router.createPartitions(lastSegments))
                .thenCompose(_ -> runRound(lastSegments, /* confirmsParts= */ true))
                .thenAccept(result -> acknowledgements = result);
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

    /// Stops the running writes and closes the transaction in the background. It never undoes a commit.
    public void abort(String reason) {
        if (abortCause != null) {
            return;
        }
        CinderException cause = createAbortError(reason);
        abortCause = cause;
        List.copyOf(runningRounds).forEach(round -> round.cancel(cause));
        // If the abort overtakes the begin, the leader reports the transaction as an orphan.
        registration.logBeginInBackground();
        context.abortTransaction(id, reason);
    }

    /// Adopts the parts that earlier requests wrote, on any node. The size of their input stands in for theirs.
    void restoreParts(List<TransactionStatus.Part> parts, long inputBytes) {
        parts.forEach(router::restorePart);
        writtenBytes = inputBytes;
    }

    List<Acknowledgement> getAcknowledgements() {
        checkState(acknowledgements != null, "transactionId=%s is not prepared", id);
        return acknowledgements;
    }

    CommitTransaction createCommit(Fingerprint fingerprint, LoadCounters counters) {
        return new CommitTransaction(
                id,
                table.id(),
                label,
                table.getSchema().version(),
                fingerprint,
                counters,
                router.getManifests(),
                getAcknowledgements(),
                markers);
    }

    private CompletableFuture<List<Acknowledgement>> runRound(List<EncodedSegment> segments, boolean confirmsParts) {
        if (abortCause != null) {
            return CompletableFuture.failedFuture(abortCause);
        }
        for (EncodedSegment segment : segments) {
            writtenBytes += segment.bytes().remaining();
        }
        Duration timeout =
                confirmsParts ? getConfirmationTimeout() : context.config().quorumTimeout();
        var round = new PrepareRound(context, id, router.routeSegments(segments, confirmsParts), timeout);
        runningRounds.add(round);
        return round.start().whenComplete((_, _) -> runningRounds.remove(round));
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
        return context.refreshTable(table.id())
                .thenAccept(router::updatePlacement)
                .thenCompose(_ -> prepare(List.of()));
    }
}
