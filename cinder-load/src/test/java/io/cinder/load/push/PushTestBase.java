package io.cinder.load.push;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.error.CinderException;
import io.cinder.core.id.Label;
import io.cinder.core.id.NodeId;
import io.cinder.format.InputDialect;
import io.cinder.load.LoadConfig;
import io.cinder.load.Loader;
import io.cinder.load.PushConfig;
import io.cinder.load.SimulatedUpload;
import io.cinder.load.TestRows;
import io.cinder.load.pipeline.PipelineConfig;
import io.cinder.load.transaction.TransactionConfig;
import io.cinder.protocol.coordinator.RetryingCoordinatorClient;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.membership.NodeMembership;
import io.cinder.protocol.membership.NodeState;
import io.cinder.protocol.metadata.CachingMetadataClient;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.storage.segment.EncodedSegment;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/// Runs four loaders on a simulated network. Nodes 0 to 2 hold the replicas.
abstract class PushTestBase {
    static final byte[] SMALL_BODY = TestRows.createCsv(100);
    static final int LARGE_ROW_COUNT = 10_000;
    static final byte[] LARGE_BODY = TestRows.createCsv(LARGE_ROW_COUNT);
    static final LoadConfig CONFIG = new LoadConfig(
            TransactionConfig.DEFAULT,
            new PipelineConfig(
                    64 << 10, 0, 16 << 20, 512 << 10, Duration.ofSeconds(3), Duration.ofMillis(100), Long.MAX_VALUE),
            PushConfig.DEFAULT);

    final List<SimulatedProcess> processes = new ArrayList<>();
    final List<FakeReplica> replicas = new ArrayList<>();
    final List<Loader> loaders = new ArrayList<>();
    final List<PushService> services = new ArrayList<>();
    final Simulation simulation = new Simulation(1);
    final SimulatedProcess coordinatorProcess = simulation.addProcess("coordinator");
    final FakeCoordinator coordinator = new FakeCoordinator(coordinatorProcess.getRpc());

    @BeforeEach
    void startNodes() {
        for (int index = 0; index < 4; index++) {
            SimulatedProcess process = simulation.addProcess("node-" + index);
            processes.add(process);
            NodeIncarnation incarnation = registerNode(index, 1);
            replicas.add(new FakeReplica(process.getRpc(), incarnation));
            var client = new RetryingCoordinatorClient(
                    process.getEnvironment(), process.getRpc(), List.of(coordinatorProcess.getAddress()));
            var metadata = new CachingMetadataClient(process.getEnvironment().scheduler(), client);
            var registry = new PrometheusRegistry();
            loaders.add(new Loader(
                    new NodeContext(process.getEnvironment(), incarnation, process.getRpc(), client, metadata, 0),
                    getConfig(),
                    registry));
            services.add(new PushService(loaders.getLast(), registry));
        }
    }

    LoadConfig getConfig() {
        return CONFIG;
    }

    @AfterEach
    void checkThatNothingRemainsOpen() {
        simulation.runUntil(coordinator.openTransactions::isEmpty);
        loaders.forEach(loader -> loader.node().environment().memory().checkNoLeaks());
    }

    /// A prepare holds its segments until it is answered or times out.
    void waitForUnansweredPrepares() {
        simulation.runFor(CONFIG.transaction().quorumTimeout().multipliedBy(2));
    }

    NodeIncarnation registerNode(int nodeIndex, long incarnationNumber) {
        var incarnation = new NodeIncarnation(new NodeId(nodeIndex), incarnationNumber);
        SimulatedProcess process = processes.get(nodeIndex);
        coordinator.nodes.put(
                incarnation.nodeId(),
                new NodeDescriptor(
                        incarnation,
                        process.getName(),
                        process.getAddress(),
                        0,
                        "rack",
                        NodeState.ALIVE,
                        NodeMembership.ACTIVE));
        return incarnation;
    }

    SimulatedUpload createUpload(int nodeIndex, byte[] body) {
        return new SimulatedUpload(
                simulation, processes.get(nodeIndex).getEnvironment().scheduler(), body);
    }

    CompletableFuture<PushReport> startPush(int nodeIndex, String label, byte[] body) {
        return startPush(nodeIndex, label, createUpload(nodeIndex, body));
    }

    CompletableFuture<PushReport> startPush(int nodeIndex, String label, SimulatedUpload upload) {
        var request = new PushRequest(
                "test", "events", new Label(label), "root", PushOptions.parse(Map.of(), InputDialect.NATIVE));
        return services.get(nodeIndex).startPush(request, upload.getQueue());
    }

    String awaitOutcome(CompletableFuture<PushReport> push) {
        return switch (simulation.await(push).outcome()) {
            case PushOutcome.Loaded _ -> "LOADED";
            case PushOutcome.Duplicate _ -> "DUPLICATE";
            case PushOutcome.Pending _, PushOutcome.LabelInUse _ -> "TWO_PHASE";
            case PushOutcome.Failed(CinderException error) -> error.getCode().name();
        };
    }

    void assertCommittedOnMajority(String label, int rowCount) {
        CommitTransaction commit = coordinator.commits.get(new Label(label));
        List<EncodedSegment> acknowledgedSegments = new ArrayList<>();
        for (CommitTransaction.Acknowledgement acknowledgement : commit.acknowledgements()) {
            FakeReplica replica = replicas.get(acknowledgement.node().nodeId().value());
            acknowledgement.tabletIndexes().stream()
                    .forEach(index -> acknowledgedSegments.addAll(replica.getSegments(
                            commit.transactionId(), commit.tablets().get(index).tabletId())));
        }
        long[] eachIdTwice =
                LongStream.range(0, 2L * rowCount).map(index -> index / 2).toArray();
        assertThat(TestRows.readSortedIds(acknowledgedSegments)).isEqualTo(eachIdTwice);
    }
}
