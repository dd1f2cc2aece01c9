package io.cinder.protocol.correction;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.rpc.Request;
import org.jspecify.annotations.Nullable;

/// Starts a pass of a purge on a node unless it knows `passId`, and returns the state of that pass.
///
/// @param releasesFiles whether the node first deletes every file with bytes that it no longer uses
/// @param onlyCheckpoints whether the node instead writes a checkpoint on each disk, for [ReleaseRemovals]
/// @param previousPassId the last pass that all nodes have finished for this purge; 0 if there is none
@TypeId(350)
public record PollPurgePass(
        long passId, ReadPurgeScope.Scope scope, boolean releasesFiles, boolean onlyCheckpoints, long previousPassId)
        implements Request<PollPurgePass.Response> {
    /// @param remainingWork null once the pass has finished
    /// @param hasErasedRows whether the pass found removed rows in the node's segments
    /// @param incarnation null up to release 0.2.0
    /// @param continuesPreviousPass whether the node has kept its disks, and erased no row of the table, since it
    ///     finished `previousPassId`
    public record Response(
            @Nullable String remainingWork,
            boolean hasErasedRows,
            @Nullable NodeIncarnation incarnation,
            boolean continuesPreviousPass) {}
}
