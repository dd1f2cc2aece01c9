package io.cinder.load.push;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.runtime.Futures;
import io.cinder.load.Loader;
import io.cinder.load.pipeline.FingerprintHasher;
import io.cinder.load.pipeline.InputQueue;
import io.cinder.load.transaction.LoadTransaction;
import io.cinder.load.transaction.TwoPhaseTransactions;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.transaction.WriteTarget;
import io.cinder.protocol.twophase.Addressing;
import io.cinder.protocol.twophase.BeginTwoPhase;
import io.cinder.protocol.twophase.TransactionStatus;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/// A push that leaves the commit to its client.
///
/// Unlike a [OnePhasePush], it neither races nor waits for another holder of its label: the client needs that
/// holder's ID at once, to abort it.
final class TwoPhasePush extends Push {
    private final TwoPhaseTransactions transactions;
    private final @Nullable TransactionStatus target;
    private final List<WriteTarget> tables;
    private final Addressing addressing;
    private final BooleanSupplier isAbandoned;
    private TwoPhaseTransactions.@Nullable Write write;

    /// @param target the open transaction to add the rows to; null to begin one and prepare it
    /// @param tables the table and the child tables of a load into a multi-table transaction; otherwise empty
    TwoPhasePush(
            Loader loader,
            PushRequest request,
            InputQueue body,
            @Nullable TransactionStatus target,
            List<WriteTarget> tables,
            Addressing addressing,
            BooleanSupplier isAbandoned) {
        super(loader, request, body);
        this.transactions = loader.transactions().getTwoPhaseTransactions();
        this.target = target;
        this.tables = tables;
        this.addressing = addressing;
        this.isAbandoned = isAbandoned;
    }

    /// Makes the push responsible for a write that has started before it, and whose status is its target.
    TwoPhasePush adoptWrite(TwoPhaseTransactions.Write startedWrite) {
        adoptTransaction(startedWrite.transaction());
        write = startedWrite;
        return this;
    }

    @Override
    List<TableDescriptor> listTables(LoadTransaction adopted) {
        if (tables.isEmpty()) {
            return target == null ? adopted.listTables() : List.of(adopted.getTable());
        }
        return tables.stream().map(table -> adopted.getTable(table.tableId())).toList();
    }

    @Override
    void beginTransaction() {
        if (write != null) {
            parseRows(write);
        } else if (target == null) {
            openTransaction();
        } else {
            joinTransaction(target);
        }
    }

    /// Waits for the abort, so that an immediate retry finds the label free.
    @Override
    CompletableFuture<?> abortTransaction(LoadTransaction adopted, String reason) {
        return transactions.abortWrite(requireNonNull(write), reason);
    }

    private void openTransaction() {
        Futures.addCallback(
                transactions.beginWithWrite(request.toTransactionRequest()),
                scheduler,
                this::handleBegin,
                this::failPush);
    }

    private void handleBegin(BeginTwoPhase.Response response) {
        TransactionStatus status = response.status();
        if (response.outcome() == BeginTwoPhase.Outcome.OPENED) {
            loadInto(transactions.openWrite(status));
        } else {
            stopPush(
                    new PushOutcome.LabelInUse(status.id(), status.state()),
                    new CinderException(ErrorCode.LABEL_IN_USE, "The label belongs to transactionId=" + status.id()));
        }
    }

    private void joinTransaction(TransactionStatus status) {
        var sequence = new LoadSequence(status, request.options().sequenceNumber());
        if (sequence.isRetry()) {
            pipeline.skipParsing();
        } else {
            sequence.findGapError()
                    .ifPresentOrElse(
                            this::failPush, () -> loadInto(transactions.startWrite(status, addressing, tables)));
        }
    }

    private void loadInto(CompletableFuture<TwoPhaseTransactions.Write> startingWrite) {
        Futures.addCallback(
                startingWrite,
                scheduler,
                startedWrite -> {
                    if (adoptTransaction(startedWrite.transaction())) {
                        write = startedWrite;
                        parseRows(startedWrite);
                    }
                },
                this::failPush);
    }

    private void parseRows(TwoPhaseTransactions.Write startedWrite) {
        int writeIndex = startedWrite.getEarlierState().writeCount();
        // The deltas of a later write would not cover the earlier ones.
        parseInput(/* updatesViews= */ writeIndex == 0, writeIndex, this::writeSegments);
    }

    @Override
    void finishTransaction(Fingerprint payload) {
        cancelTimeout();
        // Equal payloads for different tables are different loads.
        Fingerprint fingerprint = tables.isEmpty()
                ? payload
                : FingerprintHasher.combineWithOperation(
                        payload, request.tableName().toLowerCase(Locale.ROOT));
        if (target != null && completeIfRepeated(target, fingerprint)) {
            return;
        }
        CompletableFuture<TransactionStatus> status = transactions.finishWrite(
                requireNonNull(write),
                fingerprint,
                getCounters(),
                request.options().preparedTimeout());
        if (target == null) {
            status = status.thenCompose(idle -> transactions.prepareTransaction(
                    idle, request.options().preparedTimeout(), addressing, this::checkClientConnected));
        }
        Futures.addCallback(
                status,
                scheduler,
                this::reportStatus,
                failure -> failPush(
                        isRefusal(failure)
                                ? failure
                                : new CinderException(
                                        ErrorCode.OUTCOME_UNKNOWN,
                                        "The transaction with label '%s' may or may not hold the rows, so abort it: %s"
                                                .formatted(request.label(), failure.getMessage()),
                                        failure)));
    }

    /// Once it is prepared, the transaction stays: its client may have learned that from the state of its label.
    private void checkClientConnected() {
        if (isAbandoned.getAsBoolean()) {
            throw new CinderException(ErrorCode.TRANSACTION_ABORTED, "The client disconnected before the prepare");
        }
    }

    private static boolean isRefusal(CinderException failure) {
        return failure.getCode() == ErrorCode.TRANSACTION_ABORTED || failure.getCode() == ErrorCode.OVERLOADED;
    }

    /// Returns false if the load is a new one, whose rows must be added to the transaction.
    private boolean completeIfRepeated(TransactionStatus status, Fingerprint fingerprint) {
        var sequence = new LoadSequence(status, request.options().sequenceNumber());
        Optional<CinderException> error =
                sequence.findPayloadError(fingerprint, getCounters().loadedRowCount());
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
}
