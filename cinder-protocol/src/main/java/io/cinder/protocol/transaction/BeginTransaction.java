package io.cinder.protocol.transaction;

import com.google.common.collect.Lists;
import io.cinder.core.codec.TypeId;
import io.cinder.core.id.Label;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.NodeIncarnation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Opens one attempt at a load.
///
/// @param requestNumber unique within `loader`; a repeat returns the same transaction while it is open
/// @param label null for a load that stores no label
/// @param catalogVersion of the catalog in which the loader found the table's name, or 0. If the table has been renamed
///     since, the request fails with `TABLE_NOT_FOUND`.
/// @param otherTargets further tables of the same database; they need `Feature.TABLE_WRITES`, like `isExtensible`
/// @param isExtensible whether [AddTargets] may follow, or a two-phase write with other targets
@TypeId(150)
public record BeginTransaction(
        NodeIncarnation loader,
        long requestNumber,
        TableId tableId,
        @Nullable Label label,
        String userName,
        Duration timeout,
        LoadSource source,
        long catalogVersion,
        @Nullable Overwrite overwrite,
        List<WriteTarget> otherTargets,
        boolean isExtensible)
        implements Command<BeginTransaction.Response> {
    /// Each table adds about 100 bytes to the label's record, which every lookup of that label decodes.
    public static final int MAX_TARGET_COUNT = 256;

    /// The `tableId` of an extensible two-phase transaction until its first write names a table. No table has
    /// this ID.
    public static final TableId NO_TABLE_ID = new TableId(0);

    /// Creates the begin of a load into one table.
    public BeginTransaction(
            NodeIncarnation loader,
            long requestNumber,
            TableId tableId,
            @Nullable Label label,
            String userName,
            Duration timeout,
            LoadSource source,
            long catalogVersion,
            @Nullable Overwrite overwrite) {
        this(
                loader,
                requestNumber,
                tableId,
                label,
                userName,
                timeout,
                source,
                catalogVersion,
                overwrite,
                List.of(),
                false);
    }

    /// Creates the begin of a load that adds rows to a table of any name.
    public BeginTransaction(
            NodeIncarnation loader,
            long requestNumber,
            TableId tableId,
            @Nullable Label label,
            String userName,
            Duration timeout,
            LoadSource source) {
        this(loader, requestNumber, tableId, label, userName, timeout, source, 0, null);
    }

    /// Returns all tables, starting with that of `tableId`.
    public List<WriteTarget> listTargets() {
        var first = new WriteTarget(tableId, catalogVersion, overwrite);
        return otherTargets.isEmpty() ? List.of(first) : Lists.asList(first, otherTargets.toArray(WriteTarget[]::new));
    }

    public Optional<WriteTarget> findTarget(TableId targetId) {
        return listTargets().stream()
                .filter(target -> target.tableId().equals(targetId))
                .findFirst();
    }

    /// Appends `added` to the targets. The first replaces [#NO_TABLE_ID].
    public BeginTransaction addTargets(List<WriteTarget> added) {
        List<WriteTarget> earlier = tableId.equals(NO_TABLE_ID) && !added.isEmpty() ? List.of() : listTargets();
        return withTargets(Stream.concat(earlier.stream(), added.stream()).toList(), isExtensible);
    }

    public BeginTransaction toExtensible() {
        return withTargets(listTargets(), /* isNowExtensible= */ true);
    }

    private BeginTransaction withTargets(List<WriteTarget> targets, boolean isNowExtensible) {
        WriteTarget first = targets.getFirst();
        return new BeginTransaction(
                loader,
                requestNumber,
                first.tableId(),
                label,
                userName,
                timeout,
                source,
                first.catalogVersion(),
                first.overwrite(),
                List.copyOf(targets.subList(1, targets.size())),
                isNowExtensible);
    }

    public sealed interface Response {}

    /// @param layoutVersion the loader refreshes its cached table if that is older
    /// @param otherAttempts the other open transactions with this label, oldest first
    /// @param otherLayoutVersions those of the request's `otherTargets`
    @TypeId(1)
    public record Started(
            TransactionId transactionId,
            long layoutVersion,
            List<Attempt> otherAttempts,
            List<Long> otherLayoutVersions)
            implements Response {
        /// @param layoutVersions in the order of [#listTargets]
        public Started(TransactionId transactionId, List<Long> layoutVersions, List<Attempt> otherAttempts) {
            this(
                    transactionId,
                    layoutVersions.getFirst(),
                    otherAttempts,
                    layoutVersions.subList(1, layoutVersions.size()));
        }

        public List<Long> listLayoutVersions() {
            return Lists.asList(layoutVersion, otherLayoutVersions.toArray(Long[]::new));
        }
    }

    /// No transaction was opened.
    @TypeId(2)
    public record LabelCommitted(CommittedLoad load) implements Response {}

    public record Attempt(TransactionId transactionId, NodeId loaderNodeId) {}
}
