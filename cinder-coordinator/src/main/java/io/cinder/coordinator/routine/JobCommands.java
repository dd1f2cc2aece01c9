package io.cinder.coordinator.routine;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.SizeLimit;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.user.JobAuthorizer;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.routine.AddTopicPartitions;
import io.cinder.protocol.routine.AlterRoutineLoad;
import io.cinder.protocol.routine.CreateRoutineLoad;
import io.cinder.protocol.routine.JobEpoch;
import io.cinder.protocol.routine.OffsetRequest;
import io.cinder.protocol.routine.ReportJobError;
import io.cinder.protocol.routine.RoutineLoadJob;
import io.cinder.protocol.routine.RoutineLoadJob.State;
import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.routine.SetRoutineLoadState;
import io.cinder.protocol.routine.TopicOffsets;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.user.Privilege;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/// The commands that create and change routine loads. Confined to the event loop.
final class JobCommands {
    private static final SizeLimit PROPERTY_BYTES =
            new SizeLimit("The size in bytes of the routine load's properties", 256 << 10, "shorten them");
    private static final SizeLimit OFFSET_GROUP_LENGTH =
            new SizeLimit("The length of offset_group", 256, "choose a shorter name");
    private static final SizeLimit OFFSET_COUNT = new SizeLimit(
            "The count of stored partition offsets",
            500_000,
            "reuse an offset_group, or drop tables that have unused ones");

    private final StateStore store;
    private final CatalogState catalog;
    private final RoutineLoadJobs jobs;
    private final OffsetStore offsets;
    private final JobAuthorizer authorizer;

    JobCommands(
            StateStore store,
            CatalogState catalog,
            RoutineLoadJobs jobs,
            OffsetStore offsets,
            JobAuthorizer authorizer) {
        this.store = store;
        this.catalog = catalog;
        this.jobs = jobs;
        this.offsets = offsets;
        this.authorizer = authorizer;
    }

    void registerHandlers(HandlerRegistry handlers) {
        handlers.addDdlCommand(CreateRoutineLoad.class, this::createJob);
        handlers.addDdlCommand(AlterRoutineLoad.class, this::alterJob);
        handlers.addPrecondition(CreateRoutineLoad.class, this::checkNewJobSize);
        handlers.addPrecondition(AlterRoutineLoad.class, this::checkAlteredJobSize);
        handlers.addDdlCommand(SetRoutineLoadState.class, this::setState);
        handlers.addCommand(ReportJobError.class, this::pauseAfterError);
        handlers.addCommand(AddTopicPartitions.class, this::addPartitions);
        authorizer.addRevocationListener(this::pauseUnauthorizedJobs);
    }

    private void checkNewJobSize(CreateRoutineLoad command) {
        RoutineLoadSpec spec = command.spec();
        PROPERTY_BYTES.checkValue(computePropertyBytes(spec));
        if (!offsets.hasOffsets(OffsetStore.Key.of(command.tableId(), spec))) {
            OFFSET_GROUP_LENGTH.checkValue(spec.offsetGroup().length());
            OFFSET_COUNT.checkGrowth(
                    offsets.countOffsets(),
                    spec.listPartitions(command.start().partitionCount()).size());
        }
    }

    private void checkAlteredJobSize(AlterRoutineLoad command) {
        long currentBytes = jobs.findJobInEpoch(command.epoch())
                .map(job -> computePropertyBytes(job.spec()))
                .orElse(0L);
        PROPERTY_BYTES.checkGrowth(currentBytes, computePropertyBytes(command.spec()) - currentBytes);
    }

    private static long computePropertyBytes(RoutineLoadSpec spec) {
        return TableDefinition.computePropertyBytes(spec.properties())
                + TableDefinition.computePropertyBytes(spec.sourceProperties());
    }

    private void pauseUnauthorizedJobs() {
        for (RoutineLoadJob job : jobs.streamActiveJobs().toList()) {
            authorizer
                    .findDenial(job.userName(), Privilege.LOAD, job.listTableIds())
                    .filter(_ -> job.state() == State.RUNNING)
                    .ifPresent(denial -> jobs.setState(job, State.PAUSED, denial));
        }
    }

    private void createJob(CreateRoutineLoad command) {
        authorizer.checkPrivilege(command.userName(), Privilege.ADMIN, command.tableId());
        JobAuthorizer.checkAbsent(authorizer.findDenial(
                command.userName(), Privilege.LOAD, command.spec().childTableIds()));
        DatabaseId databaseId =
                catalog.getTable(command.tableId()).getDescriptor().databaseId();
        if (jobs.hasActiveJob(databaseId, command.name())) {
            throw new CinderException(
                    ErrorCode.ALREADY_EXISTS, "Routine load '%s' already exists".formatted(command.name()));
        }
        jobs.checkCapacity(1);
        long epochMillis = store.getStamp().epochMillis();
        var job = new RoutineLoadJob(
                new JobEpoch(jobs.getNextJobId(), 1),
                command.name(),
                command.tableId(),
                command.userName(),
                command.spec(),
                State.RUNNING,
                "",
                epochMillis,
                epochMillis,
                store.getFeatureLevel() >= FeatureLevel.LEVEL_2 ? jobs.listColumnNames(command.tableId()) : List.of(),
                store.getLogIndexFromLevel3(),
                jobs.listColumnTypes(command.tableId()));
        setStart(job, command.start());
        jobs.putJob(job);
    }

    private void alterJob(AlterRoutineLoad command) {
        RoutineLoadJob job = jobs.findJobInEpoch(command.epoch())
                .filter(current -> current.state() == State.PAUSED)
                .orElseThrow(() -> new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "Only a paused routine load can be altered, by one statement at a time"));
        authorizer.checkPrivilege(command.userName(), Privilege.ADMIN, job.tableId());
        JobAuthorizer.checkAbsent(authorizer.findDenial(
                command.userName(), Privilege.LOAD, command.spec().childTableIds()));
        RoutineLoadJob altered = job.withDefinition(command.userName(), store.getLogIndexFromLevel3(), command.spec())
                .withColumnTypes(jobs.listColumnTypes(job.tableId()));
        if (!OffsetStore.Key.of(altered).equals(OffsetStore.Key.of(job))
                || !altered.spec().partitions().equals(job.spec().partitions())) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "The topic, partitions and offset_group of a routine load cannot change; stop it and create another");
        }
        if (command.start() != null) {
            setStart(altered, command.start());
        }
        jobs.putJob(altered);
    }

    /// Changes nothing if it throws.
    private void setStart(RoutineLoadJob job, OffsetRequest request) {
        OffsetStore.Key key = OffsetStore.Key.of(job);
        List<Integer> partitions = job.spec().listPartitions(request.partitionCount());
        // A new topic ID discards the offsets of all partitions, so it affects jobs on other partitions too.
        boolean affectsAllPartitions = offsets.hasOtherTopicId(key, request.topicId());
        Optional<RoutineLoadJob> conflictingJob = jobs.streamActiveJobs()
                .filter(other -> other.getId() != job.getId()
                        && OffsetStore.Key.of(other).equals(key))
                .filter(other -> affectsAllPartitions || partitions.stream().anyMatch(other.spec()::consumesPartition))
                .findFirst();
        if (conflictingJob.isPresent()) {
            throw new CinderException(
                    ErrorCode.ALREADY_EXISTS,
                    "Routine load '%s' already loads topic '%s' into this table; stop it, or set offset_group to a new name to load the records twice"
                            .formatted(conflictingJob.get().name(), key.topic()));
        }
        offsets.applyRequest(key, job.spec(), request, jobs.inferScope(key));
    }

    private void setState(SetRoutineLoadState command) {
        RoutineLoadJob job = jobs.findJob(command.jobId())
                .filter(RoutineLoadJob::isActive)
                .orElseThrow(() -> new CinderException(
                        ErrorCode.JOB_NOT_FOUND,
                        "The routine load with jobId=%d has stopped".formatted(command.jobId())));
        if (command.state() == State.RUNNING) {
            JobAuthorizer.checkAbsent(authorizer.findDenial(job.userName(), Privilege.LOAD, job.listTableIds()));
        }
        if (job.state() != command.state()) {
            jobs.setState(
                    job,
                    command.state(),
                    command.state() == State.RUNNING ? "" : "Requested by user " + command.userName());
        }
    }

    private Empty pauseAfterError(ReportJobError report) {
        jobs.findJobInEpoch(report.epoch())
                .filter(job ->
                        job.state() == State.RUNNING && offsets.getOffsets(job).containsOffsets(report.offsets()))
                .ifPresent(job -> jobs.setState(job, State.PAUSED, report.reason()));
        return Empty.INSTANCE;
    }

    /// A new partition starts at 0, not at its first retained offset, so that retention cannot skip records
    /// silently.
    private Empty addPartitions(AddTopicPartitions command) {
        jobs.findJobInEpoch(command.epoch()).ifPresent(job -> {
            TopicOffsets stored = offsets.getOffsets(job);
            Map<Integer, TopicOffsets.Position> positions = new TreeMap<>(stored.positions());
            job.spec()
                    .listPartitions(command.partitionCount())
                    .forEach(partition -> positions.putIfAbsent(partition, TopicOffsets.Position.of(0)));
            offsets.putOffsets(OffsetStore.Key.of(job), new TopicOffsets(stored.topicId(), positions));
        });
        return Empty.INSTANCE;
    }
}
