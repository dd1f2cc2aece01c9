package io.cinder.protocol.backup;

import io.cinder.core.id.TableId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A backup or restore, as listings show it.
///
/// @param tableIds the tables of this cluster that the job reads or creates
/// @param snapshotIndex the log index of the snapshot, in the cluster that took it
/// @param reason why the job was cancelled, or empty
public record BackupJobStatus(
        long id,
        Kind kind,
        BackupJobSpec spec,
        String location,
        List<TableId> tableIds,
        List<String> tableNames,
        long snapshotIndex,
        State state,
        Progress progress,
        long createEpochMillis,
        @Nullable Long endEpochMillis,
        String reason) {
    public enum Kind {
        BACKUP,
        RESTORE
    }

    public enum State {
        RUNNING,
        FINISHED,
        CANCELLED
    }

    /// @param sizeBytes the files of the completed tasks
    /// @param copiedBytes the part of `sizeBytes` that did not come from an earlier backup
    public record Progress(int completedTaskCount, int taskCount, long rowCount, long sizeBytes, long copiedBytes) {}
}
