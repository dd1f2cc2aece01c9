package io.cinder.coordinator.consensus;

import io.cinder.protocol.membership.ClusterIdentity;
import java.util.Optional;

/// The deterministic state that the log drives. All calls are on the event loop.
///
/// The whole state, with its applied index, is in a [io.cinder.coordinator.store.KeyValueStore], so a log snapshot is a
/// checkpoint of that store.
public interface StateMachine {
    /// Announces an entry that has entered this member's log, and may never commit. It changes no state.
    default void prepareEntry(byte[] entry) {}

    /// Applies a committed entry whose `logIndex` exceeds all earlier ones. After an exception, nothing
    /// may read the state until [#reloadState]; unless the store has failed, the process stops.
    Object applyEntry(long logIndex, byte[] entry);

    /// Returns the identity that the first entry created.
    Optional<ClusterIdentity> findClusterIdentity();

    /// Returns the feature level after the last applied entry.
    int getFeatureLevel();

    /// Discards the state in memory and reads it from the store, after a checkpoint replaced the store's contents.
    void reloadState();

    /// With `true`, this member leads and has applied every entry of earlier terms.
    void onLeadershipChange(boolean leader);

    /// Starts a new cluster epoch at `logIndex`, after a recovery that may have lost the newest entries.
    void startEpoch(long logIndex);
}
