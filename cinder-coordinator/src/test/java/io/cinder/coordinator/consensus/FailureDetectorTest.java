package io.cinder.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.testkit.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
    private static final long TASK_NANOS = Duration.ofMillis(500).toNanos();

    private final FailureDetector detector = new FailureDetector(
            new Simulation(1).addProcess("coordinator").getEnvironment().scheduler(), ConsensusConfig.DEFAULT);

    @Test
    void extendsTimeoutAfterSlowSyncs() {
        detector.recordTask(TASK_NANOS, 0, true);
        detector.recordTask(TASK_NANOS, 3, true);

        assertThat(detector.isLeaderOverdue(3 * TASK_NANOS, 0)).isFalse();
        assertThat(detector.isLeaderOverdue(4 * TASK_NANOS, 0)).isTrue();
    }

    @Test
    void keepsTimeoutAfterRestoringSnapshotAndReplayingLog() {
        detector.recordTask(TASK_NANOS, 20_000, false);
        detector.recordTask(TASK_NANOS, 1_000, true);

        assertThat(detector.isLeaderOverdue(RaftTiming.HEARTBEAT_TIMEOUT.toNanos(), 0))
                .isTrue();
    }
}
