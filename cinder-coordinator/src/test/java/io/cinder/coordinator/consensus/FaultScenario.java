package io.cinder.coordinator.consensus;

import io.cinder.coordinator.consensus.SimulatedGroup.Member;
import io.cinder.protocol.coordinator.JoinWithCurrentDisk;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.testkit.SimulatedDisk;
import io.cinder.testkit.SimulatedNetwork;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/// One seeded run: appends and reads under random faults, and then progress once the faults have stopped.
///
/// One disk at a time is old, empty or corrupt; the next may fail once that member has caught up.
final class FaultScenario {
    private static final int FAULT_COUNT = 150;

    private final Simulation simulation;
    private final RandomGenerator random;
    private final SimulatedNetwork network;
    private final SimulatedGroup group;
    private final Map<String, List<SimulatedDisk.Snapshot>> oldDisks = new HashMap<>();
    private final List<Consumer<Member>> faults = new ArrayList<>();
    private BooleanSupplier diskRepaired = () -> true;
    private Member damagedMember;
    private Runnable afterStep = () -> {};

    FaultScenario(long seed, int memberCount, UnaryOperator<Rpc> rpcDecorator) {
        simulation = new Simulation(seed);
        random = simulation.getRandom();
        network = simulation.getNetwork();
        group = new SimulatedGroup(simulation, memberCount, rpcDecorator);
        addFault(4, Member::restart);
        addFault(2, member -> member.process.kill());
        addFault(2, member -> member.process.failPowerAfterDiskOperations(random.nextInt(30)));
        addFault(1, _ -> failAllPower());
        addFault(2, member -> member.process.pause());
        addFault(4, member -> network.isolate(member.getAddress()));
        addFault(
                4,
                member -> network.partition(
                        List.of(member.getAddress(), group.pickMember().getAddress())));
        addFault(
                6,
                member -> network.blockLink(
                        member.getAddress(), group.pickMember().getAddress()));
        addFault(2, _ -> degradeNetwork());
        addFault(1, member -> member.process.getDisk().setErrorProbability(0.02));
        addFault(
                1,
                member -> member.process
                        .getDisk()
                        .setCapacityBytes(member.process.getDisk().getUsedBytes()));
        addFault(12, this::damageDisk);
        if (random.nextInt(3) == 0) {
            group.addProcesses(2);
            addFault(16, group::startMemberChange);
        }
    }

    /// Adds an operator who asserts after every step that the members' disks are current.
    ///
    /// @param truthful whether the operator omits the member whose disk is not
    FaultScenario addDiskAssertions(boolean truthful) {
        afterStep = () -> {
            // A restarted member first reads its disk.
            simulation.runFor(Duration.ofMillis(5));
            group.getMembers().stream()
                    .filter(member -> member.process.isRunning() && !member.process.isPaused())
                    .filter(member -> !truthful || !member.equals(damagedMember) || diskRepaired.getAsBoolean())
                    .forEach(member -> member.addCallback(member.sendRequest(new JoinWithCurrentDisk()), _ -> {}));
        };
        return this;
    }

    /// Closes about half of the leader's connections after every step.
    FaultScenario addConnectionResets() {
        afterStep = () -> group.streamLeaders()
                .forEach(leader -> group.getMembers().stream()
                        .filter(_ -> random.nextBoolean())
                        .forEach(member -> network.resetConnections(leader.getAddress(), member.getAddress())));
        return this;
    }

    /// Returns the trace hash.
    long runScenario() {
        for (int index = 0; index < FAULT_COUNT; index++) {
            Member member = random.nextInt(3) == 0
                    ? group.streamLeaders().findFirst().orElseGet(group::pickMember)
                    : group.pickMember();
            oldDisks.computeIfAbsent(member.getName(), _ -> new ArrayList<>())
                    .add(member.process.getDisk().takeSnapshot());
            switch (random.nextInt(6)) {
                case 0 -> network.clearFaults();
                case 1, 2 -> group.getMembers().forEach(FaultScenario::repairMember);
                default -> faults.get(random.nextInt(faults.size())).accept(member);
            }
            afterStep.run();
            group.runClients(random.nextInt(1 << random.nextInt(7)));
        }
        checkProgress();
        return simulation.getTraceHash();
    }

    /// Each seed has its own mix of faults.
    private void addFault(int maxWeight, Consumer<Member> fault) {
        faults.addAll(Collections.nCopies(random.nextInt(maxWeight / 4, maxWeight + 1), fault));
    }

    private void failAllPower() {
        for (Member member : group.getMembers()) {
            member.process.failPower();
            member.restart();
        }
    }

    private void degradeNetwork() {
        network.setLossProbability(random.nextDouble(0.2));
        network.setDuplicationProbability(random.nextDouble(0.2));
        network.setDelay(Duration.ZERO, Duration.ofMillis(1L << random.nextInt(10)));
    }

    private void damageDisk(Member member) {
        if (!diskRepaired.getAsBoolean()) {
            return;
        }
        SimulatedDisk disk = member.process.getDisk();
        List<SimulatedDisk.Snapshot> snapshots = oldDisks.get(member.getName());
        switch (random.nextInt(4)) {
            case 0 -> disk.wipe();
            case 1 -> disk.flipRandomBit(_ -> true);
            default -> disk.restoreSnapshot(snapshots.get(random.nextInt(snapshots.size())));
        }
        member.restart();
        damagedMember = member;
        long commitIndex = group.getCommitIndex();
        diskRepaired = () -> member.getAppliedIndex() > commitIndex
                && member.log.findUnavailableReason().isEmpty();
    }

    private void checkProgress() {
        network.clearFaults();
        for (Member member : group.getMembers()) {
            repairMember(member);
            member.process.failPowerAfterDiskOperations(Integer.MAX_VALUE);
        }
        group.checkProgress();
    }

    private static void repairMember(Member member) {
        member.process.getDisk().setErrorProbability(0);
        member.process.getDisk().setCapacityBytes(Integer.MAX_VALUE);
        member.process.resume();
        if (!member.process.isRunning()) {
            member.restart();
        }
    }
}
