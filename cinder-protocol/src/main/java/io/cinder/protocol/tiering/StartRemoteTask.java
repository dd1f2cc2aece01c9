package io.cinder.protocol.tiering;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.rpc.Request;

/// Gives a node a task that writes or deletes a remote file.
///
/// The node does nothing before a [PollRemoteTask] with the token of its response. So a late duplicate of this request
/// cannot write a file again.
@TypeId(1947)
public record StartRemoteTask(RemoteTask task) implements Request<StartRemoteTask.Response> {
    public record Response(long token) {}
}
