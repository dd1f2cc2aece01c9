package io.cinder.protocol.standby;

import io.cinder.core.id.DatabaseId;
import io.cinder.protocol.coordinator.CommittedPosition;
import java.util.List;

/// A snapshot of a source database.
///
/// @param term changes whenever the database becomes a writable source, so that no earlier fence applies to it
/// @param labelNumber the last entry of the source's label log
/// @param labelDatabaseIds those with which its labels are hashed
public record SourcePosition(
        CommittedPosition position,
        long epochMillis,
        DatabaseId databaseId,
        long term,
        long labelNumber,
        List<DatabaseId> labelDatabaseIds) {

    public long getLogIndex() {
        return position.logIndex();
    }
}
