package io.cinder.coordinator.consensus;

import io.cinder.coordinator.consensus.MemberStatus.DiskState;
import io.cinder.protocol.membership.ClusterIdentity;
import io.cinder.protocol.transport.Address;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Decides whether a starting member may take part in Raft. Its disk may be old or empty, and it cannot tell.
///
/// Every quorum that included the member also included some of its peers. So the member announces a new incarnation
/// to enough peers to meet each such quorum in a peer other than itself. For any vote or acknowledgement that the
/// member has forgotten, one of those peers either
///
/// - gave its own before it replied, so the reply has that term and log position, which the member adopts; or
/// - gives its own afterwards, with the new incarnation attached, so the candidate or leader discards the
///   forgotten one before it counts a quorum.
final class RestartRule {
    sealed interface Decision {}

    /// @param term the member counts this term as voted
    /// @param minimumPosition it takes part in no election of a candidate, itself included, whose log ends earlier
    record Admission(
            GroupMember member,
            @Nullable ClusterIdentity cluster,
            MemberList initialMembers,
            int term,
            LogPosition minimumPosition)
            implements Decision {}

    /// No member has any entry, so this one initializes its disk, and then needs admission like any other. Entries
    /// are thus written only after the disks are initialized, and an empty disk beside them is a lost disk.
    record Creation(MemberList initialMembers) implements Decision {}

    record Postponement(String reason) implements Decision {}

    /// The disk belongs to another cluster or epoch.
    record Rejection(String reason) implements Decision {}

    private static final Comparator<MemberStatus> RECENCY = Comparator.comparing(MemberStatus::lastPosition)
            .thenComparing(status -> status.diskState() != DiskState.EMPTY)
            .thenComparingInt(status -> -status.memberLists().size());

    private final GroupSettings settings;
    private final MemberStatus local;
    private final List<MemberStatus> replies;
    private final boolean diskCurrent;
    private final @Nullable ClusterIdentity cluster;
    // The local status, and the replies that count.
    private final List<MemberStatus> statuses;

    /// @param local has merged the incarnations of `replies`
    /// @param diskCurrent whether an operator asserts that the local disk is no old copy
    RestartRule(GroupSettings settings, MemberStatus local, List<MemberStatus> replies, boolean diskCurrent) {
        this.settings = settings;
        this.local = local;
        this.replies = replies;
        this.diskCurrent = diskCurrent;
        this.cluster = local.cluster() != null
                ? local.cluster()
                : findPeerCluster(replies).orElse(null);
        this.statuses = Stream.concat(Stream.of(local), replies.stream().filter(this::isCurrentReply))
                .toList();
    }

    Decision decideAdmission() {
        Optional<ClusterIdentity> conflict = findPeerCluster(replies).filter(this::supersedesLocalCluster);
        if (conflict.isPresent()) {
            return new Rejection(("The data directory of coordinator '%s' belongs to %s, but its peers have %s. "
                            + "Use the right directory, or an empty one to join them")
                    .formatted(local.name(), local.cluster(), conflict.get()));
        }
        MemberStatus newest = Collections.max(statuses, RECENCY);
        Optional<GroupMember> member = newest.memberLists().reversed().stream()
                .flatMap(list -> list.listMembers().stream())
                .filter(settings::isLocalMember)
                .findFirst();
        if (member.isEmpty()) {
            return new Postponement("%s=%s is not among members=%s; add it with ALTER SYSTEM ADD COORDINATOR"
                    .formatted(
                            local.name(),
                            local.address(),
                            newest.memberLists().getLast().listMembers()));
        }
        for (MemberList list : newest.memberLists()) {
            if (!hasEnoughReplies(list) && !(diskCurrent && isInIntactMajority(list))) {
                return isNewGroup(list) ? new Creation(list) : new Postponement(describeShortage(list));
            }
        }
        MemberList lastList = newest.memberLists().getLast();
        List<GroupMember> unreachable = listPossibleLaterVoters(newest).stream()
                .filter(other -> !hasReplied(other))
                .toList();
        if (!unreachable.isEmpty() && !(diskCurrent && isInIntactMajority(lastList))) {
            return new Postponement("Joining needs a reply from coordinators=%s, which may have joined voters=%s. %s"
                    .formatted(unreachable, lastList.voters(), describeRecovery(lastList)));
        }
        int term = statuses.stream().mapToInt(MemberStatus::term).max().orElseThrow();
        return new Admission(member.get(), cluster, newest.initialMembers(), term, findMinimumPosition(newest));
    }

    /// Ignores learners, which were in no quorum and could never be elected with their longer log. Only a sole voter
    /// has no better evidence of what it lost.
    private LogPosition findMinimumPosition(MemberStatus newest) {
        return newest.memberLists().stream()
                .flatMap(list -> listVotingPeers(list).stream())
                .flatMap(peer -> findStatus(peer).stream())
                .map(MemberStatus::lastPosition)
                .max(Comparator.naturalOrder())
                .orElse(newest.lastPosition());
    }

    /// A reply counts if its sender has recorded this incarnation, and has not restarted since.
    private boolean isCurrentReply(MemberStatus reply) {
        return MemberStatus.isSameCluster(cluster, reply.cluster())
                && reply.getIncarnation(local.address()) == local.getIncarnation(local.address())
                && reply.getIncarnation(reply.address()) == local.getIncarnation(reply.address());
    }

    private boolean hasEnoughReplies(MemberList list) {
        List<GroupMember> peers = listVotingPeers(list);
        if (peers.isEmpty()) {
            // Only the settings can show that the group has grown since this disk was written.
            return local.diskState() == DiskState.INTACT
                    && settings.listMembers(0).stream().allMatch(this::hasReplied);
        }
        return peers.stream().filter(this::isIntact).count() >= getRequiredReplyCount(list);
    }

    /// Returns the coordinators that can be in a quorum of a later member list without any voting peer of the
    /// newest known one. With three or more voters, each quorum of the next list includes a peer that has replied.
    private List<GroupMember> listPossibleLaterVoters(MemberStatus newest) {
        MemberList list = newest.memberLists().getLast();
        if (list.voters().size() > 2 || list.voters().stream().noneMatch(settings::isLocalMember)) {
            return List.of();
        }
        // Of two voters, one can drop the other unnoticed, and then add members that only the settings show. A member
        // that is known to have lost entries also asks the former members, which may have been added again.
        Stream<MemberList> knownLists = local.diskState() == DiskState.INTACT
                ? Stream.concat(Stream.of(newest.initialMembers()), newest.memberLists().stream())
                : Stream.of(list);
        Set<Address> knownAddresses = knownLists
                .flatMap(known -> known.listMembers().stream())
                .map(GroupMember::address)
                .collect(Collectors.toSet());
        return Stream.concat(
                        list.learners().stream(),
                        settings.listMembers(0).stream().filter(member -> !knownAddresses.contains(member.address())))
                .toList();
    }

    /// A current disk has forgotten nothing, so its member needs only the majority that Raft needs.
    private boolean isInIntactMajority(MemberList list) {
        // A group that started before all disks were initialized would mistake the empty one for a lost one.
        boolean groupStarted =
                statuses.stream().anyMatch(status -> !status.lastPosition().equals(LogPosition.ZERO));
        return groupStarted
                && local.diskState() == DiskState.INTACT
                && list.voters().stream().filter(this::isIntact).count()
                        > list.voters().size() / 2;
    }

    /// A member that lost its disk finds a peer with entries, or one that does not reply, so it never creates a group.
    private boolean isNewGroup(MemberList list) {
        // A damaged disk may hold the only data of a cluster, unless an intact one shows that there never was any.
        boolean hasIntactPeer = list.voters().stream().anyMatch(this::isIntact);
        return local.diskState() == DiskState.EMPTY
                && list.equals(settings.createInitialMembers())
                && list.voters().stream().allMatch(this::hasReplied)
                && cluster == null
                && statuses.stream()
                        .allMatch(status -> (status.diskState() != DiskState.DAMAGED || hasIntactPeer)
                                && status.lastPosition().equals(LogPosition.ZERO)
                                && status.initialMembers().equals(list));
    }

    private int getRequiredReplyCount(MemberList list) {
        int voterCount = list.voters().size();
        // With an even number of voters, a leader of release 0.1.0 commits an entry on half of them.
        int smallestQuorum = Math.ceilDiv(voterCount, 2);
        return Math.min(voterCount - smallestQuorum + 1, listVotingPeers(list).size());
    }

    private List<GroupMember> listVotingPeers(MemberList list) {
        return list.voters().stream()
                .filter(voter -> !settings.isLocalMember(voter))
                .toList();
    }

    private Optional<MemberStatus> findStatus(GroupMember member) {
        return statuses.stream().filter(status -> status.isFrom(member)).findFirst();
    }

    private Optional<DiskState> findDiskState(GroupMember member) {
        return findStatus(member).map(MemberStatus::diskState);
    }

    private boolean hasReplied(GroupMember member) {
        return findDiskState(member).isPresent();
    }

    private boolean isIntact(GroupMember member) {
        return findDiskState(member).equals(Optional.of(DiskState.INTACT));
    }

    private String describeShortage(MemberList list) {
        boolean soleVoter = listVotingPeers(list).isEmpty();
        String states = (soleVoter ? settings.listMembers(0) : list.voters())
                .stream()
                        .map(member -> member + " "
                                + findDiskState(member).map(DiskState::name).orElse("UNREACHABLE"))
                        .collect(Collectors.joining(", "));
        String requirement = soleVoter
                ? "an intact data directory and a reply from every configured coordinator"
                : getRequiredReplyCount(list) + " peers with intact data directories";

        return "Joining needs %s, and creating a cluster needs all coordinators with equal settings; found: %s. %s"
                .formatted(requirement, states, describeRecovery(list));
    }

    private String describeRecovery(MemberList list) {
        return isInIntactMajority(list)
                ? "If this data directory was never replaced by an older copy, run 'cinder coordinator recover --disk-is-current'"
                : "If their data is lost permanently, see 'cinder coordinator recover --help'";
    }

    private boolean supersedesLocalCluster(ClusterIdentity peerCluster) {
        ClusterIdentity localCluster = local.cluster();
        if (localCluster == null) {
            return false;
        }
        // A minority with another cluster ID has the wrong disks itself.
        return peerCluster.clusterId().equals(localCluster.clusterId())
                ? peerCluster.epoch() > localCluster.epoch()
                : countReplies(replies, peerCluster)
                        > settings.addressesByName().size() / 2;
    }

    /// Returns the newest epoch of the cluster to which most peers belong.
    private static Optional<ClusterIdentity> findPeerCluster(List<MemberStatus> replies) {
        return streamClusters(replies)
                .max(Comparator.<ClusterIdentity>comparingLong(identity -> countReplies(replies, identity))
                        .thenComparingInt(ClusterIdentity::epoch));
    }

    private static long countReplies(List<MemberStatus> replies, ClusterIdentity identity) {
        return streamClusters(replies)
                .filter(other -> other.clusterId().equals(identity.clusterId()))
                .count();
    }

    private static Stream<ClusterIdentity> streamClusters(List<MemberStatus> replies) {
        return replies.stream().flatMap(reply -> Optional.ofNullable(reply.cluster()).stream());
    }
}
