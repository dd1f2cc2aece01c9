package io.cinder.protocol.correction;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.LinearizableRead;
import io.cinder.protocol.metadata.DeleteRange;
import io.cinder.protocol.metadata.RowRemoval;
import java.util.List;

/// Reads the oldest deletes of `range` whose sequence numbers exceed `afterNumber`.
@TypeId(1700)
public record ReadDeletes(DeleteRange range, long afterNumber) implements LinearizableRead<ReadDeletes.Page> {
    public record Delete(long sequenceNumber, RowRemoval removal) {}

    /// @param deletes empty if a delete of the range has been released
    public record Page(long logIndex, List<Delete> deletes) {}
}
