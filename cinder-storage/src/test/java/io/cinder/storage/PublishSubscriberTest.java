package io.cinder.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.coordinator.ProbeLeader;
import io.cinder.protocol.coordinator.RetryingCoordinatorClient;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.metadata.CachingMetadataClient;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.publish.PollPublishes;
import io.cinder.protocol.publish.PublishEvent;
import io.cinder.protocol.publish.ReadNodeAssignments;
import io.cinder.protocol.rpc.Empty;
import io.cinder.storage.publish.PublishSubscriber;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// All durations are virtual time.
class PublishSubscriberTest {
    private static final Duration ROUND_TRIP = Duration.ofMillis(5);
    private static final Duration ROUND_DELAY = Duration.ofMillis(60);

    private final Simulation simulation = new Simulation(1);
    private final List<Source> sources = List.of(new Source("first"), new Source("second"), new Source("third"));
    private final PublishSubscriber subscriber = startSubscriber();

    @BeforeEach
    void preferFirstCoordinator() {
        sources.getFirst().logIndex = 2;
        simulation.runFor(ROUND_DELAY);
        assertThat(subscriber.getAppliedIndex()).isEqualTo(2);
    }

    @Test
    void sendsOnePollPerSecondWithoutEvents() {
        sources.forEach(source -> source.pollCount = 0);

        for (int heartbeat = 0; heartbeat < 20; heartbeat++) {
            subscriber.recordEventIndex(2);
            simulation.runFor(Duration.ofMillis(500));
        }

        assertThat(sources.stream().mapToInt(source -> source.pollCount).sum()).isBetween(9, 10);
    }

    @Test
    void leavesPausedCoordinatorWhenHeartbeatReportsEvent() {
        sources.getFirst().process.pause();
        sources.getLast().logIndex = 9;

        subscriber.recordEventIndex(9);

        simulation.runFor(ROUND_TRIP);
        assertThat(subscriber.getAppliedIndex()).isEqualTo(9);
    }

    @Test
    void leavesCoordinatorThatAnswersPromptlyButLags() {
        sources.getFirst().logIndex = 3;
        simulation.runFor(ROUND_TRIP);
        subscriber.recordEventIndex(9);
        sources.getFirst().logIndex = 4;
        sources.getLast().logIndex = 9;

        simulation.runFor(ROUND_DELAY.multipliedBy(2));

        assertThat(subscriber.getAppliedIndex()).isEqualTo(9);
    }

    @Test
    void leavesBusyCoordinator() {
        sources.getFirst().isBusy = true;
        sources.getFirst().logIndex = 3;
        simulation.runFor(ROUND_TRIP);
        sources.forEach(source -> source.pollCount = 0);

        sources.forEach(source -> source.logIndex = 9);
        simulation.runFor(ROUND_DELAY);

        assertThat(subscriber.getAppliedIndex()).isEqualTo(9);
        assertThat(sources.getFirst().pollCount).isZero();
    }

    @Test
    void leavesStaleCoordinatorWithoutAnyReport() {
        sources.getLast().logIndex = 9;

        simulation.runFor(Duration.ofMillis(2100));

        assertThat(subscriber.getAppliedIndex()).isEqualTo(9);
    }

    private PublishSubscriber startSubscriber() {
        SimulatedProcess node = simulation.addProcess("node");
        var client = new RetryingCoordinatorClient(
                node.getEnvironment(),
                node.getRpc(),
                sources.stream().map(source -> source.process.getAddress()).toList());
        var context = new NodeContext(
                node.getEnvironment(),
                new NodeIncarnation(new NodeId(1), 1),
                node.getRpc(),
                client,
                new CachingMetadataClient(node.getEnvironment().scheduler(), client),
                0);
        var applier = new PublishSubscriber.Applier() {
            @Override
            public void applyAssignments(ReadNodeAssignments.Response assignments) {}

            @Override
            public void applyEvent(PublishEvent event) {}
        };
        var started = new PublishSubscriber(context, applier, () -> 1);
        simulation.await(started.start(0));
        return started;
    }

    /// A coordinator whose applied index the test sets.
    private final class Source {
        final SimulatedProcess process;
        long logIndex = 1;
        int pollCount;
        boolean isBusy;

        Source(String name) {
            process = simulation.addProcess(name);
            var assignments =
                    new ReadNodeAssignments.Response(1, List.of(), List.of(), List.of(), Map.of(), 0, null, Map.of());
            process.getRpc().registerHandler(ProbeLeader.class, _ -> CompletableFuture.completedFuture(Empty.INSTANCE));
            process.getRpc()
                    .registerHandler(ReadNodeAssignments.class, _ -> CompletableFuture.completedFuture(assignments));
            process.getRpc().registerHandler(PollPublishes.class, poll -> {
                pollCount++;
                return answerPoll(poll.afterIndex(), poll.maxWait().toMillis());
            });
        }

        private CompletableFuture<PollPublishes.Response> answerPoll(long afterIndex, long remainingMillis) {
            if (logIndex > afterIndex || remainingMillis == 0) {
                return CompletableFuture.completedFuture(
                        new PollPublishes.Events(Math.max(logIndex, afterIndex), List.of(), isBusy));
            }
            return Futures.completeAfter(process.getEnvironment().scheduler(), Duration.ofMillis(1))
                    .thenCompose(_ -> answerPoll(afterIndex, remainingMillis - 1));
        }
    }
}
