package io.cinder.protocol.tiering;

import io.cinder.core.codec.TypeId;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.metadata.RowRemoval;
import java.util.List;

/// The work of one node on one remote file.
public sealed interface RemoteTask {
    RemoteRange file();

    /// Writes the rows of the versions of `file`, whose sizes are still 0.
    ///
    /// @param replacedRanges they hold the first of those versions, and the node's replica holds the others
    /// @param removals those that the table had at the purge index of `file`; the file lacks their rows
    /// @param minSnapshotIndex the log index of the first snapshot that contains all of `removals`
    /// @param isRecovery whether `replacedRanges` are files that the tablet lacks, so that `file` is always needed
    @TypeId(1)
    record WriteFile(
            RemoteRange file,
            List<RemoteRange> replacedRanges,
            TableSchema schema,
            List<RowRemoval> removals,
            long minSnapshotIndex,
            boolean isRecovery)
            implements RemoteTask {}

    /// Ends this node's task that writes `file`, and then deletes all its objects.
    @TypeId(2)
    record DeleteFile(RemoteRange file) implements RemoteTask {}
}
