package io.cinder.protocol.correction;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.rpc.Request;
import org.jspecify.annotations.Nullable;

/// Starts a pass of a purge on a node unless it knows `passId`, and returns the state of that pass.
///
/// @param releasesFiles whether the node first deletes every file with bytes that it no longer uses
/// @param onlyCheckpoints whether the node instead writes a checkpoint on each disk, for [ReleaseRemovals]
@TypeId(350)
public record PollPurgePass(long passId, ReadPurgeScope.Scope scope, boolean releasesFiles, boolean onlyCheckpoints)
        implements Request<PollPurgePass.Response> {
    /// @param remainingWork null once the pass has finished
    /// @param hasErasedRows whether the pass found removed rows in the node's segments
    public record Response(@Nullable String remainingWork, boolean hasErasedRows) {}
}
