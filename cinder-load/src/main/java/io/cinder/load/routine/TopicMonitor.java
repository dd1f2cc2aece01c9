package io.cinder.load.routine;

import io.cinder.core.error.CinderException;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.routine.AddTopicPartitions;
import io.cinder.protocol.routine.JobEpoch;
import io.cinder.protocol.routine.PollRoutineTasks;
import io.cinder.protocol.routine.RoutineLoadJob;
import io.cinder.protocol.routine.TopicOffsets;
import io.cinder.protocol.rpc.Empty;
import java.time.Duration;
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

    /// A topic is idle once its offsets and its end have stayed for this many intervals, and is then checked only once
    /// in as many.
    private static final int IDLE_INTERVAL_COUNT = 10;

    /// Far below the week after which brokers delete the offsets of a group without commits.
    private static final long MAX_MIRROR_AGE_NANOS = Duration.ofHours(1).toNanos();

    private final TaskContext context;
    private final RoutineLoadJob job;
    private final EventLog log;
    private TopicOffsets offsets;
    private @Nullable String databaseName;
    private String lastError = "";
    private boolean stopped;
    private Map<Integer, Long> lastEndOffsets = Map.of();
    private @Nullable TopicOffsets mirroredOffsets;
    private long mirrorNanos;
    private int unchangedIntervalCount;

    TopicMonitor(TaskContext context, PollRoutineTasks.Assignment assignment) {
        this.context = context;
        job = assignment.job();
        offsets = assignment.offsets();
        log = context.connector().connect(job.spec());
    }

    JobEpoch getEpoch() {
        return job.epoch();
    }

    void setOffsets(TopicOffsets storedOffsets) {
        if (!storedOffsets.equals(offsets)) {
            unchangedIntervalCount = 0;
        }
        offsets = storedOffsets;
    }

    /// Checks the topic now, and then periodically until [#stop].
    void runChecks() {
        if (stopped) {
            return;
        }
        if (++unchangedIntervalCount > IDLE_INTERVAL_COUNT && unchangedIntervalCount % IDLE_INTERVAL_COUNT != 0) {
            scheduleCheck(lastError);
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
        if (!error.equals(lastError)) {
            unchangedIntervalCount = 0;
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
                .thenCompose(_ -> mirrorOffsets(groupId));
    }

    private CompletableFuture<Void> mirrorOffsets(String groupId) {
        TopicOffsets current = offsets;
        long nowNanos = context.getScheduler().getNanoTime();
        if (current.equals(mirroredOffsets) && nowNanos - mirrorNanos < MAX_MIRROR_AGE_NANOS) {
            return CompletableFuture.allOf();
        }
        return log.mirrorOffsets(groupId, current).thenRun(() -> {
            mirroredOffsets = current;
            mirrorNanos = nowNanos;
        });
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
        if (!endOffsets.equals(lastEndOffsets)) {
            lastEndOffsets = endOffsets;
            unchangedIntervalCount = 0;
        }
        if (!stopped) {
            context.metrics()
                    .putJob(new RoutineLoadMetrics.JobSample(database, job, offsets, offsets.computeLags(endOffsets)));
        }
    }
}
