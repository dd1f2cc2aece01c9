package io.cinder.simulation.fault;

import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedCoordinator;
import io.cinder.simulation.cluster.SimulatedNode;
import io.cinder.testkit.SimulatedNetwork;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Cuts one coordinator off from its peers, later destroys the peers, and recovers the group from the one that is left.
public final class QuorumLoss {
    private static final Logger LOG = LoggerFactory.getLogger(QuorumLoss.class);

    private final SimulatedCluster cluster;
    private final SimulatedCoordinator survivor;

    /// Starts the partition. Half of the time it isolates the leader, which then appends entries that never commit.
    ///
    /// @param candidates the coordinators whose disks are intact
    QuorumLoss(SimulatedCluster cluster, List<SimulatedCoordinator> candidates) {
        this.cluster = cluster;
        boolean prefersLeader = cluster.getSimulation().getRandom().nextBoolean();
        survivor = candidates.stream()
                .filter(member -> prefersLeader && member.isLeader())
                .findFirst()
                .orElse(cluster.drawElement(candidates));
        LOG.info("Cutting {} off from its peers", survivor);
        SimulatedNetwork network = cluster.getSimulation().getNetwork();
        for (SimulatedCoordinator peer : cluster.getCoordinators()) {
            network.blockLink(
                    survivor.getProcess().getAddress(), peer.getProcess().getAddress());
            network.blockLink(
                    peer.getProcess().getAddress(), survivor.getProcess().getAddress());
        }
    }

    /// Follows the steps of the manual.
    public void recoverGroup() {
        LOG.info("Recovering the coordinators from {}", survivor);
        cluster.getNodes().forEach(SimulatedNode::expectNewEpoch);
        for (SimulatedCoordinator coordinator : cluster.getCoordinators()) {
            coordinator.getProcess().kill();
            if (coordinator.equals(survivor)) {
                coordinator.recoverGroup();
            } else {
                coordinator.getProcess().getDisk().wipe();
            }
            coordinator.restart();
        }
        cluster.getSimulation().getNetwork().healPartitions();
    }
}
