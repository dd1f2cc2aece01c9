package io.cinder.coordinator.consensus;

import io.cinder.coordinator.store.CheckpointStore;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Environment;
import io.cinder.protocol.coordinator.GetCoordinatorAddresses;
import io.cinder.protocol.correction.EraseCoordinatorHistory;
import io.cinder.protocol.membership.AddCoordinator;
import io.cinder.protocol.membership.DropCoordinator;
import io.cinder.protocol.membership.ListCoordinators;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.transport.Address;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// The replicated log of one coordinator, on MicroRaft. Confined to the event loop.
public final class RaftReplicatedLog implements ReplicatedLog {
    private final MemberContext context;
    private final MemberLifecycle lifecycle;

    public RaftReplicatedLog(
            Environment environment,
            Rpc rpc,
            CheckpointStore store,
            StateMachine stateMachine,
            GroupSettings settings,
            ConsensusConfig config,
            PrometheusRegistry registry) {
        this.context = new MemberContext(environment, rpc, store, stateMachine, settings, config);
        this.lifecycle = new MemberLifecycle(context, new ConsensusMetrics(registry));
    }

    /// Starts to read the disk and to join the group.
    public void start() {
        Rpc rpc = context.rpc();
        var checkpoints = new CheckpointSource(context);
        rpc.registerHandler(
                CheckpointSource.ListFiles.class,
                request -> callSession(
                        lifecycle.findSession(),
                        session -> checkpoints.listFiles(request, session.getStoreGeneration())));
        rpc.registerHandler(CheckpointSource.ReadFile.class, checkpoints::readFile);
        rpc.registerHandler(
                ListCoordinators.class,
                _ -> callLeader(_ -> lifecycle.getMembership().listMembers()));
        rpc.registerHandler(
                AddCoordinator.class,
                request -> callLeader(_ -> lifecycle.getMembership().addMember(request)));
        rpc.registerHandler(
                DropCoordinator.class,
                request -> callLeader(_ -> lifecycle.getMembership().dropMember(request)));
        rpc.registerHandler(
                GetCoordinatorAddresses.class,
                _ -> callSession(
                        lifecycle.findSession(),
                        _ -> CompletableFuture.completedFuture(
                                lifecycle.getMembership().getAddresses())));
        rpc.registerHandler(
                EraseCoordinatorHistory.class,
                request -> CompletableFuture.completedFuture(new EraseCoordinatorHistory.Response(lifecycle
                        .findSession()
                        .map(session -> session.requestErasure(request.logIndex()))
                        .orElse(false))));
        lifecycle.startMember();
    }

    /// Prepares for the end of the process: a leader transfers its leadership, which saves the heartbeat timeout.
    public CompletableFuture<Void> stop() {
        return isLeader()
                ? CompletableFuture.allOf(lifecycle.getMembership().transferLeadership(_ -> true))
                : CompletableFuture.allOf();
    }

    @Override
    public long getIndexOnAllMembers() {
        return isLeader() ? lifecycle.getMembership().getIndexOnAllMembers() : 0;
    }

    @Override
    public void transferLeadership(@Nullable Address successor) {
        if (isLeader()) {
            var _ = lifecycle
                    .getMembership()
                    .transferLeadership(
                            member -> successor == null || member.address().equals(successor));
        }
    }

    @Override
    public Optional<Address> findLeaderAddress() {
        return lifecycle.findSession().flatMap(RaftSession::findLeader).map(GroupMember::address);
    }

    /// Returns why this member does not take part in the group at present.
    public Optional<String> findUnavailableReason() {
        Optional<RaftSession> session = lifecycle.findSession();
        if (session.isEmpty()) {
            return Optional.of(lifecycle.getWaitReason());
        }
        if (!session.get().isElectionAllowed()) {
            return Optional.of("Catching up with the other coordinators");
        }
        return session.get().findLeader().isPresent() ? Optional.empty() : Optional.of("No leader is known");
    }

    /// Completes if this member can never join, as with the disk of another member or cluster.
    public CompletableFuture<CinderException> getTermination() {
        return lifecycle.getTermination();
    }

    @Override
    public CompletableFuture<Object> appendEntry(byte[] entry) {
        return callLeader(session -> session.appendEntry(entry));
    }

    @Override
    public CompletableFuture<Void> confirmLeadership() {
        return CompletableFuture.allOf(callLeader(RaftSession::confirmLeadership));
    }

    public boolean isLeader() {
        return lifecycle.findSession().filter(RaftSession::isLeader).isPresent();
    }

    private <T> CompletableFuture<T> callLeader(Function<RaftSession, CompletableFuture<T>> call) {
        return callSession(lifecycle.findSession().filter(RaftSession::isLeader), call);
    }

    private <T> CompletableFuture<T> callSession(
            Optional<RaftSession> session, Function<RaftSession, CompletableFuture<T>> call) {
        return session.map(call)
                .orElseGet(() -> CompletableFuture.failedFuture(new CinderException(
                        ErrorCode.NOT_LEADER,
                        "Coordinator '%s' is not the leader"
                                .formatted(context.settings().localName()))));
    }
}
