package io.cinder.coordinator.consensus;

import io.cinder.core.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Decides how long a member waits for silent peers before it causes an election. Confined to the event loop.
///
/// Syncs, snapshots and the replay of the log block the event loop, and all members do the same work. So a member whose
/// own tasks are slow allows its peers as much time: it would be no better as the leader. It still votes after the
/// usual timeout, so that it does not delay an election that a fast member starts.
final class FailureDetector {
    private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);
    private static final long MIN_TIMEOUT_NANOS = RaftTiming.HEARTBEAT_TIMEOUT.toNanos();
    /// Gives 4.8 s, which is below the time after which a node counts as dead.
    private static final int MAX_DOUBLING_COUNT = 3;
    private static final long MAX_TIMEOUT_NANOS = MIN_TIMEOUT_NANOS << MAX_DOUBLING_COUNT;
    /// A peer may run several slow tasks in a row. Tasks of up to 150 ms, as in a cold JVM, then delay no failover.
    private static final int TIMEOUT_PER_TASK_DURATION = 4;
    /// Longer than the gaps between the slow syncs of a saturated disk.
    private static final long MEMORY_NANOS = Duration.ofSeconds(30).toNanos();

    /// A task that applies more entries restores or replays the log, which a running leader need not do.
    private static final int MAX_CURRENT_ENTRY_COUNT = 128;

    private record SlowTask(long endNanos, long durationNanos) {}

    private final Scheduler scheduler;
    private final int snapshotEntryCount;
    private final Deque<SlowTask> slowTasks = new ArrayDeque<>();
    private int candidacyCount;

    FailureDetector(Scheduler scheduler, ConsensusConfig config) {
        this.scheduler = scheduler;
        this.snapshotEntryCount = config.snapshotEntryCount();
    }

    void recordTask(long durationNanos, long appliedEntryCount, boolean leaderKnown) {
        if (TIMEOUT_PER_TASK_DURATION * durationNanos > MIN_TIMEOUT_NANOS
                && appliedEntryCount <= MAX_CURRENT_ENTRY_COUNT) {
            LOG.warn(
                    "A Raft task took durationMillis={}, which can delay a failover",
                    TimeUnit.NANOSECONDS.toMillis(durationNanos));
            slowTasks.add(new SlowTask(scheduler.getNanoTime(), durationNanos));
        }
        while (!slowTasks.isEmpty()
                && scheduler.getNanoTime() - slowTasks.element().endNanos() >= MEMORY_NANOS) {
            slowTasks.remove();
        }
        if (leaderKnown) {
            candidacyCount = 0;
        }
    }

    /// @param unappliedEntryCount after a restart of all members, the new leader is silent while it applies as many
    boolean isLeaderOverdue(long silenceNanos, long unappliedEntryCount) {
        long replayNanos = MAX_TIMEOUT_NANOS / snapshotEntryCount * Math.min(unappliedEntryCount, snapshotEntryCount);
        // One slow task may have been a pause of this process.
        return silenceNanos >= Math.max(computeTimeoutNanos(/* ignoredTaskCount= */ 1), replayNanos);
    }

    /// A leader cannot tell slow followers from lost ones, and gains nothing by resigning early: lost followers elect
    /// another leader, and clients find it.
    static boolean isQuorumOverdue(long silenceNanos) {
        return silenceNanos >= MAX_TIMEOUT_NANOS;
    }

    /// Returns how long a candidate waits for votes. Each voter first syncs the new term, so a fixed timeout could end
    /// every election too early.
    Duration startCandidacy(Duration initialTimeout) {
        long backoffNanos = MIN_TIMEOUT_NANOS << Math.min(candidacyCount++, MAX_DOUBLING_COUNT);
        return initialTimeout.multipliedBy(
                Math.max(backoffNanos, computeTimeoutNanos(/* ignoredTaskCount= */ 0)) / MIN_TIMEOUT_NANOS);
    }

    private long computeTimeoutNanos(int ignoredTaskCount) {
        long durationNanos = slowTasks.stream()
                .map(SlowTask::durationNanos)
                .sorted(Comparator.reverseOrder())
                .skip(ignoredTaskCount)
                .findFirst()
                .orElse(0L);
        return Math.clamp(TIMEOUT_PER_TASK_DURATION * durationNanos, MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
    }
}
