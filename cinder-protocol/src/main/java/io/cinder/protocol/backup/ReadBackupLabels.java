package io.cinder.protocol.backup;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.LinearizableRead;
import java.util.List;

/// Reads a page of the labels in the snapshot of a running backup.
///
/// @param fromKey empty for the first page
@TypeId(877)
public record ReadBackupLabels(long jobId, byte[] fromKey) implements LinearizableRead<ReadBackupLabels.Page> {
    /// @param nextKey empty after the last page
    public record Page(List<BackupLabel> labels, byte[] nextKey) {}
}
