package io.cinder.protocol.coordinator;

import io.cinder.protocol.membership.FeatureLevel;
/// A request that is appended to the replicated log and applied by every coordinator.
///
/// Its encoding is a stored format. A retry can append it again at any later index, so applying it is idempotent.

public interface Command<R> extends LeaderRequest<R> {
    /// Returns the level that a coordinator must support to decode this command, if that can exceed the cluster's.
    default int getMinFeatureLevel() {
        return FeatureLevel.LEVEL_1;
    }

    /// Returns whether the command must be the first of its entry, so that the preceding snapshot is its input.
    default boolean startsEntry() {
        return false;
    }

    /// Returns whether no client waits for the command, so that it can wait for the entry of another one.
    default boolean mayWait() {
        return false;
    }
}
