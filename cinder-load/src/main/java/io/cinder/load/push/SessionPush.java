package io.cinder.load.push;

import io.cinder.core.id.Fingerprint;
import io.cinder.load.Loader;
import io.cinder.load.pipeline.InputQueue;
import io.cinder.load.transaction.LoadTransaction;
import io.cinder.load.transaction.TableSegments;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.rpc.Empty;
import io.cinder.storage.segment.EncodedSegment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// One `INSERT` of a [SessionTransaction].
///
/// A statement with a single write passes it to the transaction's buffer once it has succeeded, so its failure leaves
/// no rows. A larger one writes to the replicas as it runs, so its failure aborts the transaction.
final class SessionPush extends Push {
    private final SessionTransaction session;
    private final TableDescriptor table;
    private List<EncodedSegment> heldSegments = List.of();

    /// Null until the statement writes to the replicas.
    private @Nullable CompletableFuture<?> layoutRefresh;

    private boolean hasFailed;

    SessionPush(
            Loader loader, PushRequest request, InputQueue body, SessionTransaction session, TableDescriptor table) {
        super(loader, request, body);
        this.session = session;
        this.table = table;
    }

    @Override
    List<TableDescriptor> listTables(LoadTransaction adopted) {
        return List.of(table);
    }

    @Override
    void beginTransaction() {
        LoadTransaction transaction = session.findTransaction().orElse(null);
        if (transaction == null) {
            hashInput();
        } else if (adoptTransaction(transaction)) {
            parseInput(
                    /* updatesViews= */ true,
                    session.getInsertCount(),
                    (segments, isLast) -> holdOrWrite(transaction, segments, isLast));
        }
    }

    private CompletableFuture<?> holdOrWrite(
            LoadTransaction transaction, List<EncodedSegment> segments, boolean isLast) {
        // A merge that began before the failure still delivers its segments, and the transaction may have continued.
        if (hasFailed) {
            return CompletableFuture.completedFuture(Empty.INSTANCE);
        }
        if (layoutRefresh == null) {
            if (isLast) {
                heldSegments = segments;
                return CompletableFuture.completedFuture(Empty.INSTANCE);
            }
            layoutRefresh = session.refreshLayouts();
        }
        return layoutRefresh.thenCompose(
                _ -> transaction.writeTables(List.of(new TableSegments(table.id(), segments))));
    }

    @Override
    void finishTransaction(Fingerprint fingerprint) {
        // From here on, the transaction has the rows unless it aborts.
        cancelTimeout();
        continueWith(
                session.addRows(table, heldSegments, addOperation(fingerprint), getCounters()),
                _ -> completePush(new PushOutcome.Pending()));
    }

    @Override
    CompletableFuture<?> abortTransaction(LoadTransaction adopted, String reason) {
        hasFailed = true;
        if (layoutRefresh != null) {
            session.abort(reason);
        }
        return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
}
