package io.cinder.coordinator.consensus;

import io.cinder.coordinator.consensus.microraft.CommitAwareStateMachine;
import io.cinder.protocol.rpc.Empty;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/// Presents the [StateMachine] and its store to MicroRaft, and reports leadership to it. Confined to the event loop.
final class StateMachineAdapter implements CommitAwareStateMachine {
    private final MemberContext context;
    private final MemberStorage storage;
    private final RaftExecutor executor;
    private final BooleanSupplier leadership;
    private final LongConsumer appliedIndexListener;
    private boolean leader;

    /// @param leadership whether the node leads and has applied an entry of its term
    StateMachineAdapter(
            MemberContext context,
            MemberStorage storage,
            RaftExecutor executor,
            BooleanSupplier leadership,
            LongConsumer appliedIndexListener) {
        this.context = context;
        this.storage = storage;
        this.executor = executor;
        this.leadership = leadership;
        this.appliedIndexListener = appliedIndexListener;
    }

    @Override
    public Object runOperation(long logIndex, Object operation) {
        if (executor.isStopped()) {
            return Empty.INSTANCE;
        }
        Object result = operation instanceof RaftEntry.Application(byte[] entry)
                ? executor.callGuarded(() -> applyEntry(logIndex, entry))
                : Empty.INSTANCE;
        // MicroRaft passes reads here too.
        if (operation instanceof RaftEntry.Operation) {
            appliedIndexListener.accept(logIndex);
        }
        return result;
    }

    @Override
    public void onInternalCommit(long logIndex) {
        appliedIndexListener.accept(logIndex);
    }

    @Override
    public void takeSnapshot(long logIndex, Consumer<Object> chunkConsumer) {
        executor.reportFailure(new IllegalStateException("The compactor took no snapshot at logIndex=" + logIndex));
    }

    @Override
    public void installSnapshot(long logIndex, List<Object> chunks) {
        // Only a starting node calls this, and its session has just restored the store.
    }

    @Override
    public Object getNewTermOperation() {
        return new RaftEntry.TermStart();
    }

    void updateLeadership() {
        if (leader != leadership.getAsBoolean()) {
            leader = !leader;
            context.stateMachine().onLeadershipChange(leader);
        }
    }

    /// Returns what the state machine was last told.
    boolean isLeader() {
        return leader;
    }

    private Object applyEntry(long logIndex, byte[] entry) throws IOException {
        updateLeadership();
        Object result = context.stateMachine().applyEntry(logIndex, entry);
        if (storage.getCluster() == null) {
            storage.setCluster(context.stateMachine().findClusterIdentity().orElse(null));
            storage.syncChanges();
        }
        return result;
    }
}
