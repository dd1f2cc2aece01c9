package io.cinder.coordinator.consensus;

import io.cinder.coordinator.consensus.microraft.RaftNodeAdapter;
import io.cinder.protocol.rpc.Empty;
import io.microraft.report.RaftGroupMembers;
import java.io.IOException;

/// Replaces applied entries with a checkpoint of the store. Its methods run as tasks of the node.
///
/// MicroRaft must never take a snapshot itself. It keeps a fixed number of entries before its snapshot, and soon
/// after another snapshot that moves the start of its log back over entries that it has already discarded.
final class LogCompactor {
    /// MicroRaft's log has room for a tenth of its snapshot interval before the snapshot, which is one of ours.
    private static final int FORCED_INTERVAL_FACTOR = 10;

    private final MemberContext context;
    private final MemberStorage storage;
    private final RaftExecutor executor;
    private final RaftNodeAdapter node;
    private boolean flushing;
    /// An erasure compacts the store, then takes a snapshot, and then deletes the earlier ones. These are the log
    /// indexes that it must cover, and that its steps have covered.
    private long requestedErasureIndex;

    private long compactedIndex;
    private long checkpointedErasureIndex;
    private long erasedIndex;

    LogCompactor(MemberContext context, MemberStorage storage, RaftExecutor executor, RaftNodeAdapter node) {
        this.context = context;
        this.storage = storage;
        this.executor = executor;
        this.node = node;
    }

    /// Returns the number at whose multiples MicroRaft takes a snapshot, unless it finds one there.
    static int getForcedInterval(ConsensusConfig config) {
        return FORCED_INTERVAL_FACTOR * config.snapshotEntryCount();
    }

    void onEntryApplied(long logIndex) {
        if (logIndex % getForcedInterval(context.config()) == 0) {
            takeSnapshot(logIndex);
        }
    }

    /// Returns whether the files are free of the entries through `logIndex`, and of the state that those deleted.
    boolean requestErasure(long logIndex) {
        requestedErasureIndex = Math.max(requestedErasureIndex, logIndex <= node.getAppliedIndex() ? logIndex : 0);
        return erasedIndex >= logIndex;
    }

    void compactIfDue() {
        if (flushing || (!isSnapshotDue() && erasedIndex >= requestedErasureIndex)) {
            return;
        }
        flushing = true;
        long currentIndex = node.getSnapshotIndex();
        long erasureIndex = requestedErasureIndex;
        long checkpointedIndex = checkpointedErasureIndex;
        Runnable compaction =
                compactedIndex < erasureIndex ? executor.callGuarded(context.store()::createErasureTask) : () -> {};
        executor.addCallback(
                context.runInBackground(() -> prepareSnapshot(currentIndex, compaction)),
                _ -> {
                    flushing = false;
                    compactedIndex = erasureIndex;
                    erasedIndex = checkpointedIndex;
                    if (isSnapshotDue()) {
                        takeSnapshot(node.getAppliedIndex());
                    }
                },
                executor::reportFailure);
    }

    /// Does the slow work on a worker, so that the event loop has to write only what changed meanwhile.
    private Empty prepareSnapshot(long currentIndex, Runnable compaction) throws IOException {
        CheckpointDirectories.deleteSnapshots(context.environment().disk(), index -> index < currentIndex);
        // This makes the deletion of the previous log durable.
        context.environment().disk().syncDirectory("");
        context.store().flushChanges();
        compaction.run();
        return Empty.INSTANCE;
    }

    private boolean isSnapshotDue() {
        long snapshotIndex = node.getSnapshotIndex();
        long appliedCount = node.getAppliedIndex() - snapshotIndex;
        // A snapshot records that a member change is committed, so that restarts no longer need the previous members.
        boolean membersChanged = node.getApi().getCommittedMembers().getLogIndex() > Math.max(1, snapshotIndex);
        return membersChanged
                || (appliedCount > 0 && checkpointedErasureIndex < compactedIndex)
                || appliedCount >= context.config().snapshotEntryCount()
                || (appliedCount > 0
                        && storage.getLogSizeBytes() >= context.config().snapshotLogBytes());
    }

    private void takeSnapshot(long logIndex) {
        executor.runGuarded(() -> {
            RaftGroupMembers members = node.getApi().getCommittedMembers();
            var snapshot = new LogSnapshot(
                    new LogPosition(node.getEntryTerm(logIndex), logIndex),
                    MemberList.of(members.getLogIndex(), members.getMembers(), members.getVotingMembers()));
            context.store()
                    .createCheckpoint(CheckpointDirectories.prepareSnapshotPath(
                            context.environment().disk(), logIndex));
            storage.saveSnapshot(snapshot);
            // The entries since the previous snapshot stay in memory for followers that lag a little.
            long discardedIndex = Math.max(
                    node.getSnapshotIndex(), logIndex - context.config().snapshotEntryCount());
            node.replaceSnapshot(RaftModels.toSnapshotEntry(snapshot), discardedIndex);
            checkpointedErasureIndex = compactedIndex;
        });
    }
}
