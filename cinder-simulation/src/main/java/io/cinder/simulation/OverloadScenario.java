package io.cinder.simulation;

import io.cinder.simulation.cluster.ScaledMachine;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.workload.BacklogWorkload;
import io.cinder.simulation.workload.PromiseViolation;
import io.cinder.simulation.workload.PromiseViolation.Promise;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// One seed's run on nodes of limited speed: a control with few pushes at a time measures their capacity, and then all
/// gateways push at once and retry blindly.
///
/// Every 20 s must confirm at least 85% as many rows as in the control. Processors and disks have a cost per byte; the
/// event loop and the network have none.
final class OverloadScenario {
    private static final Logger LOG = LoggerFactory.getLogger(OverloadScenario.class);
    private static final int CONTROL_BATCH_COUNT = 80;
    private static final int CONTROL_GATEWAY_COUNT = 12;
    private static final int BURST_BATCH_COUNT = 480;

    /// Two timeouts of a gateway, so that each window holds its retries.
    private static final Duration WINDOW = Duration.ofSeconds(20);

    private static final double MIN_GOODPUT_RATIO = 0.85;
    private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(60);

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final BacklogWorkload workload;

    OverloadScenario(Simulation simulation) {
        this.simulation = simulation;
        this.cluster = ScaledMachine.createCluster(simulation);
        this.workload = new BacklogWorkload(cluster, BURST_BATCH_COUNT);
    }

    ClusterScenario.Summary runPhases() {
        cluster.start();
        workload.createTable();
        checkProgress(measureCapacity());
        var check = new ConvergenceCheck(cluster);
        if (!simulation.tryRunUntil(() -> check.findReservedMemory().isEmpty(), CLEANUP_TIMEOUT)) {
            throw new PromiseViolation(
                    Promise.BOUNDED, check.findReservedMemory().orElseThrow());
        }
        return new ClusterScenario.Summary(
                simulation.getTraceHash(),
                Duration.ofNanos(simulation.getNanoTime()),
                /* faultCount= */ 0,
                CONTROL_BATCH_COUNT + BURST_BATCH_COUNT,
                /* answeredReadCount= */ 0,
                /* invalidRecordCount= */ 0,
                /* rewriteCount= */ 0,
                0);
    }

    /// Returns the rows that the control confirms per window.
    private double measureCapacity() {
        long startNanos = simulation.getNanoTime();
        workload.startGateways(CONTROL_BATCH_COUNT, CONTROL_GATEWAY_COUNT);
        double rowCount = (double) workload.getUnconfirmedRowCount();
        simulation.runUntil(this::isConfirmed);
        return rowCount * WINDOW.toNanos() / (simulation.getNanoTime() - startNanos);
    }

    /// Every window at whose end gateways still wait must confirm nearly as many rows as the control. The
    /// offered load never falls below that of the control, and the extra batches must not starve the last ones of
    /// the burst.
    private void checkProgress(double controlRowCount) {
        workload.startGateways(BURST_BATCH_COUNT, BURST_BATCH_COUNT);
        workload.setMinGatewayCount(CONTROL_GATEWAY_COUNT);
        double maxWindowCount = workload.getUnconfirmedRowCount() / (MIN_GOODPUT_RATIO * controlRowCount);
        long previousRowCount = workload.getConfirmedRowCount();
        boolean isEndDue = false;
        for (int windowCount = 1; !simulation.tryRunUntil(this::isConfirmed, WINDOW); windowCount++) {
            double goodputRatio = (workload.getConfirmedRowCount() - previousRowCount) / controlRowCount;
            previousRowCount = workload.getConfirmedRowCount();
            String state = "goodputRatio=%.2f with unconfirmedRowCount=%d"
                    .formatted(goodputRatio, workload.getUnconfirmedRowCount());
            LOG.info("A window of the burst has {}", state);
            if (goodputRatio < MIN_GOODPUT_RATIO || windowCount > maxWindowCount || isEndDue) {
                throw new PromiseViolation(Promise.PROGRESS, "%s: %s".formatted(simulation, state));
            }
            isEndDue = workload.getUnconfirmedRowCount() < MIN_GOODPUT_RATIO * controlRowCount;
        }
    }

    private boolean isConfirmed() {
        return workload.getUnconfirmedRowCount() == 0;
    }
}
