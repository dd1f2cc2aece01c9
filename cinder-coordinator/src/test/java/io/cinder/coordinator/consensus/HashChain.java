package io.cinder.coordinator.consensus;

import static com.google.common.base.Preconditions.checkState;

import io.cinder.coordinator.store.KeyValueStore;
import io.cinder.coordinator.store.KeyValueStore.Keyspace;
import io.cinder.core.codec.RecordCodec;
import io.cinder.protocol.membership.ClusterIdentity;
import io.cinder.protocol.membership.FeatureLevel;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/// A state machine that hashes its entries, and fails if its history differs from another member's.
final class HashChain implements StateMachine {
    private static final RecordCodec<State> CODEC = RecordCodec.of(State.class);
    private static final byte[] KEY = {0};

    record State(long appliedIndex, int entryCount, long hash, long clusterId, int epoch) {}

    private final KeyValueStore store;
    private final List<State> history;
    int featureLevel = FeatureLevel.SUPPORTED;
    private State state;
    private Runnable applyListener = () -> {};

    /// @param history the state after each entry, shared by all members
    HashChain(KeyValueStore store, List<State> history) {
        this.store = store;
        this.history = history;
        reloadState();
    }

    @Override
    public Object applyEntry(long logIndex, byte[] entry) {
        applyListener.run();
        long value = ByteBuffer.wrap(entry).getLong();
        long clusterId = state.entryCount() == 0 ? value : state.clusterId();
        storeState(new State(logIndex, state.entryCount() + 1, 31 * state.hash() + value, clusterId, state.epoch()));
        if (history.size() < state.entryCount()) {
            history.add(state);
        }
        State expected = history.get(state.entryCount() - 1);
        checkState(expected.equals(state), "Safety violation: one member reached %s, and another %s", expected, state);
        return state;
    }

    void setApplyListener(Runnable listener) {
        applyListener = listener;
    }

    long getAppliedIndex() {
        return state.appliedIndex();
    }

    @Override
    public Optional<ClusterIdentity> findClusterIdentity() {
        return Optional.of(new ClusterIdentity(new UUID(0, state.clusterId()), state.epoch()))
                .filter(_ -> state.entryCount() > 0);
    }

    @Override
    public int getFeatureLevel() {
        return featureLevel;
    }

    @Override
    public void reloadState() {
        byte[] stored = store.getValue(Keyspace.STATE, KEY);
        state = stored == null ? new State(0, 0, 0, 0, 0) : CODEC.decode(stored);
    }

    @Override
    public void startEpoch(long logIndex) {
        storeState(new State(logIndex, state.entryCount(), state.hash(), state.clusterId(), state.epoch() + 1));
    }

    @Override
    public void onLeadershipChange(boolean leader) {}

    private void storeState(State newState) {
        state = newState;
        store.writeBatch(List.of(new KeyValueStore.Mutation(Keyspace.STATE, KEY, CODEC.encode(state))));
    }
}
