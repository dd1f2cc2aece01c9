package io.cinder.protocol.fileload;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.transport.TrafficClass;

/// Starts a task, which runs only for as long as it is polled. It fails with `OVERLOADED` if the node has no free
/// slot.
///
/// @param taskId random, so that no two leaders choose the same one
@TypeId(510)
public record StartFileTask(NodeIncarnation node, long taskId, FileTask task)
        implements Request<StartFileTask.Response> {
    /// @param slotCount how many tasks the node runs at once
    public record Response(int slotCount) {}

    @Override
    public TrafficClass getTrafficClass() {
        return TrafficClass.BULK;
    }
}
