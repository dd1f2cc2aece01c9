package io.cinder.bench.verify;

import io.cinder.bench.history.HistoryEvent;
import io.cinder.tools.cluster.DiskState;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/// Injects faults one after another, in rounds that each contain every fault once, in a seeded order.
///
/// The cluster must recover fully between two faults. So at most one disk of a replica group is lost at a time, which
/// is what durability is promised for.
final class FaultInjector {
    /// From shorter than a heartbeat interval to longer than the timeouts that detect a failure.
    private static final int MIN_FAULT_MILLIS = 300;

    private static final int MAX_FAULT_MILLIS = 4_000;

    /// Far above the second that is promised, so that only a stall reaches it, even on a saturated machine.
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

    /// The maximum age of the figures of `GET /api/cluster`.
    private static final Duration MAX_STATUS_AGE = Duration.ofSeconds(2);

    private final VerifyContext context;
    private final LocalCluster cluster;
    private final RandomGenerator random;
    private final ProcessOutages outages;
    private final Consumer<String> onFault;

    /// The victims of the last fault that leaves a majority, nodes first.
    private List<LocalProcess> downProcesses = List.of();

    FaultInjector(
            VerifyContext context,
            LocalCluster cluster,
            RandomGenerator random,
            ProcessOutages outages,
            Consumer<String> onFault) {
        this.context = context;
        this.cluster = cluster;
        this.random = random;
        this.outages = outages;
        this.onFault = onFault;
    }

    /// Starts faults until `duration` has passed, and returns when the cluster has recovered from the last.
    void injectFaults(List<FaultKind> kinds, Duration duration) {
        context.waitForProgress();
        long endNanos = System.nanoTime() + duration.toNanos();
        List<FaultKind> round = new ArrayList<>();
        do {
            if (round.isEmpty()) {
                round.addAll(kinds);
                Collections.shuffle(round, random);
            }
            injectFault(round.removeLast());
            waitUntilRecovered();
        } while (System.nanoTime() < endNanos);
    }

    private void injectFault(FaultKind kind) {
        switch (kind) {
            case KILL -> restartVictims(kind, drawVictims(), DiskState.OWN);
            case EMPTY_DISK -> restartVictims(kind, drawVictims(), DiskState.EMPTY);
            case OLD_DISK -> restoreOldDisks(drawVictims());
            case PAUSE -> pauseVictims(drawVictims());
            case KILL_ALL -> killAll();
            case LOSE_MINORITY -> loseMinority();
        }
    }

    /// Draws at most one node and one coordinator.
    private List<LocalProcess> drawVictims() {
        LocalProcess node = drawProcess(cluster.getNodes());
        LocalProcess coordinator = drawProcess(cluster.getCoordinators());
        return switch (random.nextInt(4)) {
            case 0 -> List.of(node);
            case 1 -> List.of(cluster.findLeader());
            case 2 -> List.of(node, cluster.findLeader());
            default -> List.of(node, coordinator);
        };
    }

    private void pauseVictims(List<LocalProcess> victims) {
        startOutages(victims);
        victims.forEach(LocalProcess::pause);
        holdFault(FaultKind.PAUSE, victims, true);
        victims.forEach(LocalProcess::resume);
    }

    private void restartVictims(FaultKind kind, List<LocalProcess> victims, DiskState diskState) {
        startOutages(victims);
        victims.forEach(victim -> victim.killWithDisk(diskState));
        holdFault(kind, victims, true);
        victims.forEach(LocalProcess::launch);
    }

    private void restoreOldDisks(List<LocalProcess> victims) {
        startOutages(victims);
        victims.forEach(LocalProcess::backUpDisk);
        restartVictims(FaultKind.KILL, victims, DiskState.OWN);
        waitUntilRecovered();
        restartVictims(FaultKind.OLD_DISK, victims, DiskState.OLD);
    }

    private void killAll() {
        cluster.killAll();
        holdFault(FaultKind.KILL_ALL, cluster.getProcesses(), false);
        cluster.launchAll();
    }

    /// Pauses two nodes, then loses the disk of a third, and with it any load that committed without a majority.
    /// With more paused, some tablets would have no running replica, and even such a load could not commit.
    private void loseMinority() {
        List<LocalProcess> nodes = new ArrayList<>(cluster.getNodes());
        Collections.shuffle(nodes, random);
        LocalProcess victim = nodes.removeLast();
        List<LocalProcess> others = nodes.subList(0, ReadWorkload.REPLICA_COUNT - 1);
        others.forEach(LocalProcess::pause);

        holdFault(FaultKind.LOSE_MINORITY, List.of(victim), false);
        victim.wipeDisk();
        // Resuming them instead would deliver the segments that wait in their sockets.
        others.forEach(LocalProcess::kill);
        cluster.getNodes().forEach(LocalProcess::launch);
    }

    private void holdFault(FaultKind kind, List<LocalProcess> victims, boolean progressExpected) {
        String description = kind + " " + victims;
        onFault.accept(description);
        long startNanos = System.nanoTime();
        Waits.sleepFor(Duration.ofMillis(random.nextInt(MIN_FAULT_MILLIS, MAX_FAULT_MILLIS)));
        if (progressExpected) {
            Waits.pollCondition(PROGRESS_TIMEOUT, () -> context.hasProgressedSince(startNanos));
        }
        context.recordEvent(startNanos, interval -> new HistoryEvent.Fault(interval, description, progressExpected));
    }

    private void startOutages(List<LocalProcess> victims) {
        downProcesses = victims;
        victims.forEach(victim -> outages.startOutage(victim.getName(), System.nanoTime()));
    }

    /// Fails if a process has exited by itself.
    private void waitUntilRecovered() {
        for (LocalProcess process : downProcesses) {
            Waits.pollCondition(PROGRESS_TIMEOUT, () -> !process.isRunning() || acceptsConnections(process));
            outages.endOutage(process.getName(), System.nanoTime());
        }
        downProcesses = List.of();
        cluster.waitUntilReady();
        Waits.sleepFor(MAX_STATUS_AGE);
        cluster.waitUntilCaughtUp();
        cluster.getProcesses().forEach(LocalProcess::waitUntilReady);
    }

    private static boolean acceptsConnections(LocalProcess process) {
        URI url = process.getHttpUrl();
        try (var _ = new Socket(url.getHost(), url.getPort())) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private LocalProcess drawProcess(List<LocalProcess> processes) {
        return processes.get(random.nextInt(processes.size()));
    }
}
