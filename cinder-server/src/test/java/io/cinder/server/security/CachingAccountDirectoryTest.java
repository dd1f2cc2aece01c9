package io.cinder.server.security;

import static io.cinder.server.security.CachingAccountDirectory.MAX_STALENESS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.coordinator.CoordinatorClient;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.coordinator.LogPositionTracker;
import io.cinder.protocol.transport.Address;
import io.cinder.protocol.user.ReadUsers;
import io.cinder.protocol.user.UserAccount;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CachingAccountDirectoryTest {
    private static final UserAccount GATEWAY = new UserAccount("gateway", "hash", List.of());

    private final Simulation simulation = new Simulation(1);
    private final ScriptedCoordinator coordinator = new ScriptedCoordinator();
    private final AccountDirectory directory = new CachingAccountDirectory(
            simulation.addProcess("node").getEnvironment().scheduler(), coordinator);

    /// Holds each read until the test answers it.
    private static final class ScriptedCoordinator implements CoordinatorClient {
        final Deque<CompletableFuture<ReadUsers.Response>> reads = new ArrayDeque<>();

        @Override
        @SuppressWarnings("unchecked") // The directory sends only ReadUsers.
        public <R> CompletableFuture<R> call(LeaderRequest<R> request, Duration timeout) {
            reads.add(new CompletableFuture<>());
            return (CompletableFuture<R>) reads.getLast();
        }

        @Override
        public LogPositionTracker getPositionTracker() {
            throw new UnsupportedOperationException("Accounts need no log position");
        }

        @Override
        public List<Address> getCoordinatorAddresses() {
            return List.of();
        }
    }

    @Test
    void servesAFreshCopyButNeverAnExpiredOne() {
        var first = directory.findAccount("gateway");
        takeRead().complete(new ReadUsers.Response(1, List.of(GATEWAY)));
        assertThat(simulation.await(first)).contains(GATEWAY);
        assertThat(directory.findAccount("gateway")).isCompletedWithValue(Optional.of(GATEWAY));

        simulation.runFor(MAX_STALENESS);
        assertThat(coordinator.reads).isEmpty();
        var late = directory.findAccount("gateway");
        takeRead().completeExceptionally(new CinderException(ErrorCode.TIMEOUT, "No leader"));
        assertThat(late).isCompletedExceptionally();
    }

    @Test
    void ignoresADelayedResponseForALaterLookup() {
        var early = directory.findAccount("gateway");
        var delayedRead = takeRead();
        simulation.runFor(MAX_STALENESS);
        var afterDrop = directory.findAccount("gateway");
        simulation.runFor(MAX_STALENESS);

        delayedRead.complete(new ReadUsers.Response(1, List.of(GATEWAY)));
        takeRead().complete(new ReadUsers.Response(2, List.of()));
        assertThat(simulation.await(early)).contains(GATEWAY);
        assertThat(simulation.await(afterDrop)).isEmpty();
    }

    private CompletableFuture<ReadUsers.Response> takeRead() {
        simulation.runUntil(() -> !coordinator.reads.isEmpty());
        return coordinator.reads.remove();
    }
}
