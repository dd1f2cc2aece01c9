package io.cinder.coordinator.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.SizeLimit;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredCounter;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.coordinator.user.JobAuthorizer;
import io.cinder.core.codec.RecordCodec;
import io.cinder.core.codec.TypeId;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.protocol.backup.BackupJobSpec;
import io.cinder.protocol.backup.BackupJobStatus;
import io.cinder.protocol.backup.BackupJobStatus.State;
import io.cinder.protocol.backup.CancelBackupJob;
import io.cinder.protocol.backup.CreateRepository;
import io.cinder.protocol.backup.DropRepository;
import io.cinder.protocol.backup.ListBackupJobs;
import io.cinder.protocol.backup.ListRepositories;
import io.cinder.protocol.backup.Repository;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.fileload.FileTaskResult.FilesCopied;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.user.Grant;
import io.cinder.protocol.user.Privilege;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/// The repositories, the running backups and restores, and the statuses of ended ones. Confined to the event loop.
public final class BackupJobs {
    /// Each job keeps its tablets on the heap, up to about 10 MB, or 30 MB before `Feature.PAGED_BACKUPS`.
    private static final int MAX_RUNNING_JOB_COUNT = 8;
    /// Years of nightly backups.
    private static final int MAX_ENDED_JOB_COUNT = 2_000;

    private static final int MAX_DELETED_RESULTS_PER_COMMAND = 2_000;

    private static final SizeLimit REPOSITORY_BYTES =
            new SizeLimit("The size in bytes of all repository definitions", 4 << 20, "drop a repository");
    private static final RecordCodec<Repository> REPOSITORY_CODEC = RecordCodec.of(Repository.class);

    @TypeId(880)
    record RecordBackupTask(long jobId, int taskIndex, FilesCopied result) implements Command<Empty> {}

    /// Deletes the results of an ended job from `startIndex` up to but excluding `endIndex`.
    @TypeId(1150)
    record DeleteBackupResults(long jobId, int startIndex, int endIndex) implements Command<Empty> {}

    private final StateStore store;
    private final CatalogState catalog;
    private final TabletDirectory tablets;
    private final JobAuthorizer authorizer;
    private final StoredCounter jobIds;
    private final StoredMap<Repository> storedRepositories;
    private final StoredMap<BackupJob.Definition> storedDefinitions;
    private final StoredMap<RecordBackupTask> storedResults;
    private final StoredMap<BackupJobStatus> storedStatuses;
    private final Map<String, Repository> repositories = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final Map<Long, BackupJob> runningJobs = new TreeMap<>();
    private final NavigableMap<Long, BackupJobStatus> endedJobs = new TreeMap<>();

    /// For each ended job that still has stored results, an index above theirs.
    private final Map<Long, Integer> obsoleteEndIndexes = new TreeMap<>();

    public BackupJobs(
            StateStore store,
            HandlerRegistry handlers,
            CatalogState catalog,
            TabletDirectory tablets,
            JobAuthorizer authorizer) {
        this.store = store;
        this.catalog = catalog;
        this.tablets = tablets;
        this.authorizer = authorizer;
        jobIds = store.openCounter("backupJobId");
        storedRepositories = store.openMap(RecordType.REPOSITORY, Repository.class);
        storedDefinitions = store.openMap(RecordType.BACKUP_JOB, BackupJob.Definition.class);
        storedResults = store.openMap(RecordType.BACKUP_TASK_RESULT, RecordBackupTask.class);
        storedStatuses = store.openMap(RecordType.BACKUP_JOB_STATUS, BackupJobStatus.class);
        storedRepositories.forEachValue(repository -> repositories.put(repository.name(), repository));
        storedDefinitions.forEachValue(definition -> runningJobs.put(definition.id(), new BackupJob(definition)));
        storedResults.forEachValue(task -> findJob(task.jobId())
                .ifPresentOrElse(
                        job -> job.setResult(task.taskIndex(), FilesCopied.NONE, task.result()),
                        () -> obsoleteEndIndexes.put(task.jobId(), task.taskIndex() + 1)));
        storedStatuses.forEachValue(status -> endedJobs.put(status.id(), status));
        handlers.addDdlCommand(CreateRepository.class, command -> createRepository(command.repository()));
        handlers.addPrecondition(
                CreateRepository.class,
                command -> REPOSITORY_BYTES.checkValue(
                        Stream.concat(repositories.values().stream(), Stream.of(command.repository()))
                                .mapToLong(repository -> REPOSITORY_CODEC.encode(repository).length)
                                .sum()));
        handlers.addDdlCommand(DropRepository.class, command -> dropRepository(command.name()));
        handlers.addRead(ListRepositories.class, _ -> listRepositories());
        handlers.addRead(ListBackupJobs.class, _ -> listJobs());
        handlers.addInternalCommand(RecordBackupTask.class, this::recordResult);
        handlers.addInternalCommand(DeleteBackupResults.class, this::deleteResults);
        handlers.addLeaderTask(_ -> _ -> planResultDeletion());
        handlers.addCommand(CancelBackupJob.class, this::cancelJob);
        authorizer.addRevocationListener(this::cancelUnauthorizedJobs);
    }

    public Collection<BackupJob> getRunningJobs() {
        return Collections.unmodifiableCollection(runningJobs.values());
    }

    Optional<BackupJob> findJob(long jobId) {
        return Optional.ofNullable(runningJobs.get(jobId));
    }

    BackupJob getJob(long jobId) {
        return findJob(jobId)
                .orElseThrow(() -> new CinderException(ErrorCode.JOB_NOT_FOUND, "jobId=%d has ended".formatted(jobId)));
    }

    /// Throws unless another job can start, and returns its repository.
    Repository checkSubmission(BackupJobSpec spec) {
        JobAuthorizer.checkAbsent(findDenial(spec));
        if (runningJobs.size() == MAX_RUNNING_JOB_COUNT) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The cluster already runs the maximum of %d backups and restores".formatted(MAX_RUNNING_JOB_COUNT));
        }
        return listRepositories().getRepository(spec.repositoryName());
    }

    long allocateJobId() {
        return jobIds.allocateId();
    }

    void putJob(BackupJob.Definition definition) {
        storedDefinitions.putValue(definition.id(), definition);
        runningJobs.put(definition.id(), new BackupJob(definition));
    }

    Empty cancelJob(CancelBackupJob command) {
        findJob(command.jobId()).ifPresent(job -> {
            if (job.isRestore()) {
                job.getDefinition().tableIds().forEach(tableId -> discardTable(catalog.getTable(tableId)));
            }
            endJob(job, State.CANCELLED, command.reason());
        });
        return Empty.INSTANCE;
    }

    void endJob(BackupJob job, State state, String reason) {
        runningJobs.remove(job.getId());
        storedDefinitions.deleteValue(job.getId());
        if (Feature.BOUNDED_COMMANDS.isEnabled(store.getFeatureLevel())) {
            obsoleteEndIndexes.put(job.getId(), job.getTaskCount());
        } else {
            deleteResults(new DeleteBackupResults(job.getId(), 0, job.getTaskCount()));
        }
        if (endedJobs.size() == MAX_ENDED_JOB_COUNT) {
            storedStatuses.deleteValue(
                    requireNonNull(endedJobs.pollFirstEntry()).getKey());
        }
        BackupJobStatus status = job.toStatus(state, store.getStamp().epochMillis(), reason);
        endedJobs.put(job.getId(), status);
        storedStatuses.putValue(job.getId(), status);
    }

    private List<Command<?>> planResultDeletion() {
        return obsoleteEndIndexes.entrySet().stream()
                .limit(1)
                .<Command<?>>map(entry -> new DeleteBackupResults(
                        entry.getKey(),
                        Math.max(0, entry.getValue() - MAX_DELETED_RESULTS_PER_COMMAND),
                        entry.getValue()))
                .toList();
    }

    private void deleteResults(DeleteBackupResults command) {
        for (int taskIndex = command.startIndex(); taskIndex < command.endIndex(); taskIndex++) {
            storedResults.deleteValue(createTaskKey(command.jobId(), taskIndex));
        }
        obsoleteEndIndexes.computeIfPresent(
                command.jobId(),
                (_, endIndex) -> command.startIndex() == 0 ? null : Math.min(endIndex, command.startIndex()));
    }

    private Optional<String> findDenial(BackupJobSpec spec) {
        return store.getFeatureLevel() >= FeatureLevel.LEVEL_3
                ? authorizer.findDenial(spec.userName(), new Grant(Privilege.ADMIN, Grant.ALL, Grant.ALL))
                : Optional.empty();
    }

    private void cancelUnauthorizedJobs() {
        for (BackupJob job : List.copyOf(runningJobs.values())) {
            findDenial(job.getDefinition().spec())
                    .ifPresent(denial -> cancelJob(new CancelBackupJob(job.getId(), denial)));
        }
    }

    private void discardTable(TableState staged) {
        List<PartitionState> partitions = staged.copyPartitions();
        tablets.dropTable(staged);
        partitions.forEach(tablets::makeRemovalDue);
    }

    private void createRepository(Repository repository) {
        FeatureLevel.checkEnabled(store.getFeatureLevel(), FeatureLevel.LEVEL_2, "CREATE REPOSITORY");
        if (repositories.putIfAbsent(repository.name(), repository) != null) {
            throw new CinderException(
                    ErrorCode.ALREADY_EXISTS, "Repository '%s' already exists".formatted(repository.name()));
        }
        storedRepositories.putValue(repository.name().getBytes(UTF_8), repository);
    }

    private void dropRepository(String name) {
        Repository repository = listRepositories().getRepository(name);
        if (runningJobs.values().stream()
                .anyMatch(job -> job.getDefinition().repository().equals(repository))) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT, "A running backup or restore uses repository '%s'".formatted(name));
        }
        repositories.remove(repository.name());
        storedRepositories.deleteValue(repository.name().getBytes(UTF_8));
    }

    private ListRepositories.Response listRepositories() {
        return new ListRepositories.Response(List.copyOf(repositories.values()));
    }

    private ListBackupJobs.Response listJobs() {
        Stream<BackupJobStatus> running =
                runningJobs.values().stream().map(job -> job.toStatus(State.RUNNING, null, ""));
        return new ListBackupJobs.Response(Stream.concat(endedJobs.values().stream(), running)
                .sorted(Comparator.comparingLong(BackupJobStatus::id))
                .toList());
    }

    /// Requires that the task has one.
    FilesCopied getResult(BackupJob job, int taskIndex) {
        return storedResults
                .findValue(createTaskKey(job.getId(), taskIndex))
                .orElseThrow()
                .result();
    }

    private void recordResult(RecordBackupTask task) {
        findJob(task.jobId()).ifPresent(job -> {
            job.setResult(
                    task.taskIndex(),
                    job.hasResult(task.taskIndex()) ? getResult(job, task.taskIndex()) : FilesCopied.NONE,
                    task.result());
            storedResults.putValue(createTaskKey(task.jobId(), task.taskIndex()), task);
        });
    }

    private static byte[] createTaskKey(long jobId, int taskIndex) {
        return Bytes.concat(Longs.toByteArray(jobId), Ints.toByteArray(taskIndex));
    }

    /// Returns the log index of the oldest snapshot of the table that a running backup reads, or `Long.MAX_VALUE`.
    public long getOldestSnapshotIndex(TableId tableId) {
        return runningJobs.values().stream()
                .map(BackupJob::getDefinition)
                .filter(job -> job.tableIds().contains(tableId))
                .mapToLong(job -> job.submission().logIndex())
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
