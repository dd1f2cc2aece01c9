package io.cinder.load.routine;

import com.google.common.base.Ascii;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.load.Loader;
import io.cinder.load.transform.RowMapping;
import io.cinder.load.view.ViewAggregator;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.routine.ReportJobError;
import io.cinder.protocol.routine.RoutineLoadJob;
import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.routine.SkippedRecord;
import io.cinder.protocol.routine.TopicOffsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// What the routine load tasks of one node share.
record TaskContext(Loader loader, EventLog.Connector connector, RoutineLoadConfig config, RoutineLoadMetrics metrics) {
    private static final Logger LOG = LoggerFactory.getLogger(TaskContext.class);
    /// Outlasts an election. Every caller tries again later.
    private static final Duration COORDINATOR_TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_REASON_LENGTH = 2_000;

    Scheduler getScheduler() {
        return loader.node().environment().scheduler();
    }

    <R> CompletableFuture<R> callCoordinator(LeaderRequest<R> request) {
        return loader.node().coordinator().call(request, COORDINATOR_TIMEOUT);
    }

    CompletableFuture<JobTables> readTarget(RoutineLoadJob job) {
        return loader.node()
                .metadata()
                .takeSnapshot(List.of(), COORDINATOR_TIMEOUT)
                .thenApply(snapshot -> {
                    TableDescriptor table = snapshot.catalog()
                            .findTable(job.tableId())
                            .orElseThrow(() -> new CinderException(
                                    ErrorCode.TABLE_NOT_FOUND,
                                    "The table of routine load '%s' was dropped".formatted(job.name())));
                    return JobTables.resolveIds(snapshot.catalog(), table, job.spec());
                });
    }

    <T> CompletableFuture<T> submitWork(Callable<T> work) {
        return loader.node().environment().workers().submit(WorkClass.LOAD, work);
    }

    CompletableFuture<EventEncoder.Result> encodeEvents(
            RoutineLoadSpec spec,
            PendingEvents events,
            Supplier<RowMapping> mapping,
            List<List<ViewAggregator>> viewsByTable,
            BooleanSupplier isCancelled) {

        int maxPartitionCount = loader.transactions().getConfig().maxNewPartitionCount();
        return loader.pipelines().submitTask(spec, workspace -> {
            workspace.setCancellation(isCancelled);
            return new EventEncoder(workspace, viewsByTable)
                    .encodeEvents(events, mapping.get(), spec.errorTolerance(), maxPartitionCount);
        });
    }

    /// Asks the coordinator to pause `job`. If the request is lost, the error recurs and is reported again.
    void pauseJob(RoutineLoadJob job, TopicOffsets offsets, String reason) {
        LOG.warn(
                "Pausing routineLoad={} jobId={}: {}",
                job.name(),
                job.getId(),
                SkippedRecord.redactPauseReason(reason));

        Futures.addCallback(
                callCoordinator(
                        new ReportJobError(job.epoch(), offsets, Ascii.truncate(reason, MAX_REASON_LENGTH, "..."))),
                getScheduler(),
                _ -> {},
                failure -> LOG.warn("Cannot pause routineLoad={} yet: {}", job.name(), failure.getMessage()));
    }
}
