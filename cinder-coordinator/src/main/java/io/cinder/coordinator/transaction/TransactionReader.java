package io.cinder.coordinator.transaction;

import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.label.LabelTable;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.publish.ResolvePendingParts;
import io.cinder.protocol.transaction.CommittedLoad;
import io.cinder.protocol.transaction.GetLabelState;
import io.cinder.protocol.transaction.GetTransaction;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.transaction.ListTransactions;
import io.cinder.protocol.transaction.ScanTransactions;
import io.cinder.protocol.transaction.TransactionRecord;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/// Answers the reads about labels, transactions and pending data.
public final class TransactionReader {
    private static final Comparator<TransactionRecord> LABEL_ORDER = Comparator.comparing(
                    (TransactionRecord record) -> String.valueOf(record.label()))
            .thenComparing(TransactionRecord::id);

    private final TabletDirectory tablets;
    private final LabelTable labels;
    private final OpenTransactions transactions;
    private final TransactionHistory history;

    public TransactionReader(
            TabletDirectory tablets, LabelTable labels, OpenTransactions transactions, TransactionHistory history) {
        this.tablets = tablets;
        this.labels = labels;
        this.transactions = transactions;
        this.history = history;
    }

    public void registerHandlers(HandlerRegistry handlers) {
        handlers.addRead(GetLabelState.class, this::getLabelState);
        handlers.addRead(GetTransaction.class, this::getTransaction);
        handlers.addRead(ListTransactions.class, this::listTransactions);
        handlers.addRead(ScanTransactions.class, this::scanTransactions);
        handlers.addRead(ResolvePendingParts.class, this::resolvePendingParts);
    }

    private GetLabelState.Response getLabelState(GetLabelState request) {
        Optional<CommittedLoad> load = labels.findLoad(request.databaseId(), request.label(), request.tableId());
        if (load.isPresent()
                && (load.get().tableId().equals(request.tableId())
                        || transactions
                                .findLabelReservation(request.databaseId(), request.label())
                                .isEmpty())) {
            return new GetLabelState.Response(
                    LabelState.VISIBLE,
                    load.get(),
                    labels.getInputBytes(request.databaseId(), request.label(), load.get()));
        }
        List<OpenTransaction> attempts = transactions.copyAttempts(request.databaseId(), request.label());
        if (!attempts.isEmpty()) {
            return new GetLabelState.Response(attempts.getFirst().toOpenRecord().getState(), null);
        }
        boolean aborted = history.findLastAttempt(request.databaseId(), request.label())
                .filter(attempt -> attempt.status() instanceof TransactionRecord.Aborted)
                .isPresent();
        return new GetLabelState.Response(aborted ? LabelState.ABORTED : LabelState.UNKNOWN, null);
    }

    private GetTransaction.Response getTransaction(GetTransaction request) {
        return new GetTransaction.Response(transactions
                .findTransaction(request.transactionId())
                .map(OpenTransaction::toOpenRecord)
                .or(() -> history.findRecord(request.transactionId()))
                .orElse(null));
    }

    private ListTransactions.Response listTransactions(ListTransactions request) {
        if (request.limit() < 1 || request.limit() > ListTransactions.MAX_LIMIT) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "limit must be from 1 to %d, but is %d".formatted(ListTransactions.MAX_LIMIT, request.limit()));
        }
        Stream<TransactionRecord> running = transactions.getTransactions().stream()
                .filter(open -> matchesRequest(open, request))
                .map(OpenTransaction::toOpenRecord);
        Stream<TransactionRecord> closed =
                history.streamByLabelPrefix(request.databaseId(), request.labelPrefix(), request.limit());
        return new ListTransactions.Response(
                Stream.concat(running, closed)
                        .sorted(LABEL_ORDER)
                        .limit(request.limit())
                        .toList(),
                history.findNextDatabase(request.databaseId()).orElse(null));
    }

    private ScanTransactions.Response scanTransactions(ScanTransactions request) {
        List<TransactionRecord> closed = history.readRecordsBefore(request.beforeId(), ListTransactions.MAX_LIMIT);
        long firstId = closed.isEmpty() ? 0 : closed.getFirst().id().value();
        Stream<TransactionRecord> running = transactions.getTransactions().stream()
                .map(OpenTransaction::toOpenRecord)
                .filter(record -> record.id().value() > firstId && record.id().value() < request.beforeId());
        return new ScanTransactions.Response(Stream.concat(running, closed.stream())
                .sorted(Comparator.comparing(TransactionRecord::id).reversed())
                .toList());
    }

    private static boolean matchesRequest(OpenTransaction transaction, ListTransactions request) {
        Label label = transaction.request().label();
        return label != null
                && transaction.databaseId().equals(request.databaseId())
                && label.text().startsWith(request.labelPrefix());
    }

    private ResolvePendingParts.Response resolvePendingParts(ResolvePendingParts request) {
        return new ResolvePendingParts.Response(request.parts().stream()
                .filter(part -> transactions.isClosed(part.transactionId()))
                .map(part -> new ResolvePendingParts.ClosedPart(
                        part,
                        tablets.findTablet(part.tabletId())
                                .filter(_ -> !isRecordedAsAborted(part.transactionId()))
                                .map(TabletState::getVersion)
                                .orElse(0L)))
                .toList());
    }

    /// A transaction whose record has expired may have committed.
    private boolean isRecordedAsAborted(TransactionId transactionId) {
        return history.findRecord(transactionId)
                .filter(record -> record.status() instanceof TransactionRecord.Aborted)
                .isPresent();
    }
}
