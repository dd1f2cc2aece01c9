package io.cinder.coordinator.consensus;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.coordinator.JoinWithCurrentDisk;
import io.cinder.protocol.membership.ClusterIdentity;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transport.Address;
import io.cinder.protocol.transport.TrafficClass;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Takes a member through its phases: load the disk, apply the [RestartRule], and run a [RaftSession]. After a disk
/// failure it starts again, exactly as after a restart of the process. Confined to the event loop.
final class MemberLifecycle {
    private static final Logger LOG = LoggerFactory.getLogger(MemberLifecycle.class);
    private static final Duration RELOAD_DELAY = Duration.ofSeconds(1);
    /// A member with an old disk cannot know its last incarnation, so it adds a random step to the last known one.
    private static final long MAX_INCARNATION_STEP = 1L << 32;

    private final MemberContext context;
    private final ConsensusMetrics metrics;
    private final Address localAddress;
    private final PeerProber prober;
    private final CheckpointDownloader downloader;
    private final CheckpointVerifier verifier;
    private final CompletableFuture<CinderException> termination = new CompletableFuture<>();
    private @Nullable MemberStorage storage;
    private @Nullable RaftSession session;
    private @Nullable MembershipService membership;
    private String waitReason = "Reading the data directory";
    private boolean probing;

    /// Whether a peer has started since the last probes were sent.
    private boolean hasNewPeer;

    MemberLifecycle(MemberContext context, ConsensusMetrics metrics) {
        this.context = context;
        this.metrics = metrics;
        this.localAddress = context.settings().getLocalAddress();
        this.prober = new PeerProber(context);
        this.downloader = new CheckpointDownloader(context);
        this.verifier = new CheckpointVerifier(context);
    }

    void startMember() {
        context.rpc().registerHandler(MemberStatus.Probe.class, this::answerProbe);
        context.rpc().registerHandler(JoinWithCurrentDisk.class, _ -> joinWithCurrentDisk());
        context.rpc().registerReceiver(RaftEnvelope.class, (_, envelope) -> receiveEnvelope(envelope));
        context.rpc()
                .registerReceiver(CheckpointVerifier.DownloadFailed.class, (_, report) -> verifyCheckpoint(report));
        context.rpc()
                .addUnreachableListener(
                        TrafficClass.CONSENSUS,
                        peer -> findSession().ifPresent(current -> current.onUnreachable(peer)));
        context.store()
                .setReadFailureListener(failure -> findSession().ifPresent(current -> current.onStoreFailure(failure)));
        loadStorage();
        runPeriodicTasks();
    }

    Optional<RaftSession> findSession() {
        return Optional.ofNullable(session);
    }

    /// Returns the service of the current session.
    MembershipService getMembership() {
        return requireNonNull(membership);
    }

    /// Returns why there is no session.
    String getWaitReason() {
        return waitReason;
    }

    CompletableFuture<CinderException> getTermination() {
        return termination;
    }

    private void loadStorage() {
        Futures.addCallback(
                context.runInBackground(() -> MemberStorage.loadStorage(
                        context.environment().disk(), context.store(), context.settings(), context.config())),
                context.getScheduler(),
                loaded -> {
                    storage = loaded;
                    startIncarnation(loaded);
                    probePeers(loaded);
                },
                this::handleFailure);
    }

    private void startIncarnation(MemberStorage current) {
        stopSession();
        long step = context.environment().random().nextLong(1, MAX_INCARNATION_STEP);
        current.mergeIncarnations(Map.of(localAddress, current.getIncarnation(localAddress) + step));
    }

    private void runPeriodicTasks() {
        if (storage != null && !probing && (session == null || !session.isElectionAllowed())) {
            probePeers(storage);
        }
        if (membership != null) {
            membership.promoteLearner();
        }
        metrics.updateGauges(session);
        context.getScheduler().schedule(RaftTiming.HEARTBEAT_PERIOD, this::runPeriodicTasks);
    }

    private void probePeers(MemberStorage current) {
        probing = true;
        hasNewPeer = false;
        Futures.addCallback(
                prober.probePeers(current.getStatus()),
                context.getScheduler(),
                replies -> {
                    probing = false;
                    if (current.equals(storage)) {
                        applyRestartRule(current, replies, /* diskCurrent= */ false);
                        probeNewPeer(current);
                    }
                },
                this::handleFailure);
    }

    /// A waiting member asks again at once, so that it joins before the members that started with it elect a leader.
    private void probeNewPeer(MemberStorage current) {
        if (hasNewPeer && session == null && !probing && current.equals(storage)) {
            probePeers(current);
        }
    }

    private CompletableFuture<Empty> joinWithCurrentDisk() {
        MemberStorage current = storage;
        if (current == null) {
            throw new CinderException(ErrorCode.UNREACHABLE, waitReason);
        }
        return prober.probePeers(current.getStatus()).thenApply(replies -> {
            if (session == null && current.equals(storage)) {
                LOG.warn("An operator asserts that the disk is current: lastPosition={}", current.getLastPosition());
                applyRestartRule(current, replies, /* diskCurrent= */ true);
            }
            if (session == null) {
                throw new CinderException(ErrorCode.NO_QUORUM, waitReason);
            }
            return Empty.INSTANCE;
        });
    }

    private void applyRestartRule(MemberStorage current, List<MemberStatus> replies, boolean diskCurrent) {
        replies.forEach(reply -> mergeIncarnations(current, reply.cluster(), reply.incarnations()));
        switch (new RestartRule(context.settings(), current.getStatus(), replies, diskCurrent).decideAdmission()) {
            case RestartRule.Admission admission -> {
                if (session == null) {
                    joinGroup(current, admission);
                } else {
                    session.lowerMinimumPosition(admission.minimumPosition());
                }
            }
            case RestartRule.Creation(MemberList initialMembers) -> tryOpenLog(current, initialMembers);
            case RestartRule.Postponement(String reason) -> {
                if (session == null) {
                    setWaitReason(reason);
                }
            }
            case RestartRule.Rejection(String reason) ->
                handleFailure(new CinderException(ErrorCode.IDENTITY_MISMATCH, reason));
        }
    }

    private void joinGroup(MemberStorage current, RestartRule.Admission admission) {
        LOG.info("Joining the group with lastPosition={}: {}", current.getLastPosition(), admission);
        current.setTerm(admission.term());
        current.setCluster(admission.cluster());
        if (tryOpenLog(current, admission.initialMembers())) {
            waitReason = "Joining the group again";
            startSession(current, admission);
        }
    }

    private boolean tryOpenLog(MemberStorage current, MemberList initialMembers) {
        try {
            current.openLog(initialMembers);
            return true;
        } catch (IOException failure) {
            handleFailure(failure);
            return false;
        }
    }

    private void startSession(MemberStorage current, RestartRule.Admission admission) {
        var started = new RaftSession(context, current, admission, downloader, new RaftSession.Listener() {
            @Override
            public void onDiskFailure(CinderException failure) {
                if (current.equals(storage)) {
                    handleFailure(failure);
                }
            }

            @Override
            public void onSnapshotReceived() {
                stopSession();
                startSession(current, admission);
            }
        });
        session = started;
        membership = new MembershipService(context, started, current, prober);
        started.startNode();
    }

    private void stopSession() {
        RaftSession stopped = session;
        session = null;
        membership = null;
        if (stopped != null) {
            stopped.stopNode();
        }
    }

    private CompletableFuture<MemberStatus> answerProbe(MemberStatus.Probe probe) {
        MemberStorage current = storage;
        if (current == null) {
            return CompletableFuture.failedFuture(new CinderException(ErrorCode.UNREACHABLE, waitReason));
        }
        try {
            if (mergeIncarnations(current, probe.cluster(), probe.incarnations())) {
                current.syncChanges();
                context.getScheduler().execute(() -> probeNewPeer(current));
            }
            return CompletableFuture.completedFuture(current.getStatus());
        } catch (IOException failure) {
            handleFailure(failure);
            return CompletableFuture.failedFuture(new CinderException(ErrorCode.DISK_FAILURE, waitReason));
        }
    }

    private void receiveEnvelope(RaftEnvelope envelope) {
        MemberStorage current = storage;
        if (current == null || !mergeIncarnations(current, envelope.cluster(), envelope.incarnations())) {
            return;
        }
        Address sender = envelope.sender().address();
        if (session == null) {
            // The leader may be missing from both an old disk and old settings.
            prober.addPeer(sender);
        } else if (envelope.targetJoinIndex() > session.getLocalMember().joinIndex()) {
            // This process was dropped from the group and added again.
            startIncarnation(current);
        } else if (envelope.incarnations().getOrDefault(sender, 0L) == current.getIncarnation(sender)) {
            session.receiveEnvelope(envelope);
        }
    }

    private void verifyCheckpoint(CheckpointVerifier.DownloadFailed report) {
        MemberStorage current = storage;
        if (current != null) {
            verifier.verifyCheckpoint(current, report, failure -> {
                if (current.equals(storage)) {
                    handleFailure(failure);
                }
            });
        }
    }

    /// Acts on the restarts that a peer reports. Returns false, and ignores them, if it belongs to another cluster.
    private boolean mergeIncarnations(
            MemberStorage current, @Nullable ClusterIdentity peerCluster, Map<Address, Long> incarnations) {
        if (!MemberStatus.isSameCluster(current.getCluster(), peerCluster)) {
            return false;
        }
        for (Address restarted : current.mergeIncarnations(incarnations)) {
            if (restarted.equals(localAddress)) {
                // An earlier run of this member announced a higher number.
                startIncarnation(current);
            } else if (session != null) {
                session.forgetMember(restarted);
            } else {
                hasNewPeer = true;
            }
        }
        return true;
    }

    private void handleFailure(Exception failure) {
        stopSession();
        closeStorage();
        Optional<CinderException> diskFailure = RaftExecutor.findDiskFailure(failure);
        CinderException cause = diskFailure.orElseGet(() -> CinderException.from(failure));
        setWaitReason(cause.getMessage());
        if (diskFailure.isPresent()) {
            metrics.countDiskFailure();
            context.getScheduler().schedule(RELOAD_DELAY, this::loadStorage);
        } else {
            termination.complete(cause);
        }
    }

    private void closeStorage() {
        try {
            if (storage != null) {
                storage.close();
            }
        } catch (IOException failure) {
            LOG.warn("Cannot close the log file", failure);
        }
        storage = null;
    }

    private void setWaitReason(String reason) {
        if (!reason.equals(waitReason)) {
            waitReason = reason;
            LOG.warn("Coordinator '{}' is unavailable: {}", context.settings().localName(), reason);
        }
    }
}
