package io.cinder.coordinator.consensus;

import io.cinder.coordinator.consensus.SimulatedGroup.Member;
import io.cinder.protocol.rpc.Message;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.transport.Address;
import io.cinder.testkit.Simulation;
import java.util.HashSet;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/// One seeded run in which the group grows and shrinks between 3 and 5 voters, under network partitions.
///
/// Quorums of different member lists matter only if partitions separate a leader from its peers between two of its
/// messages. Faults at random times almost never do, so these start when a leader first sends a member change or the
/// first entry of its term.
final class MembershipScenario {
    private static final int CHANGE_COUNT = 20;

    private final Simulation simulation;
    private final RandomGenerator random;
    private final SimulatedGroup group;
    private final Set<Integer> startedTerms = new HashSet<>();
    private final Set<LogPosition> sentChanges = new HashSet<>();
    private boolean partitioning = true;

    MembershipScenario(long seed, UnaryOperator<Rpc> rpcDecorator) {
        simulation = new Simulation(seed);
        random = simulation.getRandom();
        group = new SimulatedGroup(simulation, 3, rpc -> rpcDecorator.apply(new PartitionTrigger(rpc)));
        group.addProcesses(2);
    }

    void runScenario() {
        for (int index = 0; index < CHANGE_COUNT; index++) {
            simulation.getNetwork().healPartitions();
            group.runClients(random.nextInt(40));
            group.startMemberChange(group.pickMember());
            // Allows for several elections.
            group.runClients(random.nextInt(150));
        }
        partitioning = false;
        simulation.getNetwork().healPartitions();
        group.checkProgress();
    }

    private boolean isFirstOfTermOrChange(int term, RaftEnvelope.AppendEntries request) {
        return startedTerms.add(term)
                || sentChanges.addAll(request.entries().stream()
                        .filter(entry -> entry.operation() instanceof RaftEntry.MemberChange)
                        .map(RaftEntry::position)
                        .toList());
    }

    /// Replaces the current partition with one that usually leaves `leader` in a minority.
    private void partitionNetwork(Address leader) {
        simulation.getNetwork().healPartitions();
        simulation
                .getNetwork()
                .partition(group.getMembers().stream()
                        .map(Member::getAddress)
                        .filter(address -> address.equals(leader) || random.nextInt(4) == 0)
                        .toList());
    }

    private final class PartitionTrigger extends ForwardingRpc {
        PartitionTrigger(Rpc delegate) {
            super(delegate);
        }

        @Override
        public void send(Address destination, Message message) {
            if (partitioning
                    && message instanceof RaftEnvelope envelope
                    && envelope.payload() instanceof RaftEnvelope.AppendEntries request
                    && isFirstOfTermOrChange(envelope.term(), request)
                    && random.nextInt(3) > 0) {
                partitionNetwork(getLocalAddress());
            }
            super.send(destination, message);
        }
    }
}
