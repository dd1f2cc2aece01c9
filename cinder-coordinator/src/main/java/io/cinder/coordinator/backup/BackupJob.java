package io.cinder.coordinator.backup;

import static java.util.Objects.requireNonNull;

import io.cinder.coordinator.machine.EntryStamp;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.backup.BackupJobSpec;
import io.cinder.protocol.backup.BackupJobStatus;
import io.cinder.protocol.backup.BackupJobStatus.Kind;
import io.cinder.protocol.backup.BackupJobStatus.State;
import io.cinder.protocol.backup.Repository;
import io.cinder.protocol.backup.SnapshotManifest;
import io.cinder.protocol.ddl.LabelChoice;
import io.cinder.protocol.fileload.FileTaskResult.FilesCopied;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// The replicated state of a running backup or restore. Confined to the event loop.
///
/// Its tasks are numbered: first one per tablet, then those of the labels, and in a backup one for each page and one
/// for the manifest. It holds a bit for each task, and only the store has their results.
public final class BackupJob {
    /// Tasks start in the order of their indexes, and only those that wait for a node lag behind.
    private static final int MAX_LISTED_PARTITION_COUNT = 32;

    /// @param manifest in a backup, it has no paths yet
    /// @param tableIds for each table of `manifest`, the table of this cluster
    /// @param removalCounts in a backup, those of the tables at the snapshot
    /// @param labels that of a restore
    record Definition(
            long id,
            Kind kind,
            BackupJobSpec spec,
            Repository repository,
            EntryStamp submission,
            SnapshotManifest manifest,
            List<TableId> tableIds,
            Map<TableId, Long> removalCounts,
            @Nullable LabelChoice labels) {}

    /// The tablet tasks of one partition, from `startIndex` to the exclusive `endIndex`.
    record PartitionTasks(
            TableId tableId,
            SnapshotManifest.Table table,
            SnapshotManifest.Partition partition,
            int startIndex,
            int endIndex) {}

    /// @param tablet has only its index if the partition has a page
    record TabletTask(PartitionTasks owner, SnapshotManifest.Tablet tablet) {}

    private final Definition definition;

    /// By start index, without the partitions that have no tasks.
    private final NavigableMap<Integer, PartitionTasks> partitions = new TreeMap<>();

    private final List<PartitionTasks> pagedPartitions = new ArrayList<>();
    private final LinkedHashMap<Integer, List<SnapshotManifest.Tablet>> tabletsByStartIndex = new LinkedHashMap<>();
    private final BitSet completedTasks = new BitSet();
    private int completedCount;
    private int tabletTaskCount;
    private long rowCount;
    private long sizeBytes;
    private long copiedBytes;

    BackupJob(Definition definition) {
        this.definition = definition;
        for (int index = 0; index < definition.tableIds().size(); index++) {
            SnapshotManifest.Table table = definition.manifest().tables().get(index);
            for (SnapshotManifest.Partition partition : table.partitions()) {
                var tasks = new PartitionTasks(
                        definition.tableIds().get(index),
                        table,
                        partition,
                        tabletTaskCount,
                        tabletTaskCount + countTablets(partition));
                if (tasks.endIndex() > tabletTaskCount) {
                    partitions.put(tabletTaskCount, tasks);
                    tabletTaskCount = tasks.endIndex();
                    if (partition.plan() != null) {
                        pagedPartitions.add(tasks);
                    }
                }
            }
        }
    }

    long getId() {
        return definition.id();
    }

    Definition getDefinition() {
        return definition;
    }

    boolean isRestore() {
        return definition.kind() == Kind.RESTORE;
    }

    int getTabletTaskCount() {
        return tabletTaskCount;
    }

    TabletTask getTabletTask(int taskIndex) {
        PartitionTasks owner = requireNonNull(partitions.floorEntry(taskIndex)).getValue();
        return new TabletTask(owner, getTablets(owner).get(taskIndex - owner.startIndex()));
    }

    Collection<PartitionTasks> getPartitions() {
        return partitions.values();
    }

    /// Returns those for which a backup writes a page, in the order of those tasks.
    List<PartitionTasks> getPagedPartitions() {
        return pagedPartitions;
    }

    /// Returns one tablet for each of the tasks.
    List<SnapshotManifest.Tablet> getTablets(PartitionTasks tasks) {
        List<SnapshotManifest.Tablet> tablets = tabletsByStartIndex.get(tasks.startIndex());
        tablets = tablets != null ? tablets : listTablets(tasks.partition());
        tabletsByStartIndex.putLast(tasks.startIndex(), tablets);
        if (tabletsByStartIndex.size() > MAX_LISTED_PARTITION_COUNT) {
            tabletsByStartIndex.pollFirstEntry();
        }
        return tablets;
    }

    int getTaskCount() {
        return tabletTaskCount
                + (isRestore() ? definition.manifest().labelPaths().size() : pagedPartitions.size() + 2);
    }

    int getRemainingTaskCount() {
        return getTaskCount() - completedCount;
    }

    boolean hasResult(int taskIndex) {
        return completedTasks.get(taskIndex);
    }

    /// Returns the first index from `startIndex` on without a result, which may be [#getTaskCount].
    int findIncompleteTask(int startIndex) {
        return completedTasks.nextClearBit(startIndex);
    }

    /// @param previous the task's earlier result, or `FilesCopied.NONE`
    void setResult(int taskIndex, FilesCopied previous, FilesCopied result) {
        completedCount += hasResult(taskIndex) ? 0 : 1;
        completedTasks.set(taskIndex);
        rowCount += result.rowCount() - previous.rowCount();
        sizeBytes += result.sizeBytes() - previous.sizeBytes();
        copiedBytes += result.copiedBytes() - previous.copiedBytes();
    }

    BackupJobStatus toStatus(State state, @Nullable Long endEpochMillis, String reason) {
        return new BackupJobStatus(
                getId(),
                definition.kind(),
                definition.spec(),
                definition.repository().location(),
                definition.tableIds(),
                definition.manifest().getTableNames(),
                definition.manifest().position().logIndex(),
                state,
                new BackupJobStatus.Progress(completedCount, getTaskCount(), rowCount, sizeBytes, copiedBytes),
                definition.submission().epochMillis(),
                endEpochMillis,
                reason);
    }

    private int countTablets(SnapshotManifest.Partition partition) {
        if (partition.plan() != null) {
            return partition.plan().selectIndexes().cardinality();
        }
        return partition.page() != null
                ? partition.page().indexes().cardinality()
                : listTablets(partition).size();
    }

    private List<SnapshotManifest.Tablet> listTablets(SnapshotManifest.Partition partition) {
        if (partition.plan() != null) {
            return partition.plan().listTablets();
        }
        if (partition.page() != null) {
            return partition.page().indexes().stream()
                    .mapToObj(index -> new SnapshotManifest.Tablet(new TabletId(0), index, 0, null, 0))
                    .toList();
        }
        return partition.tablets().stream()
                .filter(tablet -> !isRestore() || tablet.indexPath() != null)
                .toList();
    }
}
