package io.cinder.coordinator.fileload;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.replication.PartitionAllocator;
import io.cinder.coordinator.transaction.TransactionCommands;
import io.cinder.coordinator.transaction.TransactionCommitter;
import io.cinder.coordinator.transaction.TwoPhaseConflicts;
import io.cinder.coordinator.user.JobAuthorizer;
import io.cinder.core.codec.TypeId;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.fileload.FileLoadSpec;
import io.cinder.protocol.fileload.FileTask;
import io.cinder.protocol.fileload.FileTaskResult.SplitLoaded;
import io.cinder.protocol.fileload.SubmitFileLoad;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.CommittedLoad;
import io.cinder.protocol.transaction.CreatePartitions;
import io.cinder.protocol.transaction.WriteTarget;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/// Applies the commands of a job: its submission, each completed split, its partitions and its commit.
public final class FileLoadCommands {
    /// A [StagingJob] keeps its file list and its splits on the heap, up to about 30 MB.
    private static final int MAX_RUNNING_JOB_COUNT = 32;

    /// For a [StagingJob].
    static final int MAX_SPLIT_COUNT = 200_000;

    /// Has no effect unless the [RunJob] accepts the result.
    @TypeId(1111)
    record RecordAttempt(TransactionId jobId, FileTask.Attempt attempt, SplitLoaded result) implements Command<Empty> {}

    /// Adds stripes to a partition of a [RunJob], if `lastTabletId` is still its last tablet.
    @TypeId(1112)
    record AddFileLoadStripes(TransactionId jobId, TabletId lastTabletId, int stripeCount) implements Command<Empty> {}

    /// For a [StagingJob], like the next two commands.
    @TypeId(502)
    record RecordSplit(TransactionId jobId, int splitIndex, SplitLoaded result) implements Command<Empty> {}

    /// Creates the missing partitions once all splits are loaded, so that a job with invalid input leaves none
    /// behind.
    @TypeId(503)
    record SealFileLoad(TransactionId jobId) implements Command<Empty> {}

    /// Adds the stripes that the [StripeSpread] of a job lacks.
    @TypeId(241)
    record SpreadFileLoad(TransactionId jobId) implements Command<Empty> {}

    /// Its size follows the number of tablets, not of splits.
    @TypeId(504)
    record CommitFileLoad(long revision, CommitTransaction commit) implements Command<Empty> {}

    private final StateStore store;
    private final CatalogState catalog;
    private final PartitionAllocator allocator;
    private final TransactionCommands transactionCommands;
    private final TransactionCommitter committer;
    private final FileLoadJobs jobs;
    private final TwoPhaseConflicts conflicts;
    private final JobAuthorizer authorizer;

    public FileLoadCommands(
            StateStore store,
            CatalogState catalog,
            PartitionAllocator allocator,
            TransactionCommands transactionCommands,
            TransactionCommitter committer,
            FileLoadJobs jobs,
            TwoPhaseConflicts conflicts,
            JobAuthorizer authorizer) {
        this.store = store;
        this.catalog = catalog;
        this.allocator = allocator;
        this.transactionCommands = transactionCommands;
        this.committer = committer;
        this.jobs = jobs;
        this.conflicts = conflicts;
        this.authorizer = authorizer;
    }

    public void registerHandlers(HandlerRegistry handlers) {
        handlers.addDdlCommand(SubmitFileLoad.class, this::submitJob);
        handlers.addPrecondition(SubmitFileLoad.class, new FileLoadSizeCheck(catalog, jobs)::checkSubmission);
        handlers.addInternalCommand(
                RecordSplit.class,
                command -> jobs.findJob(command.jobId())
                        .ifPresent(job -> job.recordResult(command.splitIndex(), command.result())));
        handlers.addInternalCommand(
                RecordAttempt.class,
                command -> jobs.findJob(command.jobId())
                        .filter(job -> ((RunJob) job).acceptsResult(command.attempt(), command.result()))
                        .ifPresent(job -> job.recordResult(command.attempt().splitIndex(), command.result())));
        handlers.addInternalCommand(AddFileLoadStripes.class, this::addRunStripes);
        handlers.addInternalCommand(
                SealFileLoad.class,
                command -> jobs.findJob(command.jobId()).ifPresent(job -> createPartitions((StagingJob) job)));
        handlers.addInternalCommand(
                SpreadFileLoad.class,
                command -> jobs.findJob(command.jobId()).ifPresent(job -> addStripes((StagingJob) job)));
        handlers.addInternalCommand(
                CommitFileLoad.class,
                command -> jobs.findJob(command.commit().transactionId())
                        .filter(job -> job.getRevision() == command.revision())
                        .ifPresent(_ -> committer.commitTransaction(command.commit())));
        committer.addCondition((transaction, _) -> jobs.findJob(transaction.id())
                .flatMap(job -> findOverwriteConflict(job)
                        .or(() -> store.getFeatureLevel() >= FeatureLevel.LEVEL_3
                                ? findRemovalConflict(job)
                                : Optional.empty())
                        .or(() -> findPreparedConflict(job))));
        jobs.setConflictCheck(job ->
                findRenameConflict(job).or(() -> findOverwriteConflict(job)).or(() -> findRemovalConflict(job)));
        authorizer.addRevocationListener(this::cancelUnauthorizedJobs);
    }

    /// Returns why an overwrite would discard rows that its client has not seen.
    private Optional<String> findOverwriteConflict(FileLoadJob job) {
        FileLoadSpec.Overwrite overwrite = job.getSpec().overwrite();
        if (overwrite == null) {
            return Optional.empty();
        }
        long snapshot = getOverwriteSnapshot(job, overwrite);
        return streamOverwrittenPartitions(job, overwrite)
                .filter(partition -> partition.getLastCommitIndex() > snapshot)
                .findFirst()
                .map(partition ->
                        "A partition to overwrite received a commit at snapshot %d, after snapshot %d; set overwrite_force=true to discard those rows too"
                                .formatted(partition.getLastCommitIndex(), snapshot));
    }

    /// The files may derive from the table that had this name at `overwrite_snapshot`. The commit need not check again:
    /// a job follows its table through a rename after its submission.
    private Optional<String> findRenameConflict(FileLoadJob job) {
        return Optional.ofNullable(job.getSpec().overwrite())
                .map(FileLoadSpec.Overwrite::unchangedSinceIndex)
                .filter(snapshot -> job.getDefinition().listTables().stream()
                        .flatMap(table -> catalog.findTable(table.id()).stream())
                        .anyMatch(table -> table.isRenamedAfter(snapshot)))
                .map(
                        "The table had a RENAME, SWAP or RECOVER after snapshot %d; set overwrite_force=true to overwrite regardless"
                                ::formatted);
    }

    private Optional<String> findRemovalConflict(FileLoadJob job) {
        FileLoadSpec.Overwrite overwrite = job.getSpec().overwrite();
        if (overwrite == null || overwrite.unchangedSinceIndex() == FileLoadSpec.Overwrite.FORCED) {
            return Optional.empty();
        }
        long snapshot = getOverwriteSnapshot(job, overwrite);
        return findOverwrittenKeys(job, overwrite).entrySet().stream()
                .flatMap(
                        keys -> committer
                                .getOverwrites()
                                .findRemovalConflict(keys.getKey(), snapshot, keys.getValue()::contains)
                                .stream())
                .findFirst()
                .map(conflict -> "%s, after snapshot %d; set overwrite_force=true to overwrite regardless"
                        .formatted(conflict, snapshot));
    }

    private static long getOverwriteSnapshot(FileLoadJob job, FileLoadSpec.Overwrite overwrite) {
        return overwrite.unchangedSinceIndex() == 0
                ? job.getDefinition().submission().logIndex()
                : overwrite.unchangedSinceIndex();
    }

    private Optional<String> findPreparedConflict(FileLoadJob job) {
        return Optional.ofNullable(job.getSpec().overwrite())
                .filter(overwrite -> overwrite.unchangedSinceIndex() != FileLoadSpec.Overwrite.FORCED)
                .flatMap(overwrite -> conflicts.findPreparedConflict(
                        streamOverwrittenPartitions(job, overwrite).toList()))
                .map(conflict -> conflict + "; set overwrite_force=true to discard its rows");
    }

    private Stream<PartitionState> streamOverwrittenPartitions(FileLoadJob job, FileLoadSpec.Overwrite overwrite) {
        return findOverwrittenKeys(job, overwrite).entrySet().stream()
                .flatMap(keys -> keys.getValue().stream().flatMap(key -> keys.getKey().findPartition(key).stream()));
    }

    /// Returns the partition keys of each target that exists, in the order of the targets.
    private Map<TableState, List<Long>> findOverwrittenKeys(FileLoadJob job, FileLoadSpec.Overwrite overwrite) {
        Map<TableState, List<Long>> keysByTable = new LinkedHashMap<>();
        List<TableDescriptor> tables = job.getDefinition().listTables();
        for (int index = 0; index < tables.size(); index++) {
            List<Long> keys = overwrite.getPartitionKeys(index);
            catalog.findTable(tables.get(index).id()).ifPresent(table -> keysByTable.put(table, keys));
        }
        return keysByTable;
    }

    private void cancelUnauthorizedJobs() {
        for (FileLoadJob job : List.copyOf(jobs.getRunningJobs())) {
            findDenial(job.getDefinition().request()).ifPresent(denial -> jobs.cancelJob(job, denial));
        }
    }

    private Optional<String> findDenial(SubmitFileLoad request) {
        BeginTransaction begin = request.begin();
        return authorizer
                .findDenial(
                        begin.userName(),
                        FileLoadSpec.getRequiredPrivilege(request.spec().overwrite()),
                        Lists.transform(begin.listTargets(), WriteTarget::tableId))
                .or(() -> Optional.ofNullable(request.spec().sourceScope())
                        .flatMap(scope -> authorizer.findDenial(begin.userName(), scope.getRequiredGrant())));
    }

    private void submitJob(SubmitFileLoad command) {
        JobAuthorizer.checkAbsent(findDenial(command));
        if (command.upload() != null) {
            jobs.getSplitStore()
                    .checkUpload(command.requestId(), command.upload().splitCount());
        }
        TableState table = catalog.getTable(command.begin().tableId());
        for (FileLoadJob job : jobs.getRunningJobs()) {
            FileLoadJob.Definition running = job.getDefinition();
            if (running.table().databaseId().equals(table.getDescriptor().databaseId())
                    && Objects.equals(
                            running.request().begin().label(), command.begin().label())) {
                checkSameLoad(
                        command,
                        running.table().id(),
                        running.request().fingerprint(),
                        "is being loaded by transactionId=" + job.getId());
                discardUpload(command);
                return;
            }
        }
        checkLimit("running file loads", jobs.getRunningJobs().size() + 1L, MAX_RUNNING_JOB_COUNT);
        checkLimit(
                "splits",
                command.files().stream()
                        .mapToLong(file -> Math.ceilDiv(
                                file.source().sizeBytes(), command.spec().splitBytes()))
                        .sum(),
                MAX_SPLIT_COUNT);
        FileLoadSpec.Overwrite overwrite = command.spec().overwrite();
        if (overwrite != null) {
            checkSnapshotExists(overwrite.unchangedSinceIndex());
        }
        List<TableState> tables = command.begin().listTargets().stream()
                .map(target -> catalog.getTable(target.tableId()))
                .toList();
        ListMultimap<TableState, Long> overwrittenKeys = LinkedListMultimap.create();
        for (int index = 0; overwrite != null && index < tables.size(); index++) {
            overwrittenKeys.putAll(tables.get(index), new LinkedHashSet<>(overwrite.getPartitionKeys(index)));
        }
        // Each table is checked as if it got the partitions of all, because none is created yet.
        tables.forEach(target -> allocator.checkCapacity(target.getDescriptor().definition(), overwrittenKeys.size()));

        switch (transactionCommands.beginTransaction(command.begin())) {
            case BeginTransaction.LabelCommitted(CommittedLoad load) -> {
                checkSameLoad(
                        command,
                        load.tableId(),
                        load.fingerprint(),
                        "was committed by transactionId=%s with rowCount=%d"
                                .formatted(load.transactionId(), load.rowCount()));
                discardUpload(command);
            }
            case BeginTransaction.Started started ->
                jobs.addJob(new FileLoadJob.Definition(
                        started.transactionId(),
                        store.getStamp(),
                        command,
                        table.getDescriptor(),
                        overwrittenKeys.entries().stream()
                                .map(key -> allocator
                                        .createStagedPartition(key.getKey(), key.getValue())
                                        .getId())
                                .toList(),
                        tables.stream().skip(1).map(TableState::getDescriptor).toList()));
        }
    }

    private void discardUpload(SubmitFileLoad command) {
        if (command.upload() != null) {
            jobs.getSplitStore().discardUpload(command.requestId());
        }
    }

    /// A future snapshot would turn off the check for commits that the overwrite discards.
    private void checkSnapshotExists(long snapshot) {
        long logIndex = store.getStamp().logIndex();
        if (snapshot > logIndex && snapshot != FileLoadSpec.Overwrite.FORCED) {
            throw new CinderException(
                    ErrorCode.INVALID_OPTION,
                    "overwrite_snapshot=%d is later than the current snapshot %d".formatted(snapshot, logIndex));
        }
    }

    private void addRunStripes(AddFileLoadStripes command) {
        jobs.findJob(command.jobId())
                .flatMap(job -> ((RunJob) job).findWritableTablet(command.lastTabletId()))
                .filter(tablet ->
                        tablet.equals(tablet.getPartition().getTablets().getLast()))
                .ifPresent(tablet -> {
                    allocator.checkCapacity(tablet.getTableDescriptor().definition(), command.stripeCount());
                    allocator.addStripes(tablet.getPartition(), command.stripeCount());
                });
    }

    private void addStripes(StagingJob job) {
        TableState table = catalog.getTable(job.getDefinition().table().id());
        List<PartitionState> partitions =
                job.getSpec().overwrite() == null ? job.findPartitions(table) : jobs.getStagedPartitions(job);
        StripeSpread spread = job.getSpread();
        allocator.checkCapacity(
                table.getDescriptor().definition(),
                partitions.stream().mapToInt(spread::countMissingStripes).sum());
        partitions.forEach(partition -> allocator.addStripes(partition, spread.countMissingStripes(partition)));
    }

    private void createPartitions(StagingJob job) {
        TableState table = catalog.getTable(job.getDefinition().table().id());
        List<Long> missingKeys = job.collectPartitionKeys().stream()
                .filter(key -> table.findPartition(key).isEmpty())
                .toList();
        checkLimit("new partitions", missingKeys.size(), TabletAssigner.MAX_NEW_PARTITION_COUNT);
        transactionCommands.createPartitions(new CreatePartitions(job.getId(), missingKeys, /* dropsIfUnused= */ true));
    }

    private static void checkSameLoad(
            SubmitFileLoad command, TableId tableId, Fingerprint fingerprint, String labelState) {
        if (!tableId.equals(command.begin().tableId())) {
            // The user may have no privilege on that table, so the message omits labelState.
            throw new CinderException(
                    ErrorCode.LABEL_CONFLICT,
                    "Label '%s' belongs to a load into another table"
                            .formatted(command.begin().label()));
        }
        if (!command.matchesFingerprint(fingerprint)) {
            throw new CinderException(
                    ErrorCode.LABEL_CONFLICT,
                    "Label '%s' %s, from other or changed files, with other options, or into other tables"
                            .formatted(command.begin().label(), labelState));
        }
    }

    static void checkLimit(String subject, long count, int maxCount) {
        if (count > maxCount) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The file load would result in %d %s, but the limit is %d".formatted(count, subject, maxCount));
        }
    }
}
