package io.cinder.coordinator.balance;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.LeaderContext;
import io.cinder.coordinator.node.HeartbeatTracker;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.publish.PublishFeed;
import io.cinder.coordinator.publish.ReplicaCompleteness;
import io.cinder.coordinator.replication.MovePlan;
import io.cinder.coordinator.replication.NodeEvacuator;
import io.cinder.coordinator.replication.StripePlanner;
import io.cinder.coordinator.transaction.OpenTransactions;
import io.cinder.coordinator.usage.UsageTracker;
import io.cinder.protocol.membership.CountTabletsAtRisk;
import java.util.concurrent.CompletableFuture;

/// Registers the leader's tasks that rebuild, move and add replicas, and the check before a node stops.
public record PlacementTasks(
        NodeRegistry nodes,
        CatalogState catalog,
        TabletDirectory tablets,
        OpenTransactions transactions,
        PublishFeed feed) {
    public void registerHandlers(HandlerRegistry handlers) {
        handlers.addLeaderService(
                MovePlan.class,
                term -> new MovePlan(
                        nodes,
                        term.getService(UsageTracker.class),
                        term.config().maxIncomingReplicasPerNode()));
        handlers.addLeaderTask(this::createEvacuator);
        handlers.addLeaderTask(this::createRebalancer);
        handlers.addLeaderTask(term -> new StripePlanner(
                nodes, term.getService(UsageTracker.class), term.config().targetTabletBytes()));
        handlers.addLeaderTask(this::createSupervisor);
        handlers.addLeaderRead(CountTabletsAtRisk.class, this::countTabletsAtRisk);
    }

    private NodeEvacuator createEvacuator(LeaderContext term) {
        return new NodeEvacuator(
                nodes,
                tablets,
                term.getService(HeartbeatTracker.class),
                term.getService(UsageTracker.class),
                term.getService(MovePlan.class),
                term.config().replacementGracePeriod());
    }

    private Rebalancer createRebalancer(LeaderContext term) {
        return new Rebalancer(
                nodes,
                catalog,
                tablets,
                term.getService(HeartbeatTracker.class),
                ReplicaCompleteness.createFactory(term, nodes, tablets, feed),
                term.getService(UsageTracker.class),
                term.getService(MovePlan.class),
                term.config().nodeTimeout());
    }

    private MoveSupervisor createSupervisor(LeaderContext term) {
        return new MoveSupervisor(
                nodes,
                tablets,
                transactions,
                ReplicaCompleteness.createFactory(term, nodes, tablets, feed),
                term.getService(MovePlan.class),
                term.config().tabletRemovalDelay());
    }

    private CompletableFuture<CountTabletsAtRisk.Response> countTabletsAtRisk(
            LeaderContext term, CountTabletsAtRisk request) {
        ReplicaCompleteness completeness =
                ReplicaCompleteness.createFactory(term, nodes, tablets, feed).get();
        return new StopCheck(nodes, tablets, term.getService(HeartbeatTracker.class), completeness)
                .countTabletsAtRisk(request.nodeNames(), term.executor());
    }
}
