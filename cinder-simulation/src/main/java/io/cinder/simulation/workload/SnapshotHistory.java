package io.cinder.simulation.workload;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.core.runtime.Futures;
import io.cinder.server.NodeServices;
import io.cinder.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/// The rows of a table after each step of its only writer. Concurrent reads must return one of those states, and the
/// same one when they are repeated as an earlier snapshot.
final class SnapshotHistory {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(4);

    private record Observation(TableId tableId, long logIndex, Multiset<Payload.Row> rows) {}

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final PromiseViolation.Promise promise;
    private final List<Observation> observations = new ArrayList<>();

    /// The rows after each number of steps. The last step may be running.
    private final List<Multiset<Payload.Row>> states = new ArrayList<>(List.of(ImmutableMultiset.of()));

    private int finishedStepCount;

    /// @param promise the one that wrong rows violate
    SnapshotHistory(SimulatedCluster cluster, PromiseViolation.Promise promise) {
        this.cluster = cluster;
        this.random = cluster.getSimulation().getRandom();
        this.promise = promise;
    }

    Multiset<Payload.Row> getLastState() {
        return states.getLast();
    }

    /// Adds the rows after a step that is about to start.
    void addState(Multiset<Payload.Row> rows) {
        states.add(rows);
    }

    void finishStep() {
        finishedStepCount = states.size() - 1;
    }

    /// Reads the current snapshot, or that of an earlier read, from the replicas with one number.
    CompletableFuture<?> readRandomSnapshot(TableId currentTableId) {
        int replicaNumber = random.nextInt(TableAdministrator.REPLICA_COUNT);
        Observation earlier = observations.isEmpty() || random.nextBoolean() ? null : cluster.drawElement(observations);
        return readAndCheck(earlier == null ? currentTableId : earlier.tableId(), earlier, replicaNumber);
    }

    /// Returns whether the read was answered.
    CompletableFuture<Boolean> readCurrentSnapshot(TableId tableId, int replicaNumber) {
        return readAndCheck(tableId, null, replicaNumber);
    }

    void checkLastState(TableId tableId, List<Payload.Row> rows) {
        checkRows(new Observation(tableId, 0, ImmutableMultiset.copyOf(rows)), List.of(states.getLast()));
    }

    private CompletableFuture<Boolean> readAndCheck(TableId tableId, @Nullable Observation earlier, int replicaNumber) {
        int firstStateIndex = finishedStepCount;
        var finished = new CompletableFuture<Boolean>();
        cluster.getClientScheduler().schedule(READ_TIMEOUT, () -> finished.complete(false));
        Futures.addCallback(
                cluster.drawElement(cluster.getNodes())
                        .submitRequest(node -> readSnapshot(node, tableId, earlier, replicaNumber)),
                cluster.getClientScheduler(),
                observation -> {
                    checkRows(
                            observation,
                            earlier == null ? states.subList(firstStateIndex, states.size()) : List.of(earlier.rows()));
                    observations.add(observation);
                    finished.complete(true);
                },
                failure -> {
                    if (!failure.getCode().isRetryable()
                            && !(earlier != null && failure.getMessage().contains("precedes the"))) {
                        Workload.failSimulation(failure);
                    }
                    finished.complete(false);
                });
        return finished;
    }

    private CompletableFuture<Observation> readSnapshot(
            NodeServices node, TableId tableId, @Nullable Observation earlier, int replicaNumber) {
        return RoutedScan.takeSnapshot(
                        node,
                        tableId,
                        earlier == null ? null : earlier.logIndex(),
                        () -> new CinderException(ErrorCode.TIMEOUT, "The read outlasted its table"))
                .thenCompose(snapshot -> RoutedScan.scanTable(node, snapshot, replicaNumber)
                        .thenApply(
                                rows -> new Observation(tableId, snapshot.logIndex(), ImmutableMultiset.copyOf(rows))));
    }

    private void checkRows(Observation observation, List<Multiset<Payload.Row>> expectedStates) {
        if (!expectedStates.contains(observation.rows())) {
            throw new PromiseViolation(
                    promise, "A read returned %s, expected one of %s".formatted(observation, expectedStates));
        }
    }
}
