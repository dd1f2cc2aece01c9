package io.cinder.protocol.publish;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.rpc.Request;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// Asks any coordinator for a node's events after `afterIndex`, waiting up to `maxWait` for the first one.
///
/// @param epoch the cluster epoch to which `afterIndex` belongs; an ended one fails with `STALE_INCARNATION`
/// @param clusterId the cluster to which the coordinator must belong, or null for any
@TypeId(180)
public record PollPublishes(
        NodeId nodeId,
        long afterIndex,
        Duration maxWait,
        int epoch,
        @Nullable UUID clusterId) implements Request<PollPublishes.Response> {
    public sealed interface Response {}

    /// All of the node's events in the log from `afterIndex + 1` to `throughIndex`, in order.
    ///
    /// @param isSourceBusy the node should send its next poll to another coordinator
    @TypeId(1)
    public record Events(long throughIndex, List<PublishEvent> events, boolean isSourceBusy) implements Response {
        public Events(long throughIndex, List<PublishEvent> events) {
            this(throughIndex, events, /* isSourceBusy= */ false);
        }
    }

    /// This coordinator no longer has the events. The node continues with [ReadNodeAssignments].
    @TypeId(2)
    public record Truncated() implements Response {}
}
