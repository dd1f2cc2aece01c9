package io.cinder.protocol.transaction;

import com.google.common.collect.Lists;
import io.cinder.core.codec.TypeId;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.membership.NodeIncarnation;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Checks a transaction and gives each touched tablet its next version, in one step.
///
/// The first [TableWrite] is stored in `tableId`, `schemaVersion` and `tablets`, so a commit to one table has the
/// encoding of feature level 3. Code that applies a commit reads [#listWrites].
///
/// @param otherWrites one for each of the other targets; they need `Feature.TABLE_WRITES`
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
        @Nullable Markers markers,
        List<TableWrite> otherWrites,
        @Nullable ViewDeltas viewDeltas)
        implements PushCommand<CommitTransaction.Response> {
    /// Creates the commit of a load into one table.
    public CommitTransaction(
            TransactionId transactionId,
            TableId tableId,
            @Nullable Label label,
            int schemaVersion,
            Fingerprint fingerprint,
            LoadCounters counters,
            List<TabletManifest> tablets,
            List<Acknowledgement> acknowledgements) {
        this(
                transactionId,
                tableId,
                label,
                schemaVersion,
                fingerprint,
                counters,
                tablets,
                acknowledgements,
                null,
                List.of(),
                null);
    }

    /// @param writes starts with that of the begin's first target
    public static CommitTransaction of(
            TransactionId transactionId,
            @Nullable Label label,
            Fingerprint fingerprint,
            LoadCounters counters,
            List<TableWrite> writes,
            List<Acknowledgement> acknowledgements,
            @Nullable Markers markers) {
        TableWrite first = writes.getFirst();
        return new CommitTransaction(
                transactionId,
                first.tableId(),
                label,
                first.schemaVersion(),
                fingerprint,
                counters,
                first.tablets(),
                acknowledgements,
                markers,
                List.copyOf(writes.subList(1, writes.size())),
                null);
    }

    public CommitTransaction withViewDeltas(@Nullable ViewDeltas deltas) {
        return new CommitTransaction(
                transactionId,
                tableId,
                label,
                schemaVersion,
                fingerprint,
                counters,
                tablets,
                acknowledgements,
                markers,
                otherWrites,
                deltas);
    }

    @Override
    public int countTablets() {
        return listManifests().size();
    }

    public List<TableWrite> listWrites() {
        return otherWrites.isEmpty()
                ? List.of(new TableWrite(tableId, schemaVersion, tablets))
                : Lists.asList(new TableWrite(tableId, schemaVersion, tablets), otherWrites.toArray(TableWrite[]::new));
    }

    /// Returns the manifests of all writes, in their order.
    public List<TabletManifest> listManifests() {
        return otherWrites.isEmpty()
                ? tablets
                : listWrites().stream()
                        .flatMap(write -> write.tablets().stream())
                        .toList();
    }

    public CommitTransaction withAcknowledgements(List<Acknowledgement> newAcknowledgements) {
        return of(transactionId, label, fingerprint, counters, listWrites(), newAcknowledgements, markers);
    }

    /// See [TabletManifest#restoredVersion].
    public CommitTransaction withMergedVersions(long baseVersion, long version) {
        List<TabletManifest> restored = tablets.stream()
                .map(part ->
                        new TabletManifest(part.tabletId(), part.segmentCount(), part.rowCount(), version, baseVersion))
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
                markers,
                otherWrites,
                null);
    }

    /// @param tabletIndexes the elements of [#listManifests] that `node` holds whole and fsynced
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
