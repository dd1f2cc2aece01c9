package io.cinder.storage.replica;

import static com.google.common.base.Preconditions.checkArgument;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.metadata.ViewSnapshot;
import io.cinder.storage.view.BufferSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// Opens snapshots of this node's replicas. All calls and completions are on the event loop.
public interface ReplicaReader {
    /// Waits until the replica holds versions 1 to `version`, and fetches any that it lacks.
    ///
    /// After `timeout`, the result fails with `REPLICA_NOT_FOUND` or `VERSION_NOT_AVAILABLE`.
    /// A caller that fails it ends the wait.
    default CompletableFuture<TabletSnapshot> openSnapshot(TabletId tabletId, long version, Duration timeout) {
        return openSnapshot(tabletId, 1, version, timeout);
    }

    /// Like the other overload, without the versions before `firstVersion`. It fails at once with
    /// `VERSION_NOT_AVAILABLE` if the replica has discarded `firstVersion` after a rewrite.
    CompletableFuture<TabletSnapshot> openSnapshot(
            TabletId tabletId, long firstVersion, long version, Duration timeout);

    /// Like the other overloads, and takes the versions of `remoteRanges` from their object stores. If that is all
    /// of them, the node needs no replica.
    default CompletableFuture<TabletSnapshot> openSnapshot(
            TabletId tabletId, List<RemoteRange> remoteRanges, long firstVersion, long version, Duration timeout) {
        checkArgument(remoteRanges.isEmpty(), "This reader has no object stores");
        return openSnapshot(tabletId, firstVersion, version, timeout);
    }

    /// Like [#openSnapshot], for the deltas that the replica of a materialized view has in memory.
    default CompletableFuture<BufferSnapshot> openViewBuffer(
            TabletId tabletId, ViewSnapshot snapshot, Duration timeout) {
        return CompletableFuture.failedFuture(new CinderException(
                ErrorCode.REPLICA_NOT_FOUND, "tabletId=%s is no replica of a view".formatted(tabletId)));
    }
}
