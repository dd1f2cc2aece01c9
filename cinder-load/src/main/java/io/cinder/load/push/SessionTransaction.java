package io.cinder.load.push;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.load.Loader;
import io.cinder.load.admission.LoadMemory;
import io.cinder.load.pipeline.FingerprintHasher;
import io.cinder.load.pipeline.InputQueue;
import io.cinder.load.transaction.BeginOutcome;
import io.cinder.load.transaction.CommitOutcome;
import io.cinder.load.transaction.LoadTransaction;
import io.cinder.load.transaction.TransactionRequest;
import io.cinder.protocol.correction.CommitWithDeletes;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.CommittedLoad;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.WriteTarget;
import io.cinder.storage.segment.EncodedSegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// The writes of one SQL transaction, which commit together under one label. It belongs to the event loop.
///
/// It runs one statement at a time: [#joinTable], and then [#addDelete] or a [SessionPush]. Its state is only on this
/// node, like the connection, so it aborts if the node fails.
///
/// If the label is already committed, the transaction is a *repeat*. It then only hashes its statements, and its
/// commit compares them with the original.
public final class SessionTransaction {
    /// Each takes about 500 bytes of heap on its replicas, and they all reach compaction at once.
    private static final int MAX_SMALL_SEGMENT_COUNT = 20_000;

    /// @param timeout from the first write
    /// @param isStatementLabel whether the label is that of the only statement, and gets its fingerprint
    public record Settings(
            String databaseName, Label label, String userName, Duration timeout, boolean isStatementLabel) {}

    private final Loader loader;
    private final PushMetrics metrics;
    private final Settings settings;
    private final SessionBuffer buffer;
    private final long deadlineNanos;
    private final SequencedMap<TableId, WriteTarget> targets = new LinkedHashMap<>();
    private final List<CommitWithDeletes.Delete> deletes = new ArrayList<>();
    private @Nullable BeginOutcome beginOutcome;
    private @Nullable SessionPush lastPush;
    private @Nullable String abortReason;
    private Fingerprint fingerprint = Fingerprint.NONE;
    private LoadCounters counters = LoadCounters.ZERO;
    private int smallSegmentCount;
    private long insertCount;

    SessionTransaction(Loader loader, PushMetrics metrics, LoadMemory.Account bufferAccount, Settings settings) {
        this.loader = loader;
        this.metrics = metrics;
        this.settings = settings;
        this.buffer = new SessionBuffer(loader, bufferAccount);
        this.deadlineNanos = getNanoTime() + settings.timeout().toNanos();
    }

    /// Any thread may call this.
    public Settings getSettings() {
        return settings;
    }

    /// Prepares for a statement that writes to `table`, and returns whether the transaction is a repeat. A failure
    /// aborts the transaction.
    ///
    /// @param target ignored if the table is already one; neither may then be an overwrite
    public CompletableFuture<Boolean> joinTable(TableDescriptor table, WriteTarget target) {
        return abortOnFailure(() -> {
                    checkLimits();
                    WriteTarget earlier = targets.putIfAbsent(table.id(), target);
                    checkArgument(
                            earlier == null || (earlier.overwrite() == null && target.overwrite() == null),
                            "tableId=%s has an overwrite and another write",
                            table.id());
                    return switch (beginOutcome) {
                        case null -> beginTransaction(table).thenAccept(outcome -> beginOutcome = outcome);
                        case BeginOutcome.LabelCommitted _ -> CompletableFuture.allOf();
                        case BeginOutcome.Started started -> {
                            LoadTransaction transaction = started.transaction();
                            boolean isCurrent = earlier != null
                                    && transaction
                                                    .getTable(table.id())
                                                    .getSchema()
                                                    .version()
                                            >= table.getSchema().version();
                            CompletableFuture<?> refresh = isCurrent ? CompletableFuture.allOf() : refreshLayouts();
                            yield refresh.thenCompose(_ -> buffer.hasOtherSchema(transaction.getTable(table.id()))
                                    ? flushBuffer()
                                    : CompletableFuture.allOf());
                        }
                    };
                })
                .thenApply(_ -> findTransaction().isEmpty());
    }

    private void checkLimits() {
        if (abortReason != null) {
            throw new CinderException(ErrorCode.TRANSACTION_ABORTED, abortReason);
        }
        if (getNanoTime() - deadlineNanos >= 0) {
            throw new CinderException(
                    ErrorCode.TRANSACTION_ABORTED,
                    "The transaction exceeded transaction_timeout=%d seconds"
                            .formatted(settings.timeout().toSeconds()));
        }
        if (smallSegmentCount > MAX_SMALL_SEGMENT_COUNT) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The small statements of the transaction have written more than %d segments; commit more often"
                            .formatted(MAX_SMALL_SEGMENT_COUNT));
        }
    }

    private CompletableFuture<BeginOutcome> beginTransaction(TableDescriptor firstTable) {
        var request = new TransactionRequest(
                settings.databaseName(),
                firstTable.getName(),
                settings.label(),
                settings.userName(),
                settings.timeout(),
                LoadSource.INSERT);
        return loader.transactions().beginExtensible(request, firstTable, List.copyOf(targets.values()));
    }

    /// Returns nothing for a repeat.
    Optional<LoadTransaction> findTransaction() {
        return beginOutcome instanceof BeginOutcome.Started started
                ? Optional.of(started.transaction())
                : Optional.empty();
    }

    /// Adds new targets, and precedes each write, because replicas may have moved while the session was idle.
    CompletableFuture<?> refreshLayouts() {
        return findTransaction().orElseThrow().addTargets(List.copyOf(targets.values()));
    }

    SessionPush createPush(PushRequest request, InputQueue body, TableDescriptor table) {
        TableDescriptor current = findTransaction()
                .map(transaction -> transaction.getTable(table.id()))
                .orElse(table);
        lastPush = new SessionPush(loader, request, body, this, current);
        return lastPush;
    }

    /// Records an `INSERT`. A failure aborts the transaction.
    ///
    /// @param segments those that the statement has not written
    CompletableFuture<?> addRows(
            TableDescriptor table, List<EncodedSegment> segments, Fingerprint statement, LoadCounters addedCounters) {
        lastPush = null;
        insertCount++;
        addFingerprint(table, statement);
        counters = counters.plus(addedCounters);
        return abortOnFailure(() ->
                !segments.isEmpty() && buffer.addSegments(table, segments) ? flushBuffer() : CompletableFuture.allOf());
    }

    /// Returns the number of calls of [#addRows].
    long getInsertCount() {
        return insertCount;
    }

    /// Records a `DELETE`, which must be the first write to its table.
    public void addDelete(TableDescriptor table, CommitWithDeletes.Delete delete) {
        addFingerprint(table, delete.command().fingerprint());
        deletes.add(delete);
    }

    /// Covers the table's name and not its ID, which a restore changes.
    private void addFingerprint(TableDescriptor table, Fingerprint statement) {
        fingerprint = settings.isStatementLabel()
                ? statement
                : FingerprintHasher.combineWithOperation(
                        FingerprintHasher.combineFingerprints(fingerprint, statement),
                        table.getName().toLowerCase(Locale.ROOT));
    }

    private CompletableFuture<Void> flushBuffer() {
        return refreshLayouts()
                .thenCompose(_ -> buffer.drainSegments(batches -> {
                    batches.forEach(
                            batch -> smallSegmentCount += batch.segments().size());
                    return findTransaction().orElseThrow().writeTables(batches);
                }))
                .thenRun(() -> {});
    }

    /// Ends a statement that has failed, and returns whether the transaction has aborted.
    public boolean failStatement(CinderException cause) {
        if (lastPush != null) {
            lastPush.failPush(cause);
            lastPush = null;
        }
        return abortReason != null;
    }

    /// Returns `Loaded`, `Duplicate` or `Failed`. The result never fails.
    public CompletableFuture<PushOutcome> commit() {
        return abortOnFailure(() -> {
                    checkLimits();
                    return findTransaction().map(this::commitWrites).orElseGet(this::findOriginal);
                })
                .handle((outcome, failure) -> {
                    if (failure != null) {
                        return new PushOutcome.Failed(CinderException.from(failure));
                    }
                    return switch (outcome) {
                        case CommitOutcome.Committed(long commitIndex) -> {
                            metrics.recordCommit(counters);
                            yield new PushOutcome.Loaded(commitIndex);
                        }
                        case CommitOutcome.LabelCommitted(CommittedLoad original) -> {
                            abort("The label was committed by transactionId=" + original.transactionId());
                            yield compareWithOriginal(original);
                        }
                    };
                });
    }

    private CompletableFuture<CommitOutcome> commitWrites(LoadTransaction transaction) {
        return refreshLayouts()
                .thenCompose(_ -> buffer.drainSegments(transaction::prepareTables))
                .thenCompose(_ -> transaction.commit(
                        fingerprint,
                        counters,
                        commit -> deletes.isEmpty() ? commit : new CommitWithDeletes(commit, List.copyOf(deletes))))
                // The commit of another attempt aborts this one.
                .exceptionallyCompose(
                        failure -> CinderException.from(failure).getCode() == ErrorCode.TRANSACTION_ABORTED
                                ? findCompetingCommit(CinderException.from(failure))
                                : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<CommitOutcome> findCompetingCommit(CinderException abortCause) {
        return loader.transactions()
                .getLabelState(requireNonNull(beginOutcome).table().databaseId(), settings.label())
                .thenCompose(
                        state -> state.load() == null ? CompletableFuture.failedFuture(abortCause) : findOriginal());
    }

    /// Only a begin with all tables tells whether the original has the same ones.
    private CompletableFuture<CommitOutcome> findOriginal() {
        return beginTransaction(requireNonNull(beginOutcome).table()).thenApply(outcome -> switch (outcome) {
            case BeginOutcome.LabelCommitted committed -> new CommitOutcome.LabelCommitted(committed.load());
            case BeginOutcome.Started started -> {
                String reason = "The earlier commit of the label expired or was dropped during the transaction";
                started.transaction().abort(reason);
                throw new CinderException(ErrorCode.TRANSACTION_ABORTED, reason);
            }
        });
    }

    private PushOutcome compareWithOriginal(CommittedLoad original) {
        return targets.containsKey(original.tableId()) && original.fingerprint().equals(fingerprint)
                ? new PushOutcome.Duplicate(original)
                : new PushOutcome.Failed(new CinderException(
                        ErrorCode.LABEL_CONFLICT,
                        "Label '%s' was committed with other statements, rows or tables".formatted(settings.label())));
    }

    /// Discards the writes. It never undoes a commit.
    public void abort(String reason) {
        if (abortReason == null) {
            abortReason = reason;
        }
        buffer.discardSegments();
        findTransaction().ifPresent(transaction -> transaction.abort(reason));
    }

    /// Aborts because the session has ended without `COMMIT` or `ROLLBACK`, and returns the number of inserted rows.
    public long abandon(String reason) {
        metrics.recordAbandonedTransaction();
        abort(reason);
        return counters.loadedRowCount();
    }

    private <T> CompletableFuture<T> abortOnFailure(Supplier<CompletableFuture<T>> step) {
        return CompletableFuture.allOf().thenCompose(_ -> step.get()).whenComplete((_, failure) -> {
            if (failure != null) {
                abort(CinderException.from(failure).getMessage());
            }
        });
    }

    private long getNanoTime() {
        return loader.node().environment().scheduler().getNanoTime();
    }
}
