package io.cinder.protocol.standby;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.ddl.DdlCommand;
import io.cinder.protocol.transport.Address;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// The statements about standbys.
public interface StandbyCommand extends DdlCommand {
    /// `ENABLE STANDBY` or `DISABLE STANDBY`, on a source.
    @TypeId(2074)
    record SetSource(UUID requestId, String databaseName, boolean isEnabled) implements StandbyCommand {}

    /// `CREATE STANDBY`. The request's ID becomes that of the standby.
    @TypeId(2075)
    record CreateStandby(UUID requestId, String databaseName, List<Address> addresses, int replicaCount)
            implements StandbyCommand {}

    @TypeId(2076)
    record AlterStandby(UUID requestId, String databaseName, List<Address> addresses) implements StandbyCommand {}

    @TypeId(2077)
    record DropStandby(UUID requestId, String databaseName, String userName) implements StandbyCommand {}

    /// `PROMOTE STANDBY`.
    ///
    /// @param fence null for `FORCE`
    @TypeId(2078)
    record PromoteStandby(
            UUID requestId,
            String databaseName,
            String userName,
            @Nullable Fence fence) implements StandbyCommand {}

    /// The source has had no change in `term` since `logIndex`.
    record Fence(UUID standbyId, long term, long logIndex) {
        public boolean isReachedBy(Standby standby) {
            Standby.Cursor cursor = standby.cursor();
            return standby.id().equals(standbyId)
                    && cursor != null
                    && cursor.source().term() == term
                    && cursor.source().getLogIndex() >= logIndex;
        }
    }
}
