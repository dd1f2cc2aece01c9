package io.cinder.coordinator;

import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.membership.ClusterIdentity;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.GetIncarnationNumber;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.membership.RegisterNode;
import io.cinder.protocol.publish.PollPublishes;
import io.cinder.protocol.publish.ReadNodeAssignments;
import io.cinder.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/// A node without storage. Its heartbeats claim that it holds everything, except what the test says it lacks.
final class ScriptedNode {
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(500);

    final Map<TabletId, Long> gaps = new TreeMap<>();
    final SimulatedProcess process;
    NodeIncarnation incarnation;
    RegisterNode registration;
    ClusterIdentity cluster;
    String rack;
    boolean silent;
    boolean refusesLoads;
    Heartbeat.SizeReport sizeReport = Heartbeat.SizeReport.EMPTY;
    long capacityBytes = 1L << 40;
    int usablePercent = 50;
    boolean refusesCopies;
    long reclaimableBytes;
    int supportedFeatureLevel = FeatureLevel.SUPPORTED;
    long maxReportedIndex = Long.MAX_VALUE;
    long maxDurableIndex = Long.MAX_VALUE;

    private final CoordinatorFixture fixture;
    private final String name;
    private long sequenceNumber;

    ScriptedNode(CoordinatorFixture fixture, String name) {
        this.fixture = fixture;
        this.name = name;
        this.rack = name;
        this.process = fixture.simulation.addProcess(name);
        restart();
        sendHeartbeats();
    }

    NodeId getId() {
        return incarnation.nodeId();
    }

    void restart() {
        registration = new RegisterNode(
                fixture.createRequestId(),
                cluster,
                name,
                process.getAddress(),
                2,
                rack,
                fixture.call(new GetIncarnationNumber(name)).incarnationNumber(),
                supportedFeatureLevel);
        RegisterNode.Response response = fixture.call(registration);
        incarnation = response.incarnation();
        cluster = response.cluster();
    }

    ReadNodeAssignments.Response readAssignments() {
        return fixture.call(new ReadNodeAssignments(incarnation, cluster.epoch()));
    }

    /// Polls the last member, which the tests keep as a follower.
    CompletableFuture<PollPublishes.Response> pollFollower(long afterIndex) {
        var request =
                new PollPublishes(getId(), afterIndex, Duration.ofSeconds(10), cluster.epoch(), cluster.clusterId());
        return fixture.clientProcess
                .getRpc()
                .call(fixture.group.getAddresses().getLast(), request, CoordinatorFixture.TIMEOUT);
    }

    int taskDelayMicros;

    Heartbeat createHeartbeat(long baseSequenceNumber) {
        long logIndex = Math.min(maxReportedIndex, fixture.group.getLastIndex());
        List<Heartbeat.ReplicaGap> changed = gaps.entrySet().stream()
                .map(gap -> new Heartbeat.ReplicaGap(gap.getKey(), gap.getValue()))
                .toList();
        return new Heartbeat(
                incarnation,
                ++sequenceNumber,
                logIndex,
                Math.min(logIndex, maxDurableIndex),
                1,
                capacityBytes * usablePercent / 100,
                capacityBytes,
                new Heartbeat.GapReport(baseSequenceNumber, changed, List.of()),
                supportedFeatureLevel,
                sizeReport,
                /* pendingLossCount= */ 0,
                process.getEnvironment().wallClock().millis(),
                refusesLoads,
                reclaimableBytes,
                refusesCopies,
                taskDelayMicros,
                /* pushDelayMicros= */ 0);
    }

    private void sendHeartbeats() {
        if (!silent) {
            var _ = fixture.client.call(createHeartbeat(0), HEARTBEAT_INTERVAL);
        }
        fixture.simulation.schedule(HEARTBEAT_INTERVAL, this::sendHeartbeats);
    }
}
