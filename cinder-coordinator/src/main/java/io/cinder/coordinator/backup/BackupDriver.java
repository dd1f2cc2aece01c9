package io.cinder.coordinator.backup;

import com.google.common.collect.Lists;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.correction.RowRemovals;
import io.cinder.coordinator.fileload.SchedulerContext;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.Column;
import io.cinder.protocol.backup.BackupTask;
import io.cinder.protocol.backup.SnapshotManifest;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.rpc.Empty;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/// Gives each tablet of a backup to one of its replicas, and has the manifest written last.
final class BackupDriver extends CopyDriver {
    private final TabletDirectory tablets;
    private final SnapshotManifest plan;
    private final RowRemovals removals;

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
        int tabletCount = job.getTabletTasks().size();
        if (taskIndex < tabletCount) {
            return assignTablet(taskIndex);
        }
        Optional<NodeRecord> node = chooseNode(taskIndex);
        return taskIndex == tabletCount
                ? node.map(worker -> new Assignment(worker, new BackupTask.BackUpLabels(job.getId())))
                : node.filter(_ -> isManifestDue()).map(worker -> new Assignment(worker, createManifestTask()));
    }

    @Override
    protected List<NodeRecord> listCandidates(int taskIndex) {
        return taskIndex >= job.getTabletTasks().size()
                ? super.listCandidates(taskIndex)
                : tablets
                        .findTablet(job.getTabletTasks().get(taskIndex).tablet().id())
                        .stream()
                        .flatMap(tablet -> tablet.getPlacement().getCurrentNodeIds().stream())
                        .map(context.nodes()::getNode)
                        .toList();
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
        BackupJob.TabletTask source = job.getTabletTasks().get(taskIndex);
        Optional<TabletState> tablet = tablets.findTablet(source.tablet().id());
        if (tablet.isEmpty()) {
            abortJob("A dropped partition of table '%s' was erased during the backup"
                    .formatted(source.table().definition().name()));
            return Optional.empty();
        }
        var task = new BackupTask.BackUpTablet(
                plan.position(),
                source.table().definition().schema(),
                source.tablet().id(),
                source.tablet().version(),
                RowRemoval.selectForTablet(
                        removals.getRemovalsAt(source.tableId(), plan.position().logIndex()),
                        source.tablet().id()),
                source.tablet().rewrittenVersion(),
                source.table().definition().schema().isKeyTable()
                        ? tablet.get().getBucketAt(plan.position().logIndex())
                        : null,
                tablet.get().getRemoteRanges(),
                tablet.get().getPartition().getTable().getPurgeIndex());
        return chooseNode(taskIndex).map(node -> new Assignment(node, task));
    }

    private BackupTask createManifestTask() {
        Map<TabletId, String> indexPaths = new HashMap<>();
        List<BackupJob.TabletTask> tabletTasks = job.getTabletTasks();
        for (int index = 0; index < tabletTasks.size(); index++) {
            for (String path : job.getResultPaths(index)) {
                indexPaths.put(tabletTasks.get(index).tablet().id(), path);
            }
        }
        return new BackupTask.WriteManifest(
                job.getDefinition().spec().snapshotName(),
                plan.withPaths(indexPaths, job.getResultPaths(tabletTasks.size())));
    }
}
