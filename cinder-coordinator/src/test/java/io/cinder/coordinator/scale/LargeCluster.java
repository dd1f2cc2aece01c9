package io.cinder.coordinator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.coordinator.Coordinator;
import io.cinder.coordinator.consensus.ReplicatedLog;
import io.cinder.coordinator.consensus.StateMachine;
import io.cinder.coordinator.machine.CoordinatorConfig;
import io.cinder.coordinator.store.KeyValueStore;
import io.cinder.core.runtime.Disk;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.runtime.Workers;
import io.cinder.protocol.coordinator.CoordinatorClient;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.coordinator.RetryingCoordinatorClient;
import io.cinder.protocol.ddl.CreateDatabase;
import io.cinder.protocol.transport.Address;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/// One real coordinator, whose log commits at once, and 240 nodes in 12 racks that store no rows.
final class LargeCluster {
    static final int NODE_COUNT = 240;
    static final int RACK_COUNT = 12;
    static final Duration TIMEOUT = Duration.ofMinutes(2);
    static final String DATABASE = "retail";

    /// The defaults, except for a shorter wait before a rebuild and before the removal of replaced replicas.

    final Simulation simulation = new Simulation(1);
    final List<EmptyNode> nodes = new ArrayList<>();
    final SimulatedProcess coordinatorProcess = simulation.addProcess("coordinator");
    private final StateMachine stateMachine;
    private final CoordinatorClient client;
    private long lastIndex;
    private long requestCount;

    LargeCluster(TaskMeter meter, Function<Disk, KeyValueStore> storeFactory) {
        this(meter, storeFactory, /* rewriteDelay= */ Duration.ZERO);
    }

    LargeCluster(TaskMeter meter, Function<Disk, KeyValueStore> storeFactory, Duration rewriteDelay) {
        simulation.setTaskRunner((processName, task) -> {
            if (processName.equals(coordinatorProcess.getName())) {
                meter.runTask(task);
            } else {
                task.run();
            }
        });
        Environment environment = coordinatorProcess.getEnvironment();
        var coordinator = new Coordinator(
                environment.withDisk(environment.disk(), new UnmeteredWorkers(environment.workers(), meter)),
                coordinatorProcess.getRpc(),
                storeFactory.apply(environment.disk()),
                shortenDelays(CoordinatorConfig.DEFAULT, rewriteDelay),
                coordinatorProcess.getName(),
                new PrometheusRegistry());
        stateMachine = coordinator.getStateMachine();
        coordinator.start(new SoleLog());
        startTerm();
        client = createClient(simulation.addProcess("client"));
        for (int index = 0; index < NODE_COUNT; index++) {
            nodes.add(new EmptyNode(this, "node-" + index, "rack-" + index % RACK_COUNT));
        }
        call(new CreateDatabase(createRequestId(), DATABASE, false));
    }

    CoordinatorClient createClient(SimulatedProcess process) {
        return new RetryingCoordinatorClient(
                process.getEnvironment(), process.getRpc(), List.of(coordinatorProcess.getAddress()));
    }

    /// Makes the coordinator forget all that only a leader knows.
    void startTerm() {
        coordinatorProcess.getEnvironment().scheduler().execute(() -> {
            stateMachine.onLeadershipChange(false);
            stateMachine.onLeadershipChange(true);
        });
    }

    <R> R call(LeaderRequest<R> request) {
        return simulation.await(client.call(request, TIMEOUT));
    }

    void advanceSeconds(int seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }

    /// Tests `condition`, which may call the coordinator, every `intervalSeconds` for at most an hour.
    void waitUntil(int intervalSeconds, BooleanSupplier condition) {
        for (int seconds = 0; !condition.getAsBoolean(); seconds += intervalSeconds) {
            assertThat(seconds).as("seconds without the expected state").isLessThan(3600);
            advanceSeconds(intervalSeconds);
        }
    }

    UUID createRequestId() {
        return new UUID(0, ++requestCount);
    }

    long getLastIndex() {
        return lastIndex;
    }

    private static CoordinatorConfig shortenDelays(CoordinatorConfig defaults, Duration rewriteDelay) {
        return new CoordinatorConfig(
                defaults.taskInterval(),
                defaults.nodeTimeout(),
                Duration.ofSeconds(10),
                defaults.maxIncomingReplicasPerNode(),
                Duration.ofSeconds(20),
                defaults.historyRetention(),
                Duration.ofSeconds(60),
                rewriteDelay,
                defaults.publishFeedBytes(),
                defaults.assignmentPageSize(),
                defaults.targetTabletBytes(),
                defaults.maxPushMessagesPerSecond());
    }

    private record UnmeteredWorkers(Workers workers, TaskMeter meter) implements Workers {
        @Override
        public <T> CompletableFuture<T> submit(WorkClass workClass, Callable<T> task) {
            return workers.submit(workClass, () -> meter.callExcluded(task));
        }

        @Override
        public int getParallelism(WorkClass workClass) {
            return workers.getParallelism(workClass);
        }
    }

    /// Like the real log, it confirms all reads that wait together in one task.
    private final class SoleLog implements ReplicatedLog {
        private static final Duration ROUND_TRIP = Duration.ofMillis(3);

        private final Scheduler scheduler = coordinatorProcess.getEnvironment().scheduler();
        private final List<CompletableFuture<Void>> waitingReads = new ArrayList<>();

        @Override
        public CompletableFuture<Object> appendEntry(byte[] entry) {
            return Futures.completeAfter(scheduler, ROUND_TRIP)
                    .thenApply(_ -> stateMachine.applyEntry(++lastIndex, entry));
        }

        @Override
        public CompletableFuture<Void> confirmLeadership() {
            waitingReads.add(new CompletableFuture<>());
            if (waitingReads.size() == 1) {
                scheduler.schedule(ROUND_TRIP, () -> {
                    List<CompletableFuture<Void>> confirmed = List.copyOf(waitingReads);
                    waitingReads.clear();
                    confirmed.forEach(read -> read.complete(null));
                });
            }
            return waitingReads.getLast();
        }

        @Override
        public long getIndexOnAllMembers() {
            return Long.MAX_VALUE;
        }

        @Override
        public void transferLeadership(Address successor) {
            throw new AssertionError("The leader has given up its term");
        }

        @Override
        public Optional<Address> findLeaderAddress() {
            return Optional.of(coordinatorProcess.getAddress());
        }
    }
}
