package io.cinder.coordinator.consensus;

import io.cinder.protocol.rpc.Empty;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/// Presents the [StateMachine] and its store to MicroRaft, and reports leadership to it. Confined to the event loop.
final class StateMachineAdapter implements io.microraft.statemachine.StateMachine {
    private final MemberContext context;
    private final MemberStorage storage;
    private final RaftExecutor executor;
    private final BooleanSupplier leadership;
    private boolean leader;

    /// @param leadership whether the node leads and has applied an entry of its term
    StateMachineAdapter(
            MemberContext context, MemberStorage storage, RaftExecutor executor, BooleanSupplier leadership) {
        this.context = context;
        this.storage = storage;
        this.executor = executor;
        this.leadership = leadership;
    }

    @Override
    public Object runOperation(long logIndex, Object operation) {
        if (executor.isStopped() || !(operation instanceof RaftEntry.Application(byte[] entry))) {
            return Empty.INSTANCE;
        }
        return executor.callGuarded(() -> {
            updateLeadership();
            Object result = context.stateMachine().applyEntry(logIndex, entry);
            if (storage.getCluster() == null) {
                storage.setCluster(context.stateMachine().findClusterIdentity().orElse(null));
                storage.syncChanges();
            }
            return result;
        });
    }

    @Override
    public void takeSnapshot(long logIndex, Consumer<Object> chunkConsumer) {
        executor.runGuarded(() -> context.store()
                .createCheckpoint(CheckpointDirectories.prepareSnapshotPath(
                        context.environment().disk(), logIndex)));
        chunkConsumer.accept(logIndex);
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
}
