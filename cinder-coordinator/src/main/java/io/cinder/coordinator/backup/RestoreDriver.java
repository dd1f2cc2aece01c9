package io.cinder.coordinator.backup;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.fileload.SchedulerContext;
import io.cinder.protocol.backup.BackupTask;
import io.cinder.protocol.backup.SnapshotManifest;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.rpc.Empty;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Creates the partitions of a restore, and then gives its tablets and label files to any nodes.
final class RestoreDriver extends CopyDriver {
    private final BackupJob.Definition definition;

    RestoreDriver(SchedulerContext context, BackupJobs jobs, BackupJob job) {
        super(context, jobs, job);
        definition = job.getDefinition();
    }

    @Override
    Optional<Command<Empty>> findDecision() {
        CatalogState catalog = context.catalog();
        if (catalog.getCatalog()
                .findDatabase(definition.spec().databaseName())
                .filter(database -> catalog.isReadOnly(database.id()))
                .isPresent()) {
            return Optional.of(createAbortCommand("The database has become read-only"));
        }
        if (!hasAllPartitions()) {
            return Optional.of(new RestoreCommands.CreateRestoredPartitions(job.getId()));
        }
        return job.getRemainingTaskCount() == 0
                ? Optional.of(new RestoreCommands.CommitRestore(job.getId()))
                : Optional.empty();
    }

    @Override
    Optional<Assignment> assignTask(int taskIndex) {
        return chooseNode(taskIndex).flatMap(node -> createTask(taskIndex).map(task -> new Assignment(node, task)));
    }

    private Optional<BackupTask> createTask(int taskIndex) {
        int labelFileIndex = taskIndex - job.getTabletTaskCount();
        if (labelFileIndex >= 0) {
            // A label refers to the partitions of its load.
            return !hasAllPartitions()
                    ? Optional.empty()
                    : Optional.of(new BackupTask.RestoreLabelFile(
                            job.getId(), definition.manifest().labelPaths().get(labelFileIndex)));
        }
        BackupJob.TabletTask source = job.getTabletTask(taskIndex);
        SnapshotManifest.Partition sourcePartition = source.owner().partition();
        return context.catalog()
                .getTable(source.owner().tableId())
                .findPartition(sourcePartition.key())
                .map(partition -> createTabletTask(partition, source.tablet(), sourcePartition.page()));
    }

    /// The placement of a whole partition in each of its tasks would make their total size quadratic.
    private BackupTask createTabletTask(
            PartitionState partition, SnapshotManifest.Tablet source, SnapshotManifest.@Nullable Page page) {
        TabletState tablet = partition.getTablets().get(source.index());
        boolean sendsOneTablet = Feature.BOUNDED_COMMANDS.isEnabled(
                context.catalog().getCatalog().featureLevel());
        return new BackupTask.RestoreTablet(
                definition.spec(),
                partition.getTable().getDescriptor(),
                sendsOneTablet
                        ? new PartitionDescriptor(
                                partition.getId(),
                                partition.getKey(),
                                List.of(tablet.getPlacement().toDescriptor()),
                                partition.getBucketCount())
                        : partition.toDescriptor(),
                sendsOneTablet ? source.withIndex(0) : source,
                tablet.getVersion() > 0,
                page == null ? null : new BackupTask.PageEntry(page.path(), source.index()));
    }

    private boolean hasAllPartitions() {
        return IntStream.range(0, definition.tableIds().size())
                .allMatch(index -> context.catalog()
                                .getTable(definition.tableIds().get(index))
                                .getPartitionCount()
                        >= definition
                                .manifest()
                                .tables()
                                .get(index)
                                .partitions()
                                .size());
    }
}
