package io.cinder.protocol.standby;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.backup.ReadBackupLabels;
import io.cinder.protocol.coordinator.LinearizableRead;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Reads a page of labels as they were at `source`. It fails if the snapshot can no longer be copied, so a round calls
/// it after it has read all rows.
///
/// @param fromKey continues a scan of all labels; null to read the label log
/// @param afterNumber without `fromKey`, the page has the next [#LOG_PAGE_SIZE] entries of the label log
@TypeId(2072)
public record ReadSourceLabels(
        SourcePosition source,
        List<ReadChanges.TableSummary> tables,
        @Nullable ScanKey fromKey,
        long afterNumber) implements LinearizableRead<ReadBackupLabels.Page> {

    /// Keeps a read, and the command that stores its labels, within a few milliseconds.
    public static final int LOG_PAGE_SIZE = 500;

    public record ScanKey(byte[] bytes) {}
}
