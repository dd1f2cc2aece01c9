package io.cinder.coordinator.consensus;

import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.List;

/// Presents a [MemberStorage] to MicroRaft. Confined to the event loop, which its syncs block.
final class RaftStoreAdapter implements RaftStore {
    private final MemberStorage storage;
    private final RaftExecutor executor;
    private final CommitInference commitInference;
    private final SyncMonitor syncs;
    private final StateMachine stateMachine;

    RaftStoreAdapter(
            MemberStorage storage,
            RaftExecutor executor,
            CommitInference commitInference,
            SyncMonitor syncs,
            StateMachine stateMachine) {
        this.stateMachine = stateMachine;
        this.syncs = syncs;
        this.storage = storage;
        this.executor = executor;
        this.commitInference = commitInference;
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        storage.setTerm(state.getTerm());
        flush();
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        executor.runGuarded(() -> {
            for (LogEntry logEntry : entries) {
                RaftEntry entry = RaftModels.toEntry(logEntry);
                storage.appendEntry(entry);
                commitInference.recordEntry(entry);
                if (entry.operation() instanceof RaftEntry.Application(byte[] bytes)) {
                    stateMachine.prepareEntry(bytes);
                }
                if (commitInference.isCommittedBySync(entry)) {
                    // The entry and this index become durable in one block.
                    storage.advanceCommitIndex(entry.position().index());
                }
            }
        });
    }

    @Override
    public void truncateLogEntriesFrom(long logIndex) {
        executor.runGuarded(() -> storage.truncateFrom(logIndex));
    }

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {
        throw new UnsupportedOperationException("Snapshots are taken and installed outside MicroRaft");
    }

    @Override
    public void flush() {
        Runnable sync = () -> executor.runGuarded(storage::syncChanges);
        if (storage.hasUnsyncedEntries()) {
            syncs.measureSync(sync);
        } else {
            sync.run();
        }
    }

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {
        // Each start derives the local member and its role from the member lists.
    }

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {
        // They were stored when the log was opened.
    }

    @Override
    public void truncateLogEntriesUntil(long logIndex) {
        // Saving the snapshot deleted them.
    }

    @Override
    public void deleteSnapshotChunks(long logIndex, int chunkCount) {
        // No chunk is ever stored.
    }
}
