package io.cinder.protocol.correction;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.coordinator.LinearizableRead;
import java.util.UUID;

/// Reads whether the table changed between the count of a [DeleteRows] and its commit. It needs feature level 3.
@TypeId(887)
public record FindUncountedDelete(TableId tableId, UUID requestId)
        implements LinearizableRead<FindUncountedDelete.Response> {
    /// @param commitIndex of the `DELETE`, which is the first command of its log entry; 0 if its count is exact
    /// @param isRepeat whether another attempt had committed its label by then
    public record Response(long commitIndex, boolean isRepeat) {}
}
