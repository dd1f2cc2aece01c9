package io.cinder.protocol.transaction;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.NodeIncarnation;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Checks a transaction and gives each touched tablet its next version, in one step.
///
/// @param schemaVersion the schema with which the segments were encoded
@TypeId(152)
public record CommitTransaction(
        TransactionId transactionId,
        TableId tableId,
        @Nullable Label label,
        int schemaVersion,
        Fingerprint fingerprint,
        LoadCounters counters,
        List<TabletManifest> tablets,
        List<Acknowledgement> acknowledgements,
        @Nullable Markers markers)
        implements Command<CommitTransaction.Response> {
    public CommitTransaction(
            TransactionId transactionId,
            TableId tableId,
            @Nullable Label label,
            int schemaVersion,
            Fingerprint fingerprint,
            LoadCounters counters,
            List<TabletManifest> tablets,
            List<Acknowledgement> acknowledgements) {
        this(transactionId, tableId, label, schemaVersion, fingerprint, counters, tablets, acknowledgements, null);
    }

    public CommitTransaction withAcknowledgements(List<Acknowledgement> newAcknowledgements) {
        return new CommitTransaction(
                transactionId,
                tableId,
                label,
                schemaVersion,
                fingerprint,
                counters,
                tablets,
                newAcknowledgements,
                markers);
    }

    /// See [TabletManifest#restoredVersion].
    public CommitTransaction withRestoredVersion(long version) {
        List<TabletManifest> restored = tablets.stream()
                .map(part -> new TabletManifest(part.tabletId(), part.segmentCount(), part.rowCount(), version))
                .toList();
        return new CommitTransaction(
                transactionId,
                tableId,
                label,
                schemaVersion,
                fingerprint,
                counters,
                restored,
                acknowledgements,
                markers);
    }

    /// @param tabletIndexes the elements of `tablets` that `node` holds whole and fsynced
    public record Acknowledgement(NodeIncarnation node, BitSet tabletIndexes) {}

    public sealed interface Response {}

    /// This transaction is committed, by this request or by an earlier copy of it.
    @TypeId(1)
    public record Committed(long commitIndex) implements Response {}

    /// Another attempt committed the label or a marker, and this one is closed.
    @TypeId(2)
    public record LabelCommitted(CommittedLoad load) implements Response {}

    /// A tablet lacks a majority of current replicas in their current incarnations. The transaction stays open.
    @TypeId(3)
    public record StaleAcknowledgements() implements Response {}

    /// The transaction is closed and did not commit.
    @TypeId(4)
    public record Aborted(String reason) implements Response {}
}
