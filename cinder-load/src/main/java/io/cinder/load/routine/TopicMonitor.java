package io.cinder.load.routine;

import io.cinder.core.error.CinderException;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.routine.AddTopicPartitions;
import io.cinder.protocol.routine.PollRoutineTasks;
import io.cinder.protocol.routine.RoutineLoadJob;
import io.cinder.protocol.routine.TopicOffsets;
import io.cinder.protocol.rpc.Empty;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Watches the topic of one job epoch, also while the job is paused: it finds new partitions and a recreated
/// topic, exports the lag, and mirrors the offsets. It belongs to the event loop.
final class TopicMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(TopicMonitor.class);

    private final TaskContext context;
    private final RoutineLoadJob job;
    private final EventLog log;
    private TopicOffsets offsets;
    private @Nullable String databaseName;
    private String lastError = "";
    private boolean stopped;

    TopicMonitor(TaskContext context, PollRoutineTasks.Assignment assignment) {
        this.context = context;
        job = assignment.job();
        offsets = assignment.offsets();
        log = context.connector().connect(job.spec());
    }

    void setOffsets(TopicOffsets storedOffsets) {
        offsets = storedOffsets;
    }

    /// Checks the topic now, and then periodically until [#stop].
    void runChecks() {
        if (stopped) {
            return;
        }
        CompletableFuture<?> check = databaseName == null ? readDatabaseName() : checkTopic(databaseName);
        Futures.addCallback(
                check, context.getScheduler(), _ -> scheduleCheck(""), failure -> scheduleCheck(failure.getMessage()));
    }

    void stop() {
        stopped = true;
        log.close();
        context.metrics().removeJob(job.getId());
    }

    private void scheduleCheck(String error) {
        if (!error.isEmpty() && lastError.isEmpty() && !stopped) {
            LOG.warn("Cannot monitor the topic of routineLoad={}: {}", job.name(), error);
        }
        lastError = error;
        context.getScheduler().schedule(context.config().monitorInterval(), this::runChecks);
    }

    private CompletableFuture<?> readDatabaseName() {
        return context.readTarget(job).thenAccept(target -> {
            databaseName = target.databaseName();
            exportMetrics(target.databaseName(), Map.of());
        });
    }

    private CompletableFuture<?> checkTopic(String database) {
        String groupId = job.spec()
                .sourceProperties()
                .getOrDefault("property.group.id", "cinder." + database + "." + job.name());
        return log.describeTopic()
                .thenCompose(this::applyTopic)
                .thenCompose(_ -> log.findOffsets(offsets.positions().keySet(), new EventLog.OffsetQuery.End()))
                // An unknown lag is absent from the metrics, because an old value could hide a growing backlog.
                .whenComplete(
                        (endOffsets, _) -> exportMetrics(database, Objects.requireNonNullElse(endOffsets, Map.of())))
                .thenCompose(_ -> log.mirrorOffsets(groupId, offsets));
    }

    private CompletableFuture<Empty> applyTopic(EventLog.Topic topic) {
        try {
            topic.checkIdentity(offsets);
        } catch (CinderException discontinuity) {
            if (job.state() == RoutineLoadJob.State.RUNNING) {
                context.pauseJob(job, offsets, discontinuity.getMessage());
            }
            throw discontinuity;
        }
        return offsets.positions().keySet().containsAll(job.spec().listPartitions(topic.partitionCount()))
                ? CompletableFuture.completedFuture(Empty.INSTANCE)
                : context.callCoordinator(new AddTopicPartitions(job.epoch(), topic.partitionCount()));
    }

    private void exportMetrics(String database, Map<Integer, Long> endOffsets) {
        if (!stopped) {
            context.metrics()
                    .putJob(new RoutineLoadMetrics.JobSample(database, job, offsets, offsets.computeLags(endOffsets)));
        }
    }
}
