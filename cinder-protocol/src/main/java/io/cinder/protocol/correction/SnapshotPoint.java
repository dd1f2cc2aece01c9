package io.cinder.protocol.correction;

import io.cinder.core.codec.TypeId;
import java.time.Instant;

/// Names an earlier snapshot.
public sealed interface SnapshotPoint {
    @TypeId(1)
    record AtIndex(long logIndex) implements SnapshotPoint {}

    /// The last change that a leader logged at or before `time`, by its wall clock.
    @TypeId(2)
    record AtTime(Instant time) implements SnapshotPoint {}
}
