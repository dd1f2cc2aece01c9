package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import io.cinder.coordinator.consensus.ConsensusConfig;
import io.cinder.coordinator.consensus.GroupSettings;
import io.cinder.coordinator.consensus.RaftReplicatedLog;
import io.cinder.coordinator.machine.CoordinatorConfig;
import io.cinder.coordinator.store.InMemoryStore;
import io.cinder.core.id.Label;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Environment;
import io.cinder.protocol.coordinator.CoordinatorClient;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.coordinator.RetryingCoordinatorClient;
import io.cinder.protocol.ddl.CreateDatabase;
import io.cinder.protocol.ddl.CreateTable;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.membership.RegisterNode;
import io.cinder.protocol.metadata.ReadSnapshot;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.BeginAndCommit;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.DeferredBegin;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.ReserveTransaction;
import io.cinder.protocol.transport.Address;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Times commands in virtual time, on five real coordinators whose network and disks have fixed delays.
class CommitLatencyTest {
    private static final Duration ROUND_TRIP = Duration.ofMillis(3);
    private static final Duration SYNC_TIME = Duration.ofMillis(1);
    private static final Duration UPLOAD_TIME = Duration.ofMillis(100);
    private static final Duration TIMEOUT = CoordinatorFixture.TIMEOUT;

    private final Simulation simulation = new Simulation(1);
    private final List<Double> latenciesMillis = new ArrayList<>();
    private final CoordinatorClient client;
    private final NodeIncarnation loader;
    private final TableDescriptor table;
    private long requestCount;

    CommitLatencyTest() {
        simulation.getNetwork().setDelay(ROUND_TRIP.dividedBy(2), ROUND_TRIP.dividedBy(2));
        List<SimulatedProcess> members = IntStream.range(0, 5)
                .mapToObj(index -> simulation.addProcess("coordinator-" + index))
                .toList();
        Map<String, Address> addresses = new LinkedHashMap<>();
        members.forEach(member -> addresses.put(member.getName(), member.getAddress()));
        members.forEach(member -> startCoordinator(member, addresses));
        SimulatedProcess node = simulation.addProcess("node");
        client = new RetryingCoordinatorClient(node.getEnvironment(), node.getRpc(), List.copyOf(addresses.values()));
        loader = call(new RegisterNode(
                        new UUID(0, 1), null, "node", node.getAddress(), 2, "rack", 0, FeatureLevel.SUPPORTED))
                .incarnation();
        call(new CreateDatabase(new UUID(0, 2), "retail", false));
        TableDefinition definition = CoordinatorFixture.defineTable("sales", 1, Map.of());
        call(new CreateTable(
                new UUID(0, 3), "retail", new TableDefinition("sales", definition.schema(), 1, Map.of()), false));
        table = call(new ReadSnapshot(0, 0, List.of())).catalog().getTable("retail", "sales");
    }

    /// The limit is two round trips and two syncs: that of the entry, and that of the leader's commit index. Many
    /// pushes also wait to share an entry.
    @ParameterizedTest
    @CsvSource({"67, 0, 8.5, 10", "67, 1000, 8.5, 10", "667, 1000, 11, 14", "5000, 1000, 11, 14"})
    void commitsNearTheLimitOfNetworkAndDisk(
            int pushesPerSecond, int snapshotsPerSecond, double maxMedianMillis, double maxP99Millis) {
        repeatAtRandom(pushesPerSecond, this::startPush);
        repeatAtRandom(snapshotsPerSecond, () -> {
            var _ = client.call(new ReadSnapshot(0, 0, List.of()), TIMEOUT);
        });
        simulation.runFor(Duration.ofSeconds(1));
        latenciesMillis.clear();
        long startIndex = call(new ReadSnapshot(0, 0, List.of())).logIndex();

        simulation.runFor(Duration.ofSeconds(3));

        double median = Quantiles.median().compute(latenciesMillis);
        double p99 = Quantiles.percentiles().index(99).compute(latenciesMillis);
        assertThat(median).isLessThan(maxMedianMillis);
        assertThat(p99).isLessThan(maxP99Millis);
        assertThat(call(new ReadSnapshot(0, 0, List.of())).logIndex() - startIndex)
                .as("entries in 3 s")
                .isLessThan(630);
    }

    private void startPush() {
        var label = new Label("push-" + ++requestCount);
        var begin = new BeginTransaction(loader, requestCount, table.id(), label, "root", TIMEOUT, LoadSource.PUSH);
        var _ = client.call(new ReserveTransaction(begin), TIMEOUT)
                .thenAccept(reservation -> simulation.schedule(
                        UPLOAD_TIME,
                        () -> commitPush(begin, ((BeginTransaction.Started) reservation.outcome()).transactionId())));
    }

    private void commitPush(BeginTransaction begin, TransactionId id) {
        var commit = new CommitTransaction(
                id,
                table.id(),
                begin.label(),
                1,
                CoordinatorFixture.FINGERPRINT,
                LoadCounters.ZERO,
                List.of(),
                List.of());
        long startNanos = simulation.getNanoTime();
        var _ = client.call(
                        new BeginAndCommit(new DeferredBegin(id, table.databaseId(), List.of(1), begin), commit),
                        TIMEOUT)
                .thenAccept(response -> latenciesMillis.add(
                        response instanceof CommitTransaction.Committed
                                ? (simulation.getNanoTime() - startNanos) / 1e6
                                : Double.MAX_VALUE));
    }

    private void repeatAtRandom(int perSecond, Runnable action) {
        if (perSecond > 0) {
            simulation.schedule(
                    Duration.ofNanos((long) (simulation.getRandom().nextExponential() * 1e9 / perSecond)), () -> {
                        action.run();
                        repeatAtRandom(perSecond, action);
                    });
        }
    }

    private <R> R call(LeaderRequest<R> request) {
        return simulation.await(client.call(request, TIMEOUT));
    }

    private static void startCoordinator(SimulatedProcess process, Map<String, Address> addresses) {
        process.setSyncDelay(SYNC_TIME);
        process.setMaxWorkerDelay(Duration.ofNanos(100_000));
        Environment environment = process.getEnvironment();
        var store = new InMemoryStore(environment.disk());
        var registry = new PrometheusRegistry();
        var coordinator = new Coordinator(
                environment, process.getRpc(), store, CoordinatorConfig.DEFAULT, process.getName(), registry);
        var log = new RaftReplicatedLog(
                environment,
                process.getRpc(),
                store,
                coordinator.getStateMachine(),
                new GroupSettings(process.getName(), addresses),
                ConsensusConfig.DEFAULT,
                registry);
        coordinator.start(log);
        log.start();
    }
}
