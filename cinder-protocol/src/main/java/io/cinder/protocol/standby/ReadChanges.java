package io.cinder.protocol.standby;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.ViewDefinition;
import io.cinder.protocol.coordinator.CommittedPosition;
import io.cinder.protocol.coordinator.LinearizableRead;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.metadata.Stripes;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.routine.RoutineLoadBackup;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Reads how a source database differs from the snapshot that its standby has.
///
/// @param since null if the standby has none
/// @param knownTables the tables that the standby has
/// @param pageTabletCount about how many changed tablets the response may have. Visible tables beyond that are copied
///     again, and hidden ones continue in further rounds.
@TypeId(2070)
public record ReadChanges(
        String databaseName, @Nullable SourcePosition since, List<KnownTable> knownTables, int pageTabletCount)
        implements LinearizableRead<ReadChanges.Changes> {

    /// @param copyPosition null for a visible table; for a hidden one, the last snapshot from which it got rows
    public record KnownTable(
            TableId id, @Nullable CommittedPosition copyPosition, int bucketCount, CopyProgress progress) {}

    /// How far a hidden table has come. Each *pass* over its partitions copies what has changed since the previous one.
    ///
    /// @param completeIndex the table has all versions through this log index of the source
    /// @param passIndex that of the running pass's first page, or 0 if none is running
    /// @param nextKey the partition at which the running pass continues
    /// @param passCount of the finished passes
    public record CopyProgress(long completeIndex, long passIndex, long nextKey, int passCount) {
        public static final CopyProgress NONE = new CopyProgress(0, 0, Long.MIN_VALUE, 0);
    }

    /// @param tables all that the database has
    /// @param views null if the catalog has not changed, like `omittedViewNames`
    /// @param jobs those of all tables with offsets
    /// @param progressByTable empty if the round can commit. Otherwise it only fills the hidden `changedTables`,
    ///     which then have this progress.
    public record Changes(
            SourcePosition source,
            List<TableSummary> tables,
            List<TableChange> changedTables,
            @Nullable List<ViewDefinition> views,
            @Nullable List<String> omittedViewNames,
            List<TableJobs> jobs,
            Map<TableId, CopyProgress> progressByTable) {

        /// Returns what the commit of a round needs.
        public Changes withoutPartitions() {
            return new Changes(
                    source,
                    tables,
                    changedTables.stream()
                            .map(table -> table.withPartitions(List.of()))
                            .toList(),
                    views,
                    omittedViewNames,
                    jobs,
                    progressByTable);
        }
    }

    /// @param needsLabelScan whether the label log lacks labels of the table that the standby lacks too
    public record TableSummary(TableId id, long removalCount, boolean needsLabelScan) {}

    public enum CopyMode {
        /// Changes the visible table.
        INCREMENTAL,
        /// Fills a new hidden table.
        NEW_COPY,
        /// Continues to fill the hidden table.
        RESUMED_COPY
    }

    /// @param partitionKeys those of all partitions; null if the table has lost none
    /// @param isPurged whether the source has erased rows that the standby still stores
    public record TableChange(
            TableId id,
            TableDefinition definition,
            CopyMode mode,
            List<PartitionChange> partitions,
            @Nullable List<Long> partitionKeys,
            List<Removal> removals,
            boolean isPurged) {

        /// Returns what copying `selected` needs.
        public TableChange selectPartitions(List<PartitionChange> selected) {
            return new TableChange(id, definition, mode, List.copyOf(selected), null, List.of(), false);
        }

        public TableChange withPartitions(List<PartitionChange> newPartitions) {
            return new TableChange(id, definition, mode, newPartitions, partitionKeys, removals, isPurged);
        }
    }

    /// @param id with `firstTabletId`, identifies the partition in the source
    /// @param indexes of the load tablets that have changed
    /// @param versions of those tablets
    public record PartitionChange(
            PartitionId id, TabletId firstTabletId, long key, Stripes stripes, int[] indexes, long[] versions) {}

    /// @param removal has no excluded tablets
    /// @param excludedKeys the partitions that keep their rows
    public record Removal(RowRemoval removal, List<Long> excludedKeys) {}

    public record TableJobs(TableId tableId, RoutineLoadBackup routineLoads) {}
}
