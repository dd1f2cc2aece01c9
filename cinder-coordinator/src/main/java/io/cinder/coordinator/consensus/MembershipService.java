package io.cinder.coordinator.consensus;

import io.cinder.coordinator.consensus.microraft.RaftNodeAdapter;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.coordinator.GetCoordinatorAddresses;
import io.cinder.protocol.membership.AddCoordinator;
import io.cinder.protocol.membership.ClusterIdentity;
import io.cinder.protocol.membership.DropCoordinator;
import io.cinder.protocol.membership.GetSupportedFeatureLevel;
import io.cinder.protocol.membership.ListCoordinators;
import io.cinder.protocol.membership.ListCoordinators.CoordinatorStatus;
import io.cinder.protocol.membership.ListCoordinators.Role;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transport.Address;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftNodeStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// Lists, adds and drops members, and transfers leadership, on a session that leads. Confined to the event loop.
///
/// Members change one at a time. A new member is a learner until it has caught up, so that it never delays a commit.
final class MembershipService {
    /// A request that waits longer fails with `TIMEOUT`, and its client repeats it.
    private static final int MAX_PROMOTION_POLL_COUNT = 100;

    private final MemberContext context;
    private final Scheduler scheduler;
    private final RaftSession session;
    private final RaftNodeAdapter node;
    private final MemberStorage storage;
    private final PeerProber prober;
    private long previousCommitIndex = Long.MAX_VALUE;

    /// Includes transfers that are still queued, of which MicroRaft's state shows nothing.
    private int pendingTransferCount;

    MembershipService(MemberContext context, RaftSession session, MemberStorage storage, PeerProber prober) {
        this.context = context;
        this.scheduler = context.getScheduler();
        this.session = session;
        this.node = session.getNode();
        this.storage = storage;
        this.prober = prober;
    }

    /// Works on a follower too.
    GetCoordinatorAddresses.Response getAddresses() {
        return new GetCoordinatorAddresses.Response(
                node.getApi().getCommittedMembers().getLogIndex(),
                PlaceholderVoter.listRealMembers(
                                node.getApi().getCommittedMembers().getMembers())
                        .stream()
                        .map(GroupMember::address)
                        .toList(),
                Optional.ofNullable(storage.getCluster())
                        .map(ClusterIdentity::clusterId)
                        .orElse(null));
    }

    CompletableFuture<ListCoordinators.Response> listMembers() {
        return waitForFirstResponses().thenApply(_ -> new ListCoordinators.Response(describeMembers()));
    }

    CompletableFuture<Empty> addMember(AddCoordinator request) {
        return prober.fetchStatus(request.address())
                .handle((status, failure) -> {
                    if (failure != null
                            || !status.name().equals(request.name())
                            || !status.address().equals(request.address())) {
                        throw new CinderException(
                                ErrorCode.INVALID_ARGUMENT,
                                "No coordinator with name=%s answers at address=%s; start it first"
                                        .formatted(request.name(), request.address()));
                    }
                    checkSameGroup(status);
                    return request;
                })
                .thenCompose(_ -> checkAddition(request.address()))
                .thenCompose(_ -> addLearner(request))
                .thenCompose(member -> {
                    var promotion = new CompletableFuture<Empty>();
                    pollPromotion(member, promotion, 0);
                    return promotion;
                });
    }

    CompletableFuture<Empty> dropMember(DropCoordinator request) {
        return waitForFirstResponses()
                .thenCompose(_ -> streamMembers()
                        .filter(member -> member.name().equals(request.name()))
                        .findFirst()
                        .map(this::removeMember)
                        .orElseGet(() -> {
                            checkNoChangePending();
                            return CompletableFuture.completedFuture(Empty.INSTANCE);
                        }));
    }

    /// Promotes a learner that holds all entries that were committed at the previous call.
    void promoteLearner() {
        if (session.isLeader() && !isChangePending()) {
            streamMembers()
                    .filter(member -> !node.isVoter(member) && isResponsive(member))
                    .filter(member -> describeMember(member).logIndex() >= Math.max(1, previousCommitIndex))
                    .findFirst()
                    // After a failure, the next call or the next leader tries again.
                    .ifPresent(member -> Futures.addCallback(promoteMember(member), scheduler, _ -> {}, _ -> {}));
        }
        previousCommitIndex = node.getCommitIndex();
    }

    /// Asks the most up-to-date eligible follower to take over. Completes normally also if there is none, or it fails.
    CompletableFuture<Empty> transferLeadership(Predicate<GroupMember> isEligible) {
        return streamVotersExcept(session.getLocalMember())
                .filter(isEligible)
                .filter(this::isResponsive)
                .max(Comparator.comparingLong(member -> describeMember(member).logIndex()))
                .map(this::startTransfer)
                .orElse(CompletableFuture.completedFuture(Empty.INSTANCE));
    }

    /// Confirms the leadership once each member has answered in this term, or has missed the heartbeat timeout.
    private CompletableFuture<Empty> waitForFirstResponses() {
        return session.confirmLeadership()
                .thenCompose(_ -> streamMembers().anyMatch(this::isFirstResponsePending)
                        ? Futures.completeAfter(scheduler, RaftTiming.HEARTBEAT_PERIOD)
                                .thenCompose(_ -> waitForFirstResponses())
                        : CompletableFuture.completedFuture(Empty.INSTANCE));
    }

    private boolean isFirstResponsePending(GroupMember member) {
        return !session.hasRespondedInTerm(member)
                && node.findProgress(member)
                        .filter(follower -> session.getTiming().isRecent(follower.responseMillis()))
                        .isPresent();
    }

    private CompletableFuture<Empty> startTransfer(GroupMember successor) {
        pendingTransferCount++;
        return session.trackCall(node.getApi().transferLeadership(successor), ErrorCode.NOT_LEADER)
                .handle((_, _) -> {
                    pendingTransferCount--;
                    return Empty.INSTANCE;
                });
    }

    /// A group that has no entry yet has no identity, but its first members differ.
    private void checkSameGroup(MemberStatus candidate) {
        MemberStatus local = storage.getStatus();
        boolean hasOtherFirstMembers = candidate.diskState() == MemberStatus.DiskState.INTACT
                && !candidate.initialMembers().equals(local.initialMembers());
        if (hasOtherFirstMembers || !MemberStatus.isSameCluster(local.cluster(), candidate.cluster())) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    ("Coordinator '%s' belongs to another cluster or epoch: %s, expected %s. Start it with an empty data directory, "
                                    + "and a coordinators setting that lists the members and itself")
                            .formatted(candidate.name(), candidate.cluster(), local.cluster()));
        }
    }

    private CompletableFuture<GroupMember> addLearner(AddCoordinator request) {
        for (GroupMember member : streamMembers().toList()) {
            boolean sameName = member.name().equals(request.name());
            if (sameName != member.address().equals(request.address())) {
                throw new CinderException(
                        ErrorCode.ALREADY_EXISTS,
                        "Member %s has the same name or address; drop it first".formatted(member));
            }
            if (sameName) {
                return CompletableFuture.completedFuture(member);
            }
        }
        var learner = new GroupMember(request.name(), request.address(), node.getLastIndex());
        return changeMember(learner, MembershipChangeMode.ADD_LEARNER).thenApply(_ -> learner);
    }

    private CompletableFuture<Empty> promoteMember(GroupMember learner) {
        // MicroRaft would add a learner again that was dropped during the check.
        return checkAddition(learner.address())
                .thenCompose(_ -> streamMembers().anyMatch(learner::equals) && !node.isVoter(learner)
                        ? changeMember(learner, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER)
                        : CompletableFuture.completedFuture(Empty.INSTANCE));
    }

    private CompletableFuture<Empty> checkAddition(Address address) {
        return GetSupportedFeatureLevel.fetchLevel(context.rpc(), address).thenApply(supportedLevel -> {
            // Such a process would become a voter, and then exit at the first entry that it cannot apply.
            int featureLevel = context.stateMachine().getFeatureLevel();
            if (supportedLevel < featureLevel) {
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "The coordinator at address=%s has not answered, or does not support the cluster's featureLevel=%d; upgrade it, or repeat the statement"
                                .formatted(address, featureLevel));
            }
            return Empty.INSTANCE;
        });
    }

    private void pollPromotion(GroupMember member, CompletableFuture<Empty> promotion, int pollCount) {
        if (node.getApi().getCommittedMembers().getVotingMembers().contains(member)) {
            promotion.complete(Empty.INSTANCE);
        } else if (!session.isLeader() || pollCount == MAX_PROMOTION_POLL_COUNT) {
            promotion.completeExceptionally(new CinderException(
                    ErrorCode.TIMEOUT,
                    "Coordinator '%s' is a learner, and votes once it has caught up".formatted(member.name())));
        } else {
            scheduler.schedule(RaftTiming.HEARTBEAT_PERIOD, () -> pollPromotion(member, promotion, pollCount + 1));
        }
    }

    private CompletableFuture<Empty> removeMember(GroupMember member) {
        List<GroupMember> remaining = streamVotersExcept(member).toList();
        if (remaining.stream().filter(this::isResponsive).count() <= remaining.size() / 2) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Cannot drop coordinator '%s': the remaining voters=%s have no responsive majority"
                            .formatted(member.name(), remaining));
        }
        if (!member.equals(session.getLocalMember())) {
            return changeMember(member, MembershipChangeMode.REMOVE_MEMBER);
        }
        // A member must never store its own removal: MicroRaft would still count its vote for itself.
        return transferLeadership(_ -> true).thenApply(_ -> {
            throw new CinderException(
                    ErrorCode.NOT_LEADER, "Another leader must drop coordinator '%s'".formatted(member.name()));
        });
    }

    private CompletableFuture<Empty> changeMember(GroupMember member, MembershipChangeMode mode) {
        checkNoChangePending();
        long expectedIndex = node.getApi().getCommittedMembers().getLogIndex();
        return session.trackCall(node.getApi().changeMembership(member, mode, expectedIndex), ErrorCode.OUTCOME_UNKNOWN)
                .thenApply(_ -> Empty.INSTANCE);
    }

    /// A leadership transfer counts, because MicroRaft fails if its target is removed meanwhile.
    private boolean isChangePending() {
        return node.getApi().getStatus() != RaftNodeStatus.ACTIVE || pendingTransferCount > 0;
    }

    private void checkNoChangePending() {
        if (isChangePending()) {
            throw new CinderException(
                    ErrorCode.OUTCOME_UNKNOWN, "An earlier change of the coordinators is not committed yet");
        }
    }

    long getIndexOnAllMembers() {
        return describeMembers().stream()
                .mapToLong(CoordinatorStatus::logIndex)
                .min()
                .orElse(0);
    }

    private List<CoordinatorStatus> describeMembers() {
        return streamMembers().map(this::describeMember).toList();
    }

    private CoordinatorStatus describeMember(GroupMember member) {
        RaftNodeAdapter.FollowerProgress follower = node.findProgress(member).orElse(null);
        if (follower == null) {
            return new CoordinatorStatus(member.name(), member.address(), Role.LEADER, true, node.getLastIndex());
        }
        return new CoordinatorStatus(
                member.name(),
                member.address(),
                node.isVoter(member) ? Role.FOLLOWER : Role.LEARNER,
                session.hasRespondedInTerm(member) && session.getTiming().isRecent(follower.responseMillis()),
                follower.matchIndex());
    }

    private boolean isResponsive(GroupMember member) {
        return describeMember(member).responsive();
    }

    private Stream<GroupMember> streamMembers() {
        return PlaceholderVoter.listRealMembers(
                node.getApi().getEffectiveMembers().getMembers())
                .stream();
    }

    private Stream<GroupMember> streamVotersExcept(GroupMember excluded) {
        return streamMembers().filter(member -> node.isVoter(member) && !member.equals(excluded));
    }
}
