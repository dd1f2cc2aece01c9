package io.cinder.coordinator.routine;

import static java.util.Objects.requireNonNull;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredCounter;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.coordinator.transaction.DeferredBeginCommands;
import io.cinder.coordinator.transaction.OpenTransactions;
import io.cinder.coordinator.transaction.TransactionCommitter;
import io.cinder.coordinator.user.JobAuthorizer;
import io.cinder.core.codec.TypeId;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.TableId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.routine.CommitRoutineBatch;
import io.cinder.protocol.routine.JobEpoch;
import io.cinder.protocol.routine.ListRoutineLoads;
import io.cinder.protocol.routine.ListSkippedRecords;
import io.cinder.protocol.routine.RoutineLoadBackup;
import io.cinder.protocol.routine.RoutineLoadJob;
import io.cinder.protocol.routine.TopicOffsets;
import io.cinder.protocol.rpc.Empty;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// The replicated routine loads: their records, their reads and their removal. Confined to the event loop.
public final class RoutineLoadJobs {
    /// Each job with records costs a thread and broker connections on up to `maxTaskCount` nodes.
    private static final int MAX_ACTIVE_JOB_COUNT = 1_000;

    private static final int MAX_ACTIVE_JOB_COUNT_OF_LEVEL_3 = 100;
    /// Stopped jobs stay only for `SHOW ALL ROUTINE LOAD`.
    private static final int MAX_STOPPED_JOB_COUNT = 100;

    /// Deletes the jobs and offsets of a dropped table that cannot be recovered.
    @TypeId(650)
    record RemoveTableJobs(TableId tableId) implements Command<Empty> {}

    /// Records the current columns of its table in a job that an earlier feature level left without them.
    @TypeId(610)
    record RecordJobColumns(long jobId) implements Command<Empty> {}

    private final StateStore store;
    private final CatalogState catalog;
    private final StoredMap<RoutineLoadJob> storedJobs;
    private final Map<Long, RoutineLoadJob> jobsById = new TreeMap<>();
    private final StoredCounter jobIds;
    private final OffsetStore offsets;
    private final JobStatistics statistics;

    public RoutineLoadJobs(StateStore store, CatalogState catalog) {
        this.store = store;
        this.catalog = catalog;
        storedJobs = store.openMap(RecordType.ROUTINE_LOAD, RoutineLoadJob.class);
        storedJobs.forEachValue(job -> jobsById.put(job.getId(), job));
        jobIds = store.openCounter("routineLoadId");
        offsets = new OffsetStore(store);
        statistics = new JobStatistics(store);
        catalog.addChangeListener(this::removeJobsOfDroppedTables);
    }

    public void registerHandlers(
            HandlerRegistry handlers,
            OpenTransactions transactions,
            TransactionCommitter committer,
            DeferredBeginCommands deferredBegins,
            JobAuthorizer authorizer) {
        new JobCommands(store, catalog, this, offsets, authorizer).registerHandlers(handlers);
        handlers.addCommand(
                CommitRoutineBatch.class,
                new BatchCommitter(this, offsets, statistics, transactions, committer, deferredBegins)::commitBatch);
        handlers.addInternalCommand(RemoveTableJobs.class, this::removeTableJobs);
        handlers.addInternalCommand(RecordJobColumns.class, this::recordJobColumns);
        handlers.addRead(ListRoutineLoads.class, this::listJobs);
        handlers.addRead(
                ListSkippedRecords.class,
                read -> new ListSkippedRecords.Response(statistics.listSkippedRecords(read.jobId())));
    }

    public void checkCapacity(int addedJobCount) {
        int maxJobCount = Feature.ROUTINE_LOAD_COUNT.isEnabled(store.getFeatureLevel())
                ? MAX_ACTIVE_JOB_COUNT
                : MAX_ACTIVE_JOB_COUNT_OF_LEVEL_3;
        if (streamActiveJobs().count() + addedJobCount > maxJobCount) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The cluster would exceed the maximum of %d routine loads".formatted(maxJobCount));
        }
    }

    public RoutineLoadBackup exportJobs(TableId tableId) {
        return new RoutineLoadBackup(
                streamActiveJobs()
                        .filter(job -> job.tableId().equals(tableId))
                        .map(job -> store.getFeatureLevel() >= FeatureLevel.LEVEL_3 ? job.withRedactedReason() : job)
                        .toList(),
                offsets.exportOffsets(tableId, this::inferScope));
    }

    /// Adds paused jobs that `userName` owns. A name that is in use gets the job's ID as a suffix.
    public void restoreJobs(TableDescriptor table, RoutineLoadBackup source, String userName) {
        addPausedJobs(table, source, userName, Map.of(), "Restored from a backup");
    }

    /// Like [#restoreJobs], and returns the IDs of the jobs that were running.
    ///
    /// @param tableIds maps the child tables of `source`. A job with any other finds its own by their names.
    public List<Long> addPausedJobs(
            TableDescriptor table,
            RoutineLoadBackup source,
            String userName,
            Map<TableId, TableId> tableIds,
            String reason) {
        List<Long> runningIds = new ArrayList<>();
        source.offsets().forEach(entry -> offsets.restoreOffsets(table.id(), entry));
        long epochMillis = store.getStamp().epochMillis();
        for (RoutineLoadJob job : source.jobs()) {
            String name = job.name();
            while (hasActiveJob(table.databaseId(), name)) {
                name += "_" + getNextJobId();
            }
            if (job.state() == RoutineLoadJob.State.RUNNING) {
                runningIds.add(getNextJobId());
            }
            List<TableId> childIds = job.spec().childTableIds();
            putJob(new RoutineLoadJob(
                    new JobEpoch(getNextJobId(), 1),
                    name,
                    table.id(),
                    userName,
                    job.spec()
                            .withChildTableIds(
                                    tableIds.keySet().containsAll(childIds)
                                            ? childIds.stream()
                                                    .map(id -> requireNonNull(tableIds.get(id)))
                                                    .toList()
                                            : List.of()),
                    RoutineLoadJob.State.PAUSED,
                    reason,
                    epochMillis,
                    epochMillis,
                    job.columnNames(),
                    store.getLogIndexFromLevel3(),
                    recordsColumnTypes() ? job.columnTypes() : Map.of()));
        }
        return runningIds;
    }

    /// Pauses the running jobs of a database, and returns their IDs.
    public List<Long> pauseJobs(DatabaseId databaseId, String reason) {
        List<RoutineLoadJob> running = streamActiveJobs()
                .filter(job -> job.state() == RoutineLoadJob.State.RUNNING && isInDatabase(job, databaseId))
                .toList();
        running.forEach(job -> setState(job, RoutineLoadJob.State.PAUSED, reason));
        return running.stream().map(RoutineLoadJob::getId).toList();
    }

    /// Ignores the jobs that are no longer paused.
    public void resumeJobs(List<Long> ids) {
        ids.forEach(id -> findJob(id)
                .filter(job -> job.state() == RoutineLoadJob.State.PAUSED)
                .ifPresent(job -> setState(job, RoutineLoadJob.State.RUNNING, "")));
    }

    public Set<TableId> collectTablesWithOffsets() {
        return offsets.streamTableIds().collect(Collectors.toSet());
    }

    /// Erases the values in the reasons and the skipped records of the table's jobs.
    public void eraseErrors(TableId tableId) {
        for (RoutineLoadJob job : List.copyOf(jobsById.values())) {
            if (job.listTableIds().contains(tableId)) {
                putJob(job.withRedactedReason());
                statistics.eraseSkippedValues(job.getId());
            }
        }
    }

    long getNextJobId() {
        return jobIds.getValue() + 1;
    }

    boolean hasActiveJob(DatabaseId databaseId, String name) {
        return streamActiveJobs().anyMatch(job -> job.name().equalsIgnoreCase(name) && isInDatabase(job, databaseId));
    }

    /// Returns a command for each dropped table that still has offsets, and for each job that lacks its columns.
    List<Command<?>> planMaintenance() {
        Stream<Command<?>> removals = offsets.streamTableIds()
                .filter(tableId -> catalog.findRetainedTable(tableId).isEmpty())
                .map(RemoveTableJobs::new);
        Stream<Command<?>> upgrades = streamActiveJobs()
                .filter(job -> (job.columnNames().isEmpty() && store.getFeatureLevel() >= FeatureLevel.LEVEL_2)
                        || (job.columnTypes().isEmpty() && recordsColumnTypes()))
                .map(job -> new RecordJobColumns(job.getId()));
        return Stream.concat(removals, upgrades).toList();
    }

    /// Returns no names for a dropped table.
    List<String> listColumnNames(TableId tableId) {
        return catalog.findTable(tableId).stream()
                .flatMap(table -> table.getDescriptor().getSchema().getVisibleColumns().stream())
                .map(Column::name)
                .toList();
    }

    /// Returns no types for a dropped table, or below feature level 3.
    Map<String, DataType> listColumnTypes(TableId tableId) {
        Map<String, DataType> types = new TreeMap<>();
        catalog.findTable(tableId).filter(_ -> recordsColumnTypes()).stream()
                .flatMap(table -> table.getDescriptor().getSchema().getVisibleColumns().stream())
                .forEach(column -> types.put(column.name(), column.type()));
        return types;
    }

    /// Derives the scope from the retained jobs. Without any, it returns the scope that skips no records.
    OffsetStore.Scope inferScope(OffsetStore.Key key) {
        List<RoutineLoadJob> retained = jobsById.values().stream()
                .filter(job -> OffsetStore.Key.of(job).equals(key))
                .toList();
        return retained.isEmpty()
                        || retained.stream()
                                .anyMatch(job -> job.spec().partitions().isEmpty())
                ? OffsetStore.Scope.ALL_PARTITIONS
                : OffsetStore.Scope.LISTED_PARTITIONS;
    }

    public Optional<RoutineLoadJob> findJob(long jobId) {
        return Optional.ofNullable(jobsById.get(jobId));
    }

    /// Returns the job if `epoch` is still its current one.
    Optional<RoutineLoadJob> findJobInEpoch(JobEpoch epoch) {
        return findJob(epoch.jobId()).filter(job -> job.epoch().equals(epoch));
    }

    Stream<RoutineLoadJob> streamActiveJobs() {
        return jobsById.values().stream().filter(RoutineLoadJob::isActive);
    }

    boolean isInDatabase(RoutineLoadJob job, DatabaseId databaseId) {
        return catalog.findTable(job.tableId())
                .filter(table -> table.getDescriptor().databaseId().equals(databaseId))
                .isPresent();
    }

    /// Returns the offsets of the partitions that `job` consumes.
    TopicOffsets getOffsets(RoutineLoadJob job) {
        TopicOffsets stored = offsets.getOffsets(job);
        return job.spec().partitions().isEmpty() ? stored : stored.selectPartitions(job.spec()::consumesPartition);
    }

    TopicOffsets selectOffsets(RoutineLoadJob job, List<Integer> partitions) {
        return offsets.selectOffsets(job, partitions);
    }

    void putJob(RoutineLoadJob job) {
        jobIds.advanceTo(job.getId());
        jobsById.put(job.getId(), job);
        storedJobs.putValue(job.getId(), job);
        List<RoutineLoadJob> stoppedJobs =
                jobsById.values().stream().filter(other -> !other.isActive()).toList();
        if (stoppedJobs.size() > MAX_STOPPED_JOB_COUNT) {
            removeJob(Collections.min(stoppedJobs, Comparator.comparingLong(RoutineLoadJob::changeEpochMillis)));
        }
    }

    void setState(RoutineLoadJob job, RoutineLoadJob.State state, String reason) {
        putJob(job.withState(state, reason, store.getStamp().epochMillis()));
    }

    private ListRoutineLoads.Response listJobs(ListRoutineLoads read) {
        return new ListRoutineLoads.Response(jobsById.values().stream()
                .filter(job -> read.jobName() == null || job.name().equalsIgnoreCase(read.jobName()))
                .filter(job -> isInDatabase(job, read.databaseId()))
                .map(job -> {
                    JobStatistics.Totals totals = statistics.getTotals(job.getId());
                    return new ListRoutineLoads.JobStatus(
                            job, getOffsets(job), totals.counters(), totals.commitCount());
                })
                .toList());
    }

    private void recordJobColumns(RecordJobColumns command) {
        findJob(command.jobId())
                .filter(job -> job.columnNames().isEmpty())
                .ifPresent(job -> putJob(job.withColumnNames(listColumnNames(job.tableId()))));
        findJob(command.jobId())
                .filter(job -> job.columnTypes().isEmpty() && recordsColumnTypes())
                .ifPresent(job -> putJob(job.withColumnTypes(listColumnTypes(job.tableId()))));
    }

    private boolean recordsColumnTypes() {
        return store.getFeatureLevel() >= FeatureLevel.LEVEL_3;
    }

    private void removeTableJobs(RemoveTableJobs command) {
        jobsById.values().stream()
                .filter(job -> job.tableId().equals(command.tableId()))
                .toList()
                .forEach(this::removeJob);
        offsets.removeTable(command.tableId());
    }

    /// The offsets stay, so a new job continues from them after a `RECOVER`.
    private void removeJobsOfDroppedTables() {
        if (store.getFeatureLevel() >= FeatureLevel.LEVEL_2) {
            jobsById.values().stream()
                    .filter(job -> catalog.findTable(job.tableId()).isEmpty())
                    .toList()
                    .forEach(this::removeJob);
        }
    }

    private void removeJob(RoutineLoadJob job) {
        jobsById.remove(job.getId());
        storedJobs.deleteValue(job.getId());
        statistics.removeJob(job.getId());
    }
}
