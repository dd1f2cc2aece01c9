package io.cinder.protocol.twophase;

import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.Label;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.transaction.TabletManifest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A transaction as its client sees it.
///
/// @param abortReason not null if `state` is `ABORTED`
/// @param progress not null if this is an open two-phase transaction
/// @param label null if the transaction has none, or if the leader supports only feature level 1
/// @param onePhase whether the transaction is known not to be a two-phase one
/// @param origin null if the record has expired, or the leader has an earlier release
public record TransactionStatus(
        TransactionId id,
        DatabaseId databaseId,
        TableId tableId,
        LabelState state,
        @Nullable String abortReason,
        @Nullable Progress progress,
        @Nullable Label label,
        boolean onePhase,
        @Nullable Origin origin) {
    /// Who began the transaction, and on which name.
    ///
    /// @param tableName null if it is not recorded
    /// @param tableRenamed whether the table has ever had another name
    /// @param beginIndex the log index of the begin, from feature level 3; otherwise 0
    /// @param otherTableIds the targets after the first
    public record Origin(
            String userName,
            @Nullable String tableName,
            boolean tableRenamed,
            long beginIndex,
            List<TableId> otherTableIds) {
        /// Returns whether the table had `name` at the begin, or if that is not recorded, may have had it.
        public boolean mayHaveBegunOn(String name) {
            return tableName == null ? tableRenamed : tableName.equalsIgnoreCase(name);
        }
    }
    /// @param layoutVersion the node refreshes its cached table if that is older
    /// @param labelReused whether the history has an earlier transaction with the same label
    /// @param otherLayoutVersions those of the commit's `otherWrites`
    public record Progress(
            TwoPhaseState state,
            long layoutVersion,
            List<Part> parts,
            boolean labelReused,
            List<Long> otherLayoutVersions) {
        public List<Long> listLayoutVersions() {
            return Lists.asList(layoutVersion, otherLayoutVersions.toArray(Long[]::new));
        }
    }

    /// @param sourceNodeIds the nodes that may hold the segments, outgoing replicas included
    public record Part(TabletManifest manifest, TabletDescriptor tablet, List<NodeId> sourceNodeIds) {}

    /// Returns false until the first write of a transaction that began without a table.
    public boolean hasTable() {
        return !tableId.equals(BeginTransaction.NO_TABLE_ID);
    }

    /// Returns the targets after the first, as far as they are recorded.
    public List<TableId> listOtherTableIds() {
        return origin == null ? List.of() : origin.otherTableIds();
    }

    public boolean isClosed() {
        return state == LabelState.VISIBLE || state == LabelState.ABORTED;
    }

    public TransactionStatus toVisible() {
        return new TransactionStatus(id, databaseId, tableId, LabelState.VISIBLE, null, null, label, onePhase, origin);
    }

    public TransactionStatus withAbortReason(String reason) {
        return new TransactionStatus(id, databaseId, tableId, state, reason, progress, label, onePhase, origin);
    }

    public TransactionStatus withOrigin(Origin newOrigin) {
        return new TransactionStatus(id, databaseId, tableId, state, abortReason, progress, label, onePhase, newOrigin);
    }

    public boolean holdsReusedLabel() {
        return progress != null && progress.labelReused();
    }

    /// Returns the error for an `operation` that the transaction's state does not allow.
    public CinderException createRefusal(String operation) {
        String prefix = "Cannot %s transactionId=%s: ".formatted(operation, id);
        String cause = switch (state) {
            case ABORTED -> "it was aborted";
            case VISIBLE -> "it has committed";
            case PREPARED -> "it is prepared";
            case PREPARE, UNKNOWN ->
                progress == null ? "it is not a two-phase transaction" : "another request is loading rows into it";
        };
        return state == LabelState.ABORTED
                ? CinderException.withConfidentialDetail(ErrorCode.TRANSACTION_ABORTED, prefix + cause, abortReason)
                : new CinderException(ErrorCode.INVALID_TRANSACTION_STATE, prefix + cause);
    }
}
