package io.cinder.simulation.fault;

import io.cinder.core.runtime.Futures;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.membership.AddCoordinator;
import io.cinder.protocol.membership.DropCoordinator;
import io.cinder.protocol.rpc.Empty;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Drops one coordinator from the group and adds it again. It is always the same one, so that late copies of these
/// requests cannot shrink the group to a single disk.
public final class MemberChanges {
    private static final Logger LOG = LoggerFactory.getLogger(MemberChanges.class);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    private final SimulatedCluster cluster;
    private final SimulatedProcess member;
    private boolean everDropped;

    MemberChanges(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.member = cluster.drawElement(cluster.getCoordinators()).getProcess();
    }

    /// Runs the simulation until the member votes again, or returns why it does not.
    public Optional<String> restoreMember() {
        return everDropped ? cluster.getSimulation().await(sendChange(createAddition())) : Optional.empty();
    }

    /// Starts to drop the member, and returns the action that starts to add it. Either may fail.
    Runnable dropMember() {
        everDropped = true;
        startChange(new DropCoordinator(member.getName()));
        return () -> startChange(createAddition());
    }

    private AddCoordinator createAddition() {
        return new AddCoordinator(member.getName(), member.getAddress());
    }

    private void startChange(LeaderRequest<Empty> change) {
        Futures.addCallback(
                cluster.getCoordinatorClient().call(change, REQUEST_TIMEOUT),
                cluster.getClientScheduler(),
                _ -> LOG.info("Finished change={}", change),
                failure -> LOG.info("Cannot finish change={}: {}", change, failure.getMessage()));
    }

    private CompletableFuture<Optional<String>> sendChange(LeaderRequest<Empty> change) {
        return cluster.getCoordinatorClient()
                .call(change, REQUEST_TIMEOUT)
                .handle((_, failure) -> Optional.ofNullable(failure).map(Throwable::getMessage));
    }
}
