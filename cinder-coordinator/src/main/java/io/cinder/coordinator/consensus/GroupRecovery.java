package io.cinder.coordinator.consensus;

import io.cinder.coordinator.store.CheckpointStore;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Disk;
import io.cinder.protocol.membership.ClusterIdentity;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/// Turns the disk of a stopped member into a new group, after the loss of a quorum.
///
/// The member becomes the only voter, with the other configured coordinators as learners. Entries that only the lost
/// members held are gone, and a new epoch keeps the two histories apart.
public final class GroupRecovery {
    /// Each epoch has its own log indexes: 2^40 of them, which last 26 years at the design rate.
    private static final int EPOCH_INDEX_SHIFT = 40;

    /// @param lastLogIndex the last entry of the previous epoch that was kept
    public record Result(ClusterIdentity cluster, long lastLogIndex) {}

    private GroupRecovery() {}

    public static long getEpochStartIndex(int epoch) {
        return (long) epoch << EPOCH_INDEX_SHIFT;
    }

    /// Blocks. The disk changes to the new epoch atomically.
    public static Result recoverGroup(
            Disk disk, CheckpointStore store, StateMachine stateMachine, GroupSettings settings) throws IOException {
        return recoverGroup(disk, store, stateMachine, settings, () -> {});
    }

    /// @param afterReplay may apply further entries to `stateMachine`, whose effects the new epoch then includes
    public static Result recoverGroup(
            Disk disk, CheckpointStore store, StateMachine stateMachine, GroupSettings settings, Runnable afterReplay)
            throws IOException {
        try (MemberStorage storage = MemberStorage.loadStorage(disk, store, settings, ConsensusConfig.DEFAULT)) {
            MemberStatus status = storage.getStatus();
            long commitIndex = storage.getCommitIndex();
            ClusterIdentity previous = replayLog(storage, store, stateMachine)
                    .orElseThrow(() -> new CinderException(
                            ErrorCode.INVALID_ARGUMENT,
                            "Coordinator '%s' has no state to recover: diskState=%s"
                                    .formatted(status.name(), status.diskState())));
            storage.openLog(status.initialMembers());
            afterReplay.run();

            var start = new LogPosition(status.term() + 1, getEpochStartIndex(previous.epoch() + 1));
            stateMachine.startEpoch(start.index());
            ClusterIdentity cluster = stateMachine.findClusterIdentity().orElseThrow();
            store.createCheckpoint(CheckpointDirectories.prepareSnapshotPath(disk, start.index()));
            storage.setTerm(start.term());
            storage.setCluster(cluster);
            storage.saveSnapshot(new LogSnapshot(start, createMembers(settings, start.index())));
            return new Result(cluster, commitIndex);
        }
    }

    /// Applies only committed entries. Another leader may have replaced a later one, and given its tablet versions to
    /// rows that the nodes now hold.
    private static Optional<ClusterIdentity> replayLog(
            MemberStorage storage, CheckpointStore store, StateMachine stateMachine) {
        storage.restoreState(store, stateMachine);
        for (RaftEntry entry : storage.getEntries()) {
            if (entry.operation() instanceof RaftEntry.Application(byte[] bytes)
                    && entry.position().index() <= storage.getCommitIndex()) {
                stateMachine.applyEntry(entry.position().index(), bytes);
            }
        }
        return stateMachine.findClusterIdentity();
    }

    private static MemberList createMembers(GroupSettings settings, long logIndex) {
        List<GroupMember> members = settings.listMembers(logIndex);
        return new MemberList(
                logIndex,
                members.stream().filter(settings::isLocalMember).toList(),
                members.stream().filter(Predicate.not(settings::isLocalMember)).toList());
    }
}
