package io.cinder.coordinator;

import static com.google.common.base.Preconditions.checkState;

import io.cinder.coordinator.consensus.StateMachine;
import io.cinder.coordinator.machine.CommandProcessor;
import io.cinder.coordinator.machine.CoordinatorConfig;
import io.cinder.coordinator.store.KeyValueStore;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.ClusterIdentity;
import java.util.List;
import java.util.Optional;

/// The replicated state without any service above it, for recovery of a stopped coordinator. It is for one thread.
public final class OfflineStateMachine implements StateMachine {
    private final KeyValueStore store;
    private CommandProcessor processor;

    public OfflineStateMachine(KeyValueStore store) {
        this.store = store;
        reloadState();
    }

    /// Applies `commands` as the next entry. Returns their responses, or throws the first refusal.
    public List<Object> applyCommands(List<? extends Command<?>> commands) {
        return processor.applyOfflineCommands(processor.getStore().getLogIndex() + 1, commands);
    }

    @Override
    public Object applyEntry(long logIndex, byte[] entry) {
        return processor.applyEntry(logIndex, entry);
    }

    @Override
    public void startEpoch(long logIndex) {
        processor.applyOfflineCommands(logIndex, List.of(new EpochRecovery.StartEpoch()));
    }

    @Override
    public Optional<ClusterIdentity> findClusterIdentity() {
        return processor.getStore().findClusterIdentity();
    }

    @Override
    public int getFeatureLevel() {
        return processor.getStore().getFeatureLevel();
    }

    @Override
    public void reloadState() {
        processor = ClusterState.loadState(store, CoordinatorConfig.DEFAULT).processor();
    }

    @Override
    public void onLeadershipChange(boolean leader) {
        checkState(!leader, "A stopped coordinator cannot lead");
    }
}
