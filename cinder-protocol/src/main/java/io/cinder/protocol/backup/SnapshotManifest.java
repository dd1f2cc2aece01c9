package io.cinder.protocol.backup;

import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.coordinator.CommittedPosition;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.routine.RoutineLoadBackup;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// The root of a snapshot in a repository: some tables of one database at one log index.
///
/// @param position identifies that index and its cluster
/// @param labelDatabaseIds the IDs with which the labels were hashed
/// @param labelPaths the files with the labels of all tables
/// @param featureLevel that of the cluster, which a restore needs too; 0 before `Feature.BACKUP_LEVELS`
public record SnapshotManifest(
        CommittedPosition position,
        long epochMillis,
        String databaseName,
        List<Table> tables,
        List<DatabaseId> labelDatabaseIds,
        List<String> labelPaths,
        int featureLevel) {
    public SnapshotManifest(
            CommittedPosition position,
            long epochMillis,
            String databaseName,
            List<Table> tables,
            List<DatabaseId> labelDatabaseIds,
            List<String> labelPaths) {
        this(position, epochMillis, databaseName, tables, labelDatabaseIds, labelPaths, 0);
    }

    /// @param backupName the table's name in the backup, in a restore from feature level 3; otherwise null
    /// @param frozenTime the time at which a restored table without loads stopped aging, from feature level 3
    public record Table(
            TableId id,
            TableDefinition definition,
            List<Partition> partitions,
            RoutineLoadBackup routineLoads,
            @Nullable String backupName,
            @Nullable Instant frozenTime) {
        public Table(
                TableId id, TableDefinition definition, List<Partition> partitions, RoutineLoadBackup routineLoads) {
            this(id, definition, partitions, routineLoads, null, null);
        }

        public Table withDefinition(String name, int replicaCount) {
            Map<String, String> properties = definition
                    .renameTable(name, FeatureLevel.LEVEL_3, /* logIndex= */ 0)
                    .properties();
            return new Table(
                    id,
                    new TableDefinition(name, definition.schema(), replicaCount, properties),
                    partitions,
                    routineLoads,
                    definition.name(),
                    frozenTime);
        }

        public Table withPartitions(List<Partition> newPartitions) {
            return new Table(id, definition, newPartitions, routineLoads, backupName, frozenTime);
        }
    }

    /// From `Feature.PAGED_BACKUPS`, `tablets` is empty, so that no log entry or message has a record for every tablet.
    ///
    /// @param tablets only those with a version
    /// @param plan replaces them in a running backup
    /// @param page replaces them in a repository and in a restore, unless there are none
    public record Partition(
            long key,
            int tabletCount,
            List<Tablet> tablets,
            int bucketCount,
            @Nullable TabletPlan plan,
            @Nullable Page page) {
        public Partition withTablets(List<Tablet> newTablets, @Nullable Page newPage) {
            return new Partition(key, tabletCount, newTablets, bucketCount, null, newPage);
        }
    }

    /// A file with the tablets of one partition.
    ///
    /// @param indexes of those tablets
    public record Page(String path, BitSet indexes) {}

    /// @param indexPath the file that lists the tablet's data files; null if it has no rows, or is not copied yet
    /// @param rewrittenVersion the rows through this version are in other tablets of the snapshot
    public record Tablet(
            TabletId id, int index, long version, @Nullable String indexPath, long rewrittenVersion) {
        public Tablet withIndexPath(@Nullable String path) {
            return new Tablet(id, index, version, path, rewrittenVersion);
        }

        public Tablet withIndex(int newIndex) {
            return new Tablet(id, newIndex, version, indexPath, rewrittenVersion);
        }
    }

    /// Completes the plan of a backup with the files that it has written.
    public SnapshotManifest withPaths(List<Table> newTables, List<String> newLabelPaths) {
        return new SnapshotManifest(
                position, epochMillis, databaseName, newTables, labelDatabaseIds, newLabelPaths, featureLevel);
    }

    public SnapshotManifest withTables(List<Table> newTables) {
        return new SnapshotManifest(
                position, epochMillis, databaseName, newTables, labelDatabaseIds, labelPaths, featureLevel);
    }

    public List<String> getTableNames() {
        return tables.stream().map(table -> table.definition().name()).toList();
    }
}
