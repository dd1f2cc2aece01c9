package io.cinder.simulation.fault;

import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.membership.NodeMembership;
import io.cinder.protocol.membership.SetNodeMembership;
import io.cinder.protocol.transport.Address;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedCoordinator;
import io.cinder.simulation.cluster.SimulatedNode;
import io.cinder.simulation.cluster.SimulatedServer;
import io.cinder.testkit.Frame;
import io.cinder.testkit.SimulatedDisk;
import io.cinder.testkit.SimulatedNetwork;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleConsumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Injects overlapping faults at random times, and ends each after a random duration.
///
/// Durability is promised for the loss of one disk per replica group. So the faults that destroy synced data affect
/// only one node and one coordinator per seed, any number of times. All other faults affect any process.
public final class FaultSchedule {
    private static final Logger LOG = LoggerFactory.getLogger(FaultSchedule.class);

    /// Long enough for a node to be declared dead and to have its replicas replaced.
    private static final int MAX_FAULT_MILLIS = 8000;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final RandomGenerator random;
    private final List<FaultKind> enabledKinds;
    private final int maxIntervalMillis;
    private final MemberChanges memberChanges;
    private final SimulatedNode unreliableNode;
    private final List<SimulatedServer> unreliableServers;
    private final List<Runnable> pendingRecoveries = new ArrayList<>();
    private Cancellable nextFault = () -> {};
    private int faultCount;

    public FaultSchedule(SimulatedCluster cluster) {
        this.cluster = cluster;
        simulation = cluster.getSimulation();
        network = simulation.getNetwork();
        random = simulation.getRandom();
        var kinds = new ArrayList<>(List.of(FaultKind.values()));
        Collections.shuffle(kinds, random);
        enabledKinds = kinds.subList(0, random.nextInt(2, kinds.size() + 1));
        maxIntervalMillis = random.nextInt(1500, 6000);
        memberChanges = new MemberChanges(cluster);
        unreliableNode = cluster.drawElement(cluster.getNodes());
        unreliableServers = List.of(unreliableNode, cluster.drawElement(cluster.getCoordinators()));
    }

    /// Returns the node whose disk may lose data. Every committed row has a copy on another node.
    public SimulatedNode getUnreliableNode() {
        return unreliableNode;
    }

    public MemberChanges getMemberChanges() {
        return memberChanges;
    }

    public QuorumLoss startQuorumLoss() {
        return new QuorumLoss(
                cluster,
                cluster.getCoordinators().stream()
                        .filter(coordinator -> !unreliableServers.contains(coordinator))
                        .toList());
    }

    public int getFaultCount() {
        return faultCount;
    }

    public void start() {
        nextFault = simulation.schedule(cluster.drawDuration(maxIntervalMillis), () -> {
            injectRandomFault();
            start();
        });
    }

    /// Ends all faults, and starts every stopped process.
    public void stop() {
        nextFault.cancel();
        List.copyOf(pendingRecoveries).forEach(this::runRecovery);
    }

    private void injectRandomFault() {
        FaultKind kind = cluster.drawElement(enabledKinds);
        SimulatedServer server = drawTarget(kind);
        Duration duration = cluster.drawDuration(MAX_FAULT_MILLIS);
        LOG.info("Injecting fault={} target={} durationMillis={}", kind, server, duration.toMillis());
        faultCount++;
        scheduleRecovery(duration, injectFault(kind, server));
    }

    private SimulatedServer drawTarget(FaultKind kind) {
        if (kind == FaultKind.OLD_DISK || kind == FaultKind.EMPTY_DISK || kind == FaultKind.BIT_FLIP) {
            return cluster.drawElement(unreliableServers);
        }
        if (kind == FaultKind.DECOMMISSION || random.nextInt(3) > 0) {
            return cluster.drawElement(cluster.getNodes());
        }
        List<SimulatedCoordinator> leaders = cluster.getCoordinators().stream()
                .filter(SimulatedCoordinator::isLeader)
                .toList();
        return cluster.drawElement(leaders.isEmpty() || random.nextBoolean() ? cluster.getCoordinators() : leaders);
    }

    /// Starts a fault, and returns the action that ends it.
    private Runnable injectFault(FaultKind kind, SimulatedServer server) {
        SimulatedProcess process = server.getProcess();
        return switch (kind) {
            case MESSAGE_LOSS -> raiseProbability(network::setLossProbability, 0.2);
            case MESSAGE_DUPLICATION -> raiseProbability(network::setDuplicationProbability, 0.3);
            case MESSAGE_DELAY -> delayMessages();
            case LATE_DUPLICATES -> duplicateFramesLate();
            case SLOW_PROCESS -> slowProcess(process);
            case ONE_WAY_PARTITION -> blockLinks(process, /* bothDirections= */ false);
            case PARTITION -> blockLinks(process, /* bothDirections= */ true);
            case PAUSE -> {
                process.pause();
                yield process::resume;
            }
            case KILL -> {
                process.kill();
                yield server::startIfStopped;
            }
            case POWER_LOSS -> {
                process.failPower();
                yield server::startIfStopped;
            }
            case CRASH_DURING_WRITE -> crashDuringWrite(server);
            case CLUSTER_POWER_LOSS -> this::failAllPower;
            case FASTEST_DISK_LOSS -> loseFastestDiskLater();
            case OLD_DISK -> restoreDiskLater(server);
            case EMPTY_DISK -> {
                process.kill();
                process.getDisk().wipe();
                yield server::startIfStopped;
            }
            case DECOMMISSION -> {
                setMembership(server, NodeMembership.DECOMMISSIONING);
                yield () -> setMembership(server, NodeMembership.ACTIVE);
            }
            case FULL_DISK -> fillDisk(process.getDisk());
            case DISK_ERRORS -> raiseProbability(process.getDisk()::setErrorProbability, 0.3);
            case BIT_FLIP -> server::flipRandomBit;
            case SLOW_DISK -> {
                process.setSyncDelay(cluster.drawDuration(500));
                yield () -> process.setSyncDelay(Duration.ZERO);
            }
            case STALLED_DISK -> stallDisk(process);
            case LEADERSHIP_TRANSFER ->
                () -> cluster.getCoordinators().forEach(SimulatedCoordinator::transferLeadership);
            case MEMBER_CHANGE -> memberChanges.dropMember();
            case CLOCK_JUMP -> () -> process.jumpWallClock(Duration.ofHours(random.nextInt(-10_000, 10_000)));
        };
    }

    /// The request may be refused or lost; the promises hold either way.
    private void setMembership(SimulatedServer node, NodeMembership membership) {
        var request = new SetNodeMembership(
                cluster.createRequestId(), List.of(node.getProcess().getName()), membership);
        var _ = cluster.getCoordinatorClient().call(request, Duration.ofMillis(MAX_FAULT_MILLIS));
    }

    private Runnable raiseProbability(DoubleConsumer setter, double maxProbability) {
        setter.accept(random.nextDouble(maxProbability));
        return () -> setter.accept(0);
    }

    private Runnable delayMessages() {
        Duration minDelay = Duration.ofNanos(100_000);
        network.setDelay(minDelay, minDelay.plus(cluster.drawDuration(300)));
        return () -> network.setDelay(minDelay, Duration.ofMillis(1));
    }

    private Runnable duplicateFramesLate() {
        network.setFrameFilter(frame -> {
            if (random.nextInt(10) == 0) {
                var copy = new Frame(
                        frame.source(),
                        frame.destination(),
                        frame.trafficClass(),
                        frame.bytes().clone());
                scheduleRecovery(cluster.drawDuration(MAX_FAULT_MILLIS), () -> network.deliverFrame(copy));
            }
            return true;
        });
        return () -> network.setFrameFilter(_ -> true);
    }

    private Runnable slowProcess(SimulatedProcess process) {
        network.setExtraDelay(process.getAddress(), cluster.drawDuration(300));
        process.setMaxWorkerDelay(cluster.drawDuration(1000));
        return () -> {
            network.setExtraDelay(process.getAddress(), Duration.ZERO);
            process.setMaxWorkerDelay(Duration.ofMillis(2));
        };
    }

    private Runnable blockLinks(SimulatedProcess process, boolean bothDirections) {
        boolean allPeers = random.nextBoolean();
        boolean outbound = random.nextBoolean();
        Address local = process.getAddress();
        List<Address> peers = cluster.getServers().stream()
                .map(peer -> peer.getProcess().getAddress())
                .filter(_ -> allPeers || random.nextBoolean())
                .toList();
        for (Address peer : peers) {
            if (bothDirections || outbound) {
                network.blockLink(local, peer);
            }
            if (bothDirections || !outbound) {
                network.blockLink(peer, local);
            }
        }
        return () -> peers.forEach(peer -> {
            network.unblockLink(local, peer);
            network.unblockLink(peer, local);
        });
    }

    private Runnable crashDuringWrite(SimulatedServer server) {
        // A stopped process starts now, and crashes during its recovery.
        server.startIfStopped();
        int operationCount = random.nextInt(20);
        if (random.nextInt(4) == 0) {
            server.getProcess().killAfterDiskOperations(operationCount);
        } else {
            server.getProcess().failPowerAfterDiskOperations(operationCount);
        }
        // A restart also disarms a crash that has not happened yet.
        return server::restart;
    }

    private void failAllPower() {
        LOG.info("All processes lose power");
        for (SimulatedServer server : cluster.getServers()) {
            server.getProcess().failPower();
            server.restart();
        }
    }

    private Runnable loseFastestDiskLater() {
        List<Runnable> recoveries = cluster.getNodes().stream()
                .filter(node -> !node.equals(unreliableNode))
                .map(node -> slowProcess(node.getProcess()))
                .toList();
        return () -> {
            recoveries.forEach(Runnable::run);
            LOG.info("{} loses its disk", unreliableNode);
            unreliableNode.getProcess().getDisk().wipe();
            failAllPower();
        };
    }

    private static Runnable restoreDiskLater(SimulatedServer server) {
        SimulatedProcess process = server.getProcess();
        SimulatedDisk.Snapshot snapshot = process.getDisk().takeSnapshot();
        return () -> {
            LOG.info("Restarting {} with its old disk", server);
            process.kill();
            process.getDisk().restoreSnapshot(snapshot);
            server.restart();
        };
    }

    private Runnable stallDisk(SimulatedProcess process) {
        process.stallWorkers(
                random.nextBoolean()
                        ? Set.of(WorkClass.LOG_IO)
                        : Set.of(WorkClass.LOG_IO, WorkClass.BACKGROUND, WorkClass.COPY));
        return process::resumeWorkers;
    }

    private Runnable fillDisk(SimulatedDisk disk) {
        long capacityBytes = disk.getCapacityBytes();
        disk.setCapacityBytes(disk.getUsedBytes() + random.nextInt(1, 4096));
        return () -> disk.setCapacityBytes(Math.max(capacityBytes, disk.getCapacityBytes()));
    }

    private void scheduleRecovery(Duration delay, Runnable recovery) {
        pendingRecoveries.add(recovery);
        simulation.schedule(delay, () -> runRecovery(recovery));
    }

    private void runRecovery(Runnable recovery) {
        if (pendingRecoveries.remove(recovery)) {
            recovery.run();
        }
    }
}
