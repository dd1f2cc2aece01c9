package io.cinder.simulation;

import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedCoordinator;
import io.cinder.simulation.cluster.SimulatedNode;
import io.cinder.storage.health.StorageStatistics;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/// Tells whether a cluster without faults or clients has repaired everything and released what it no longer needs.
final class ConvergenceCheck {
    private static final List<String> GAUGES_EXPECTED_AT_ZERO = List.of(
            "cinder_coordinator_dead_nodes",
            "cinder_coordinator_lagging_replicas",
            "cinder_coordinator_open_transactions",
            "cinder_coordinator_binding_records",
            "cinder_coordinator_running_splits",
            "cinder_coordinator_moving_tablets");

    private final SimulatedCluster cluster;

    ConvergenceCheck(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /// Describes some repair or cleanup that is still outstanding.
    Optional<String> findOutstandingWork() {
        return findNode(statistics -> statistics.unsettledReplicaCount() > 0 || statistics.pendingPartCount() > 0)
                .or(this::findCoordinatorWork)
                .or(this::findUnassignedReplicas);
    }

    /// Describes a node that still holds data, for use after the last table was dropped.
    Optional<String> findRemainingData() {
        return findNode(statistics -> statistics.replicaCount() > 0 || statistics.storedBytes() > 0)
                .or(this::findReservedMemory);
    }

    /// Describes the reservations of a node that holds memory outside its caches.
    Optional<String> findReservedMemory() {
        for (SimulatedNode node : cluster.getNodes()) {
            List<String> reservations =
                    node.getProcess().getEnvironment().memory().describeReservations();
            if (!reservations.isEmpty()) {
                return Optional.of(node + " holds " + reservations);
            }
        }
        return Optional.empty();
    }

    private Optional<String> findNode(Predicate<StorageStatistics> condition) {
        for (SimulatedNode node : cluster.getNodes()) {
            if (node.findServices().isEmpty()) {
                return Optional.of(node + " is not ready");
            }
            if (condition.test(getStatistics(node))) {
                return Optional.of(node + " has " + getStatistics(node));
            }
        }
        return Optional.empty();
    }

    private Optional<String> findCoordinatorWork() {
        List<SimulatedCoordinator> coordinators = cluster.getCoordinators();
        Optional<SimulatedCoordinator> leader =
                coordinators.stream().filter(SimulatedCoordinator::isLeader).findFirst();
        if (leader.isEmpty()) {
            return Optional.of("No coordinator leads");
        }
        for (String gauge : GAUGES_EXPECTED_AT_ZERO) {
            long value = leader.get().readGauge(gauge);
            if (value != 0) {
                return Optional.of(gauge + "=" + value);
            }
        }
        boolean identical = coordinators.stream()
                        .map(SimulatedCoordinator::hashStore)
                        .distinct()
                        .count()
                == 1;
        return identical ? Optional.empty() : Optional.of("The coordinators' stores differ");
    }

    private Optional<String> findUnassignedReplicas() {
        long assignedCount = cluster.getCoordinators().getFirst().readGauge("cinder_coordinator_replicas");
        long heldCount = cluster.getNodes().stream()
                .mapToLong(node -> getStatistics(node).replicaCount())
                .sum();
        return heldCount == assignedCount
                ? Optional.empty()
                : Optional.of("The nodes hold %d replicas, expected %d".formatted(heldCount, assignedCount));
    }

    private static StorageStatistics getStatistics(SimulatedNode node) {
        return node.findServices().orElseThrow().storage().getStatistics();
    }
}
