package io.cinder.coordinator.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.correction.RowRemovals;
import io.cinder.coordinator.fileload.FileLoadScheduler;
import io.cinder.coordinator.label.LabelBackups;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.LeaderHistory;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.routine.RoutineLoadJobs;
import io.cinder.coordinator.transaction.TransactionHistory;
import io.cinder.core.codec.TypeId;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.backup.BackupJobSpec;
import io.cinder.protocol.backup.BackupJobStatus;
import io.cinder.protocol.backup.BackupJobStatus.Kind;
import io.cinder.protocol.backup.CancelBackupJob;
import io.cinder.protocol.backup.ReadBackupLabels;
import io.cinder.protocol.backup.Repository;
import io.cinder.protocol.backup.SnapshotManifest;
import io.cinder.protocol.backup.SubmitBackup;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.rpc.Empty;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/// Takes the snapshot of a backup, and serves its labels. Confined to the event loop.
///
/// Replicas keep nothing for a backup: each row has its version, so a tablet can be read at the snapshot later.
public record BackupCommands(
        StateStore store,
        CatalogState catalog,
        TabletDirectory tablets,
        LeaderHistory leaderHistory,
        LabelBackups labels,
        TransactionHistory history,
        RowRemovals removals,
        RoutineLoadJobs routineLoads,
        BackupJobs jobs) {
    /// A restore logs the manifest, which then has about 7 MB.
    private static final int MAX_TABLET_COUNT = 100_000;

    @TypeId(881)
    record FinishBackup(long jobId) implements Command<Empty> {}

    public void registerHandlers(HandlerRegistry handlers) {
        handlers.addDdlCommand(SubmitBackup.class, this::submitBackup);
        handlers.addRead(ReadBackupLabels.class, this::readLabels);
        handlers.addInternalCommand(
                FinishBackup.class,
                command -> jobs.endJob(jobs.getJob(command.jobId()), BackupJobStatus.State.FINISHED, ""));
    }

    /// Lets a new leader drive the backups and the restores.
    public void registerDrivers(FileLoadScheduler scheduler) {
        scheduler.addJobKind(
                jobs::getRunningJobs,
                (context, job) ->
                        job.isRestore() ? new RestoreDriver(context, jobs, job) : new BackupDriver(context, this, job));
    }

    private void submitBackup(SubmitBackup command) {
        BackupJobSpec spec = command.spec();
        Repository repository = jobs.checkSubmission(spec);
        if (repository.isReadOnly()) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT, "Repository '%s' is read-only".formatted(repository.name()));
        }
        if (command.tableIds().isEmpty()) {
            throw new CinderException(
                    ErrorCode.TABLE_NOT_FOUND, "Database '%s' has no table".formatted(spec.databaseName()));
        }
        if (jobs.getRunningJobs().stream()
                .map(BackupJob::getDefinition)
                .anyMatch(other -> other.repository().id().equals(repository.id())
                        && other.spec().snapshotName().equals(spec.snapshotName()))) {
            throw new CinderException(
                    ErrorCode.ALREADY_EXISTS,
                    "A running job already uses snapshot '%s'".formatted(spec.snapshotName()));
        }
        long tabletCount = command.tableIds().stream()
                .flatMap(tableId -> catalog.getTable(tableId).copyPartitions().stream())
                .flatMap(PartitionState::streamWithBucketSets)
                .mapToLong(partition -> partition.getTablets().stream()
                        .filter(BackupCommands::hasOwnRows)
                        .count())
                .sum();
        if (tabletCount > MAX_TABLET_COUNT) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The tables have tabletCount=%d with rows, but the limit of a backup is %d"
                            .formatted(tabletCount, MAX_TABLET_COUNT));
        }
        long jobId = jobs.allocateJobId();
        putJob(jobId, command, repository, _ -> List.of());
        // The labels and the removals are read later by log index, which includes the entry's remaining commands.
        store.runAtEntryEnd(() -> {
            if (jobs.findJob(jobId).isPresent()
                    && command.tableIds().stream()
                            .allMatch(tableId -> catalog.findTable(tableId).isPresent())) {
                putJob(jobId, command, repository, TableState::copyPartitions);
            } else {
                jobs.cancelJob(new CancelBackupJob(jobId, "A table was dropped during the backup"));
            }
        });
    }

    private void putJob(
            long jobId,
            SubmitBackup command,
            Repository repository,
            Function<TableState, List<PartitionState>> getPartitions) {
        List<TableState> tables =
                command.tableIds().stream().map(catalog::getTable).toList();
        var manifest = new SnapshotManifest(
                requireNonNull(leaderHistory.getNewestPosition()),
                store.getStamp().epochMillis(),
                command.spec().databaseName(),
                tables.stream()
                        .map(table -> describeTable(table, getPartitions.apply(table)))
                        .toList(),
                labels.getKeyDatabaseIds(tables.getFirst().getDescriptor().databaseId()),
                List.of(),
                Feature.BACKUP_LEVELS.isEnabled(store.getFeatureLevel()) ? store.getFeatureLevel() : 0);
        jobs.putJob(new BackupJob.Definition(
                jobId,
                Kind.BACKUP,
                command.spec(),
                repository,
                store.getStamp(),
                manifest,
                command.tableIds(),
                Maps.toMap(
                        command.tableIds(), tableId -> catalog.getTable(tableId).getRemovalCount()),
                null));
    }

    private SnapshotManifest.Table describeTable(TableState table, List<PartitionState> partitions) {
        return new SnapshotManifest.Table(
                table.getId(),
                table.getDescriptor().definition(),
                partitions.stream()
                        // A partition that only uncommitted loads have claimed would never be dropped from a copy.
                        .filter(partition -> partition.hasCommits() || partition.getLastClaimantId() == 0)
                        .map(BackupCommands::describePartition)
                        .toList(),
                routineLoads.exportJobs(table.getId()),
                /* backupName= */ null,
                store.getFeatureLevel() >= FeatureLevel.LEVEL_3
                        ? labels.findFrozenTime(table).orElse(null)
                        : null);
    }

    /// The tablets of bucket sets follow the load tablets, so a restore makes them load tablets of further stripes.
    private static SnapshotManifest.Partition describePartition(PartitionState partition) {
        List<TabletState> all =
                partition.getSplits().isRunning() ? partition.getWriteStripe(0) : partition.listAllTablets();
        List<SnapshotManifest.Tablet> described = new ArrayList<>();
        for (int index = 0; index < all.size(); index++) {
            TabletState tablet = all.get(index);
            if (hasOwnRows(tablet)) {
                described.add(new SnapshotManifest.Tablet(
                        tablet.getId(), index, tablet.getVersion(), null, tablet.getRewrittenVersion()));
            }
        }
        int bucketCount = partition.getBucketCount();
        return new SnapshotManifest.Partition(
                partition.getKey(), Math.ceilDiv(all.size(), bucketCount) * bucketCount, described, bucketCount);
    }

    private static boolean hasOwnRows(TabletState tablet) {
        return tablet.getVersion() > tablet.getRewrittenVersion();
    }

    private ReadBackupLabels.Page readLabels(ReadBackupLabels request) {
        BackupJob.Definition job = jobs.getJob(request.jobId()).getDefinition();
        long logIndex = job.submission().logIndex();
        Map<TableId, LabelBackups.TableAtSnapshot> snapshotTables = new HashMap<>();
        for (SnapshotManifest.Table table : job.manifest().tables()) {
            // This fails for a dropped table, whose labels may have been deleted.
            TableId tableId = catalog.getTable(table.id()).getId();
            snapshotTables.put(
                    tableId,
                    new LabelBackups.TableAtSnapshot(
                            requireNonNull(job.removalCounts().get(tableId)),
                            removals.getRevertsAfter(tableId, logIndex),
                            tabletId -> findPartitionKey(table, tabletId),
                            history::getCommitKind));
        }
        return labels.readPage(request.fromKey(), logIndex, snapshotTables);
    }

    /// Returns the key of the tablet's partition, unless `table` has no partition of that key, or another one.
    private Optional<Long> findPartitionKey(SnapshotManifest.Table table, TabletId tabletId) {
        return tablets.findTablet(tabletId)
                .map(TabletState::getPartition)
                .filter(partition -> {
                    int index = Collections.binarySearch(
                            Lists.transform(table.partitions(), SnapshotManifest.Partition::key), partition.getKey());
                    return index >= 0
                            && table.partitions().get(index).tablets().stream()
                                    .limit(1)
                                    .flatMap(tablet -> tablets.findTablet(tablet.id()).stream())
                                    .anyMatch(tablet -> tablet.getPartition()
                                            .getOwner()
                                            .getId()
                                            .equals(partition.getId()));
                })
                .map(PartitionState::getKey);
    }
}
