package io.cinder.coordinator.backup;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.correction.RowRemovals;
import io.cinder.coordinator.fileload.SchedulerContext;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.core.schema.Column;
import io.cinder.protocol.backup.BackupTask;
import io.cinder.protocol.backup.SnapshotManifest;
import io.cinder.protocol.backup.TabletPlan;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.rpc.Empty;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/// Gives each tablet of a backup to one of its replicas, and has the manifest written last.
final class BackupDriver extends CopyDriver {
    private final TabletDirectory tablets;
    private final SnapshotManifest plan;
    private final RowRemovals removals;
    private int readResultCount;

    BackupDriver(SchedulerContext context, BackupCommands state, BackupJob job) {
        super(context, state.jobs(), job);
        tablets = state.tablets();
        plan = job.getDefinition().manifest();
        removals = state.removals();
    }

    @Override
    Optional<Command<Empty>> findDecision() {
        if (job.getRemainingTaskCount() == 0) {
            return Optional.of(new BackupCommands.FinishBackup(job.getId()));
        }
        return plan.tables().stream()
                .filter(_ -> !isManifestDue())
                .flatMap(table -> findLoss(table).stream())
                .findFirst()
                .map(this::createAbortCommand);
    }

    @Override
    Optional<Assignment> assignTask(int taskIndex) {
        int pageIndex = taskIndex - getFirstPageTaskIndex();
        if (taskIndex < job.getTabletTaskCount()) {
            return assignTablet(taskIndex);
        }
        if (pageIndex < 0) {
            return chooseNode(taskIndex).map(node -> new Assignment(node, new BackupTask.BackUpLabels(job.getId())));
        }
        if (pageIndex < job.getPagedPartitions().size()) {
            BackupJob.PartitionTasks tasks = job.getPagedPartitions().get(pageIndex);
            return job.findIncompleteTask(tasks.startIndex()) < tasks.endIndex() || !takePageTurn()
                    ? Optional.empty()
                    : chooseNode(taskIndex)
                            .map(node -> new Assignment(node, new BackupTask.WritePage(readTablets(tasks))));
        }
        return isManifestDue()
                ? chooseNode(taskIndex).map(node -> new Assignment(node, createManifestTask()))
                : Optional.empty();
    }

    @Override
    protected List<NodeRecord> listCandidates(int taskIndex) {
        if (taskIndex >= job.getTabletTaskCount()) {
            return super.listCandidates(taskIndex);
        }
        return tablets.findTablet(job.getTabletTask(taskIndex).tablet().id()).stream()
                .flatMap(tablet -> tablet.getPlacement().getCurrentNodeIds().stream())
                .map(context.nodes()::getNode)
                .toList();
    }

    private int getFirstPageTaskIndex() {
        return job.getTabletTaskCount() + 1;
    }

    /// Each page reads the results of its tablets from the store, so only a few thousand may in one task of the event
    /// loop. Each finished page starts further ones.
    private boolean takePageTurn() {
        if (readResultCount == 0) {
            readResultCount = 1;
            context.scheduler().execute(() -> readResultCount = 0);
        }
        return readResultCount < TabletDirectory.MAX_TABLETS_PER_TASK;
    }

    private boolean isManifestDue() {
        return job.getRemainingTaskCount() == 1;
    }

    private Optional<String> findLoss(SnapshotManifest.Table source) {
        String name = source.definition().name();
        Optional<TableState> table = context.catalog().findTable(source.id());
        if (table.isEmpty()) {
            return Optional.of("Table '%s' was dropped during the backup".formatted(name));
        }
        Set<Integer> columnIds = Set.copyOf(
                Lists.transform(table.get().getDescriptor().getSchema().columns(), Column::id));
        return source.definition().schema().columns().stream()
                .filter(column -> !columnIds.contains(column.id()))
                .findFirst()
                .map(column ->
                        "Column '%s' of table '%s' was dropped during the backup".formatted(column.name(), name));
    }

    private Optional<Assignment> assignTablet(int taskIndex) {
        BackupJob.TabletTask source = job.getTabletTask(taskIndex);
        Optional<TabletState> tablet = tablets.findTablet(source.tablet().id());
        if (tablet.isEmpty()) {
            abortJob("A dropped partition of table '%s' was erased during the backup"
                    .formatted(source.owner().table().definition().name()));
            return Optional.empty();
        }
        var task = new BackupTask.BackUpTablet(
                plan.position(),
                source.owner().table().definition().schema(),
                source.tablet().id(),
                source.tablet().version(),
                RowRemoval.selectForTablet(
                        removals.getRemovalsAt(
                                source.owner().tableId(), plan.position().logIndex()),
                        source.tablet().id()),
                source.tablet().rewrittenVersion(),
                source.owner().table().definition().schema().isKeyTable()
                        ? tablet.get().getBucketAt(plan.position().logIndex())
                        : null,
                tablet.get().getRemoteRanges(),
                tablet.get().getPartition().getTable().getPurgeIndex());
        return chooseNode(taskIndex).map(node -> new Assignment(node, task));
    }

    /// Returns the tablets of `tasks`, which all have a result, with their paths.
    private List<SnapshotManifest.Tablet> readTablets(BackupJob.PartitionTasks tasks) {
        readResultCount += tasks.endIndex() - tasks.startIndex();
        return Streams.mapWithIndex(
                        job.getTablets(tasks).stream(),
                        (tablet, offset) -> tablet.withIndexPath(
                                Iterables.getFirst(readPaths(tasks.startIndex() + (int) offset), null)))
                .toList();
    }

    private List<String> readPaths(int taskIndex) {
        return jobs.getResult(job, taskIndex).paths();
    }

    private BackupTask createManifestTask() {
        var written = new IdentityHashMap<SnapshotManifest.Partition, SnapshotManifest.Partition>();
        int pageTaskIndex = getFirstPageTaskIndex();
        for (BackupJob.PartitionTasks tasks : job.getPartitions()) {
            SnapshotManifest.Partition partition = tasks.partition();
            TabletPlan tabletPlan = partition.plan();
            written.put(
                    partition,
                    tabletPlan == null
                            ? partition.withTablets(readTablets(tasks), null)
                            : partition.withTablets(
                                    List.of(),
                                    new SnapshotManifest.Page(
                                            readPaths(pageTaskIndex++).getFirst(), tabletPlan.selectIndexes())));
        }
        List<SnapshotManifest.Table> tables = plan.tables().stream()
                .map(table -> table.withPartitions(table.partitions().stream()
                        .map(partition -> written.getOrDefault(partition, partition.withTablets(List.of(), null)))
                        .toList()))
                .toList();
        return new BackupTask.WriteManifest(
                job.getDefinition().spec().snapshotName(), plan.withPaths(tables, readPaths(job.getTabletTaskCount())));
    }
}
