package io.cinder.protocol.standby;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.backup.BackupLabel;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.coordinator.CommittedPosition;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.CommitTransaction;
import java.util.List;
import java.util.Map;

/// The commands with which a node runs a round. Each fails with `TRANSACTION_ABORTED` once that has ended.
public final class RoundCommands {
    private RoundCommands() {}

    /// Creates the hidden table, the staged partitions and the stripes that some changed partitions need.
    @TypeId(2080)
    public record PrepareTable(RoundId round, CommittedPosition position, ReadChanges.TableChange change)
            implements Command<PreparedTable> {}

    /// @param partitions in the order of the change's
    public record PreparedTable(TableDescriptor table, List<PreparedPartition> partitions) {}

    /// The arrays and the tablets of `partition` are in the order of the change's `indexes`.
    ///
    /// @param localVersions those of the standby's tablets
    /// @param sourceVersions those of the source's tablets whose rows the standby has
    public record PreparedPartition(PartitionDescriptor partition, long[] localVersions, long[] sourceVersions) {}

    /// The prepared transactions that hold all rows of a change.
    public record PartitionCopy(
            TableId sourceTableId, ReadChanges.PartitionChange change, List<CommitTransaction> commits) {}

    /// Commits rows to a hidden table, which keeps them if the round fails.
    @TypeId(2081)
    public record CommitHiddenRows(RoundId round, List<PartitionCopy> copies) implements Command<Empty> {}

    /// Ends a round that has only filled hidden tables.
    @TypeId(2089)
    public record RecordProgress(RoundId round, Map<TableId, ReadChanges.CopyProgress> progressByTable)
            implements Command<Empty> {}

    /// Stores labels, which count only if the round commits.
    ///
    /// @param pageIndex consecutive from 0 in each round
    @TypeId(2082)
    public record StageLabels(RoundId round, int pageIndex, List<BackupLabel> labels) implements Command<Empty> {}

    /// Makes the database show the snapshot of `changes`.
    ///
    /// @param copies those of the visible tables
    @TypeId(2083)
    public record CommitRound(RoundId round, ReadChanges.Changes changes, List<PartitionCopy> copies)
            implements Command<Empty> {}
}
