package io.cinder.protocol.backup;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.KeyBucket;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.coordinator.CommittedPosition;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.metadata.TableDescriptor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A task of a backup or restore. Each can be repeated, and ends with `FilesCopied`.
public sealed interface BackupTask {
    /// Writes the rows of a tablet that the repository lacks, from its remote ranges and a local replica.
    ///
    /// @param remoteRanges the current ones, which may be later than the snapshot
    /// @param purgeIndex likewise, the log index of the table's last purge
    @TypeId(1)
    record BackUpTablet(
            CommittedPosition snapshot,
            TableSchema schema,
            TabletId tabletId,
            long version,
            List<RowRemoval> removals,
            long rewrittenVersion,
            @Nullable KeyBucket keyBucket,
            List<RemoteRange> remoteRanges,
            long purgeIndex)
            implements BackupTask {}

    @TypeId(2)
    record BackUpLabels(long jobId) implements BackupTask {}

    /// Makes the snapshot exist, after all other tasks.
    @TypeId(3)
    record WriteManifest(String snapshotName, SnapshotManifest manifest) implements BackupTask {}

    /// Loads a tablet of a staged table, in a transaction of its own.
    ///
    /// @param partition has the tablet at the index of `source`, and may lack the others
    /// @param isCommitted an earlier attempt has committed, and only its result was lost
    /// @param sourceEntry if not null, it has the version and the path of `source`
    @TypeId(4)
    record RestoreTablet(
            BackupJobSpec spec,
            TableDescriptor table,
            PartitionDescriptor partition,
            SnapshotManifest.Tablet source,
            boolean isCommitted,
            @Nullable PageEntry sourceEntry)
            implements BackupTask {}

    /// The tablet with an index in a [SnapshotManifest.Page].
    record PageEntry(String path, int tabletIndex) {}

    /// Writes a [SnapshotManifest.Page], after the tasks of its tablets.
    @TypeId(6)
    record WritePage(List<SnapshotManifest.Tablet> tablets) implements BackupTask {}

    @TypeId(5)
    record RestoreLabelFile(long jobId, String path) implements BackupTask {}
}
