package io.cinder.coordinator.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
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
import io.cinder.protocol.backup.TabletPlan;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.rpc.Empty;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;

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

    /// All that a cluster can have with three replicas. The submission copies and stores their versions at once.
    private static final int MAX_PAGED_TABLET_COUNT = 700_000;

    @TypeId(881)
    record FinishBackup(long jobId) implements Command<Empty> {}

    public void registerHandlers(HandlerRegistry handlers) {
        handlers.addDdlCommand(SubmitBackup.class, this::submitBackup);
        handlers.addRead(ReadBackupLabels.class, this::readLabels);
        handlers.addInternalCommand(
                FinishBackup.class,
                command -> jobs.endJob(jobs.getJob(command.jobId()), BackupJobStatus.State.FINISHED, ""));
        handlers.addTermStartAction(term -> registerDrivers(term.getService(FileLoadScheduler.class)));
    }

    /// Lets a new leader drive the backups and the restores.
    private void registerDrivers(FileLoadScheduler scheduler) {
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
        checkTabletCount(command.tableIds());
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
                        .map(this::describePartition)
                        .toList(),
                routineLoads.exportJobs(table.getId()),
                /* backupName= */ null,
                store.getFeatureLevel() >= FeatureLevel.LEVEL_3
                        ? labels.findFrozenTime(table).orElse(null)
                        : null);
    }

    /// The tablets of bucket sets follow the load tablets, so a restore makes them load tablets of further stripes.
    private SnapshotManifest.Partition describePartition(PartitionState partition) {
        List<List<TabletState>> groups = partition.getSplits().isRunning()
                ? List.of(partition.getWriteStripe(0))
                : partition
                        .streamWithBucketSets()
                        .map(PartitionState::getTablets)
                        .toList();
        LongStream.Builder idRuns = LongStream.builder();
        groups.forEach(group -> addIdRuns(group, idRuns));
        var plan = new TabletPlan(
                idRuns.build().toArray(),
                Longs.concat(groups.stream().map(BackupCommands::copyVersions).toArray(long[][]::new)),
                partition.getBucketSets().isEmpty()
                        ? new long[0]
                        : partition.getTablets().stream()
                                .mapToLong(TabletState::getRewrittenVersion)
                                .toArray());
        int bucketCount = partition.getBucketCount();
        var described = new SnapshotManifest.Partition(
                partition.getKey(),
                Math.ceilDiv(plan.versions().length, bucketCount) * bucketCount,
                List.of(),
                bucketCount,
                plan,
                null);
        return isPaged() ? described : described.withTablets(plan.listTablets(), null);
    }

    /// @param group has ascending IDs, so this visits few of its tablets
    private static void addIdRuns(List<TabletState> group, LongStream.Builder idRuns) {
        for (int start = 0, end; start < group.size(); start = end) {
            long firstId = group.get(start).getId().value();
            end = start + 1;
            for (int step = Integer.highestOneBit(group.size() - start); step > 0; step /= 2) {
                int last = end + step - 1;
                end += last < group.size() && group.get(last).getId().value() - firstId == last - start ? step : 0;
            }
            idRuns.add(firstId).add(end - start);
        }
    }

    /// @param group consecutive tablets of one partition
    private static long[] copyVersions(List<TabletState> group) {
        TabletState first = group.getFirst();
        return Arrays.copyOfRange(
                first.getPartition().copyTabletVersions(), first.getIndex(), first.getIndex() + group.size());
    }

    private boolean isPaged() {
        return Feature.PAGED_BACKUPS.isEnabled(store.getFeatureLevel());
    }

    private void checkTabletCount(List<TableId> tableIds) {
        long tabletCount = tableIds.stream()
                .flatMap(tableId -> catalog.getTable(tableId).copyPartitions().stream())
                .flatMap(PartitionState::streamWithBucketSets)
                .mapToLong(partition -> isPaged()
                        ? partition.getTablets().size()
                        : partition.getTablets().stream()
                                .filter(BackupCommands::hasOwnRows)
                                .count())
                .sum();
        int maxCount = isPaged() ? MAX_PAGED_TABLET_COUNT : MAX_TABLET_COUNT;
        if (tabletCount > maxCount) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The tables have tabletCount=%d%s, but the limit of a backup is %d"
                            .formatted(tabletCount, isPaged() ? "" : " with rows", maxCount));
        }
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
                            && findTabletId(table.partitions().get(index)).stream()
                                    .flatMap(id -> tablets.findTablet(id).stream())
                                    .anyMatch(tablet -> tablet.getPartition()
                                            .getOwner()
                                            .getId()
                                            .equals(partition.getId()));
                })
                .map(PartitionState::getKey);
    }

    /// Returns nothing for a partition without versions.
    private static Optional<TabletId> findTabletId(SnapshotManifest.Partition partition) {
        TabletPlan plan = partition.plan();
        return plan == null
                ? partition.tablets().stream().map(SnapshotManifest.Tablet::id).findFirst()
                : Optional.of(plan.getFirstTabletId())
                        .filter(_ -> Arrays.stream(plan.versions()).anyMatch(version -> version > 0));
    }
}
