package io.cinder.coordinator.consensus;

import io.cinder.coordinator.consensus.microraft.RaftNodeAdapter;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Cancellable;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transport.Address;
import io.microraft.Ordered;
import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftRole;
import io.microraft.exception.CannotReplicateException;
import io.microraft.exception.NotLeaderException;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// One MicroRaft node of an admitted member. Confined to the event loop.
final class RaftSession implements RaftExecutor.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(RaftSession.class);

    private static final int MAX_PIPELINED_ENTRY_COUNT = 3;

    /// Sending this much again takes 0.1 ms at 1 Gbit/s.
    private static final int MAX_REPEATED_BYTES = 16 << 10;

    /// Receives the events that end a session.
    interface Listener {
        void onDiskFailure(CinderException failure);

        /// The storage now holds the leader's snapshot. A new node must start from it, because MicroRaft's own
        /// installation takes time in proportion to the skipped log indexes.
        void onSnapshotReceived();
    }

    private final MemberContext context;
    private final MemberStorage storage;
    private final GroupMember localMember;
    private final Listener listener;
    private final long storeGeneration;
    private final RaftTiming timing;
    private final FailureDetector detector;
    private final SyncMonitor syncs;
    private final RaftStoreAdapter raftStore;
    private final LeaderSyncer leaderSyncer;
    private final RaftExecutor executor;
    private final StateMachineAdapter stateMachine;
    private final RaftNodeAdapter node;
    private final RaftReceiver receiver;
    private final ElectionStarter elections;
    private final LogCompactor compactor;
    private final NotificationDelayer notifications;
    private final Set<Cancellable> pendingCalls = new LinkedHashSet<>();
    /// The term of each member's last answer to an append.
    private final Map<GroupMember, Integer> responseTerms = new HashMap<>();

    private LogPosition minimumPosition;
    private int loggedTerm;
    private long previousAppliedIndex;

    RaftSession(
            MemberContext context,
            MemberStorage storage,
            RestartRule.Admission admission,
            CheckpointDownloader downloader,
            Listener listener) {
        this.context = context;
        this.storage = storage;
        this.localMember = admission.member();
        this.minimumPosition = admission.minimumPosition();
        this.listener = listener;
        this.storeGeneration = context.environment().random().nextLong();
        this.timing = new RaftTiming(context.getScheduler());
        this.detector = new FailureDetector(context.getScheduler(), context.config());
        this.executor = new RaftExecutor(context.getScheduler(), this);
        this.syncs = new SyncMonitor(context.getScheduler());
        this.raftStore = new RaftStoreAdapter(
                storage, executor, new CommitInference(this::getNode), syncs, context.stateMachine());
        this.leaderSyncer = new LeaderSyncer(context, storage, executor, syncs, this::getNode);
        this.notifications = new NotificationDelayer(context.getScheduler(), context.rpc()::send);
        this.stateMachine = new StateMachineAdapter(
                context, storage, executor, this::hasEstablishedLeadership, this::onEntryApplied);
        this.node = RaftNodeAdapter.of(RaftNode.newBuilder()
                .setGroupId(RaftMessages.GROUP_ID)
                .setRestoredState(RaftModels.toRestoredState(localMember, admission.initialMembers(), storage))
                .setConfig(createRaftConfig(context.config()))
                .setExecutor(executor)
                .setModelFactory(RaftModels.FACTORY)
                .setTransport(new EnvelopeSender())
                .setStateMachine(stateMachine)
                .setStore(raftStore)
                .setRandom(RaftTiming.createJitterSource(context.environment().random()))
                .setClock(timing)
                .build());
        this.elections = new ElectionStarter(node, executor, timing, detector, storage);
        this.compactor = new LogCompactor(context, storage, executor, node);
        this.receiver = new RaftReceiver(node, executor, storage, downloader, listener::onSnapshotReceived);
        if (storage.findSnapshot().isEmpty()) {
            node.installMembers(RaftModels.toView(admission.initialMembers()));
        }
    }

    void startNode() {
        executor.execute(() -> storage.restoreState(context.store(), context.stateMachine()));
        executor.addCallback(node.getApi().start(), _ -> runPeriodicTasks(), executor::reportFailure);
    }

    void stopNode() {
        executor.stopTasks();
        stateMachine.updateLeadership();
        List.copyOf(pendingCalls).forEach(Cancellable::cancel);
        pendingCalls.clear();
    }

    CompletableFuture<Object> appendEntry(byte[] entry) {
        // MicroRaft has one request in flight to each follower, for whose answer the entry would wait.
        executor.execute(() -> {
            if (node.getRole() == RaftRole.LEADER) {
                node.allowPipelinedRequests(
                        MAX_PIPELINED_ENTRY_COUNT,
                        MAX_REPEATED_BYTES,
                        operation -> operation instanceof RaftEntry.Application(byte[] bytes) ? bytes.length : 0);
            }
        });
        return trackCall(
                node.getApi().replicate(new RaftEntry.Application(entry)).thenCompose(leaderSyncer::completeAfterSync),
                ErrorCode.OUTCOME_UNKNOWN);
    }

    /// MicroRaft shares one round of heartbeats among all calls that arrive during the previous round.
    CompletableFuture<Object> confirmLeadership() {
        return trackCall(
                        node.getApi()
                                .query(Empty.INSTANCE, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty()),
                        ErrorCode.NOT_LEADER)
                .whenComplete((_, _) -> notifications.recordRead(node.getCommitIndex()));
    }

    /// Returns the result of `call`, which fails with `interruptionCode` if the leadership or the session ends first.
    <T> CompletableFuture<T> trackCall(CompletableFuture<Ordered<T>> call, ErrorCode interruptionCode) {
        var result = new CompletableFuture<T>();
        Cancellable pendingCall = () -> result.completeExceptionally(createFailure(interruptionCode));
        pendingCalls.add(pendingCall);
        executor.addCallback(
                call,
                ordered -> {
                    pendingCalls.remove(pendingCall);
                    result.complete(ordered.getResult());
                },
                failure -> {
                    pendingCalls.remove(pendingCall);
                    result.completeExceptionally(createFailure(classifyFailure(failure, interruptionCode)));
                });
        return result;
    }

    boolean requestErasure(long logIndex) {
        return compactor.requestErasure(logIndex);
    }

    void receiveEnvelope(RaftEnvelope envelope) {
        if (isAllowed(envelope.payload())) {
            executor.execute(() -> {
                if (envelope.payload() instanceof RaftEnvelope.RequestVote request && request.preVote()) {
                    elections.onPreVoteRequest(envelope.sender(), request.last());
                } else if (envelope.payload() instanceof RaftEnvelope.RequestVote request) {
                    elections.onVoteRequest(envelope.sender(), envelope.term(), request.last());
                }
                if (envelope.payload() instanceof RaftEnvelope.AppendSuccess
                        || envelope.payload() instanceof RaftEnvelope.AppendFailure) {
                    responseTerms.merge(envelope.sender(), envelope.term(), Math::max);
                }
                syncs.recordPeer(envelope);
                receiver.receiveEnvelope(envelope);
            });
        }
    }

    void onUnreachable(Address peer) {
        executor.execute(() -> elections.onUnreachable(peer));
    }

    void forgetMember(Address address) {
        executor.execute(() -> receiver.forgetMember(address));
    }

    /// Leaves the group, to verify the checkpoint and rebuild the store. A sole voter could not replace a damaged
    /// checkpoint, so it keeps serving the records that it can read.
    void onStoreFailure(CinderException failure) {
        if (node.hasVotingPeers()) {
            executor.reportFailure(failure);
        } else {
            LOG.error("No other voter can replace the store: {}", failure.getMessage());
        }
    }

    /// Every admission gives a safe minimum. A later one is lower if the log that set the first has been lost.
    void lowerMinimumPosition(LogPosition position) {
        if (position.isBefore(minimumPosition)) {
            minimumPosition = position;
        }
    }

    boolean isLeader() {
        return !executor.isStopped() && stateMachine.isLeader();
    }

    /// MicroRaft's response times do not show this, because they start at the time of the election.
    boolean hasRespondedInTerm(GroupMember member) {
        return responseTerms.getOrDefault(member, 0) == node.getTerm();
    }

    Optional<GroupMember> findLeader() {
        return node.findLeader().map(GroupMember.class::cast);
    }

    GroupMember getLocalMember() {
        return localMember;
    }

    RaftNodeAdapter getNode() {
        return node;
    }

    RaftTiming getTiming() {
        return timing;
    }

    /// Returns a random number that identifies the store's files since this session restored it.
    long getStoreGeneration() {
        return storeGeneration;
    }

    boolean isElectionAllowed() {
        return !storage.getLastPosition().isBefore(minimumPosition);
    }

    @Override
    public boolean onHeartbeatDue() {
        if (node.getRole() != RaftRole.LEADER) {
            // A node whose outdated log lists it as the only voter would elect itself without any message.
            return isElectionAllowed() && elections.isLeaderOverdue();
        }
        if (FailureDetector.isQuorumOverdue(timing.getAgeNanos(node.getQuorumResponseMillis()))) {
            return true;
        }
        leaderSyncer.waitForSlowSync();
        node.sendHeartbeats();
        transferLeadershipIfDiskIsSlow();
        return false;
    }

    private void transferLeadershipIfDiskIsSlow() {
        Collection<RaftEndpoint> voters = node.getApi().getCommittedMembers().getVotingMembers();
        List<RaftEndpoint> fasterVoters = voters.stream()
                .filter(voter -> syncs.isSlowerThan((GroupMember) voter)
                        && node.findProgress(voter)
                                .filter(progress -> timing.isRecent(progress.responseMillis()))
                                .isPresent())
                .toList();
        if (!fasterVoters.isEmpty() && !node.isTransferringLeadership()) {
            LOG.warn("Transferring the leadership to {}, whose disk syncs much faster", fasterVoters.getFirst());
            // A failed transfer is repeated only after further slow syncs.
            syncs.clearSamples();
            var _ = node.getApi().transferLeadership(fasterVoters.getFirst());
        }
    }

    @Override
    public boolean hasPreferredRival() {
        return elections.hasPreferredRival();
    }

    @Override
    public void onFlushDue() {
        leaderSyncer.requestSync();
    }

    @Override
    public Duration onCandidacy(Duration initialTimeout) {
        return detector.startCandidacy(initialTimeout);
    }

    @Override
    public void onTaskFinished(long durationNanos) {
        if (!executor.isStopped()) {
            recordCommitIndex();
        }
        long appliedIndex = node.getAppliedIndex();
        detector.recordTask(
                durationNanos,
                appliedIndex - previousAppliedIndex,
                node.findLeader().isPresent());
        previousAppliedIndex = appliedIndex;
        if (node.findLeader().isPresent() && node.getTerm() != loggedTerm) {
            loggedTerm = node.getTerm();
            LOG.info(
                    "The leader of term={} is {}", loggedTerm, node.findLeader().orElseThrow());
        }
        stateMachine.updateLeadership();
    }

    @Override
    public void onDiskFailure(CinderException failure) {
        listener.onDiskFailure(failure);
    }

    private void recordCommitIndex() {
        try {
            storage.advanceCommitIndex(node.getCommitIndex());
        } catch (IOException failure) {
            executor.reportFailure(failure);
        }
    }

    private boolean isAllowed(RaftEnvelope.Payload payload) {
        return !(payload instanceof RaftEnvelope.RequestVote request
                && request.last().isBefore(minimumPosition));
    }

    private boolean hasEstablishedLeadership() {
        return !executor.isStopped()
                && node.getRole() == RaftRole.LEADER
                && node.getEntryTerm(node.getAppliedIndex()) == node.getTerm();
    }

    private void runPeriodicTasks() {
        timing.advanceTime();
        compactor.compactIfDue();
        executor.schedule(RaftTiming.HEARTBEAT_PERIOD, this::runPeriodicTasks);
    }

    private void onEntryApplied(long logIndex) {
        compactor.onEntryApplied(logIndex);
    }

    private ErrorCode classifyFailure(CinderException failure, ErrorCode interruptionCode) {
        if (failure.getCause() instanceof CannotReplicateException) {
            return node.isTransferringLeadership() ? ErrorCode.NOT_LEADER : ErrorCode.OVERLOADED;
        }
        return failure.getCause() instanceof NotLeaderException ? ErrorCode.NOT_LEADER : interruptionCode;
    }

    private CinderException createFailure(ErrorCode code) {
        String cause = code == ErrorCode.OVERLOADED ? "has too many unconfirmed requests" : "is no longer the leader";
        return new CinderException(code, "Coordinator '%s' %s".formatted(localMember.name(), cause));
    }

    private static RaftConfig createRaftConfig(ConsensusConfig config) {
        return RaftTiming.createConfigBuilder()
                .setCommitCountToTakeSnapshot(LogCompactor.getForcedInterval(config))
                .setTransferSnapshotsFromFollowersEnabled(false)
                .build();
    }

    private final class EnvelopeSender implements Transport {
        @Override
        public void send(RaftEndpoint endpoint, RaftMessage message) {
            if (endpoint.equals(PlaceholderVoter.MEMBER)) {
                return;
            }
            RaftEnvelope.Payload payload = RaftMessages.toPayload(
                    message, storage.getLastPosition().index(), context.config().transferChunkBytes());
            if (executor.isStopped() || !isAllowed(payload)) {
                return;
            }
            // A former leader can acknowledge entries that it appended itself and has not synced yet. A sole voter that
            // restarts takes a learner's longer log as proof of its own lost entries, and would wait forever.
            if (payload instanceof RaftEnvelope.AppendSuccess || !node.hasVotingPeers()) {
                raftStore.flush();
            }
            var target = (GroupMember) endpoint;
            elections.onMessageSent(target, payload);
            var envelope = new RaftEnvelope(
                    storage.getCluster(),
                    localMember,
                    target.joinIndex(),
                    storage.getIncarnations(),
                    message.getTerm(),
                    payload,
                    syncs.getMaxSyncNanos());
            notifications.sendEnvelope(target.address(), envelope);
        }

        @Override
        public boolean isReachable(RaftEndpoint endpoint) {
            return true;
        }
    }
}
