package io.cinder.bench.scenario;

import com.google.common.base.CaseFormat;
import java.time.Duration;

/// What a benchmark run does, and the defaults of the options that depend on it.
enum Scenario {
    STEADY(8, 1_000_000, 32, 30),
    QUERIES(8, 1_000_000, 32, 0),
    PAUSE_NODE(50, 64_000, 32, 20),
    SLOW_NODE(50, 64_000, 32, 20),
    KILL_NODE(50, 64_000, 32, 10),
    PAUSE_LEADER(50, 64_000, 32, 10),
    KILL_LEADER(50, 64_000, 32, 10),
    KILL_ALL(50, 64_000, 32, 10),
    TINY_LOADS(50, 1_000, 1, 60),
    RETRY_OVERLAP(1, 50_000_000, 30, 0),
    SHORT_TIMEOUT(1, 50_000_000, 30, 0),
    OVERLOAD(32, 1_000_000, 32, 10),
    RECONNECT_BURST(4, 1_000_000, 32, 10),
    KAFKA(8, 1_000_000, 32, 15),
    FILE_LOAD(16, 1_000_000, 32, 15),
    SOAK(8, 64_000, 32, 1_800),
    MANY_REPLICAS(4, 1_000_000, 32, 20),
    ROLLING_RESTART(8, 64_000, 32, 10),
    NODE_LOSS(8, 1_000_000, 256, 20),
    RACK_LOSS(8, 64_000, 32, 10),
    REPLACE_NODE(8, 64_000, 32, 10),
    DAY(8, 2_500_000, 32, 1_200);

    final int clientCount;
    final long batchBytes;
    final int bucketCount;
    final Duration duration;

    Scenario(int clientCount, long batchBytes, int bucketCount, int durationSeconds) {
        this.clientCount = clientCount;
        this.batchBytes = batchBytes;
        this.bucketCount = bucketCount;
        duration = Duration.ofSeconds(durationSeconds);
    }

    /// Returns whether a [LatencyBaseline] sets the limits of this scenario.
    boolean hasLatencyBaseline() {
        return this == PAUSE_NODE || this == SLOW_NODE || this == KILL_NODE || this == FILE_LOAD;
    }

    void run(BenchContext context) {
        switch (this) {
            case STEADY -> new SteadyScenario(context).run();
            case QUERIES -> new QueriesScenario(context).run();
            case PAUSE_NODE -> new NodeFaultScenario(context).runPause();
            case SLOW_NODE -> new NodeFaultScenario(context).runSlowdown();
            case KILL_NODE -> new NodeFaultScenario(context).runKill();
            case PAUSE_LEADER -> new OutageScenario(context).runLeaderPause();
            case KILL_LEADER -> new OutageScenario(context).runLeaderKill();
            case KILL_ALL -> new OutageScenario(context).runClusterKill();
            case TINY_LOADS -> new TinyLoadsScenario(context).run();
            case RETRY_OVERLAP -> new RetryScenario(context).runOverlap();
            case SHORT_TIMEOUT -> new RetryScenario(context).runShortTimeout();
            case OVERLOAD -> new OverloadScenario(context).run();
            case RECONNECT_BURST -> new ReconnectBurstScenario(context).run();
            case KAFKA -> new KafkaScenario(context).run();
            case FILE_LOAD -> new FileLoadScenario(context).run();
            case SOAK -> new SoakScenario(context).run();
            case MANY_REPLICAS -> new ManyReplicasScenario(context).run();
            case ROLLING_RESTART -> new MaintenanceScenario(context).runRollingRestart();
            case NODE_LOSS -> new NodeLossScenario(context).run();
            case RACK_LOSS -> new MaintenanceScenario(context).runRackLoss();
            case REPLACE_NODE -> new MaintenanceScenario(context).runNodeReplacement();
            case DAY -> new DayScenario(context).run();
        }
    }

    @Override
    public String toString() {
        return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_HYPHEN, name());
    }
}
