package io.cinder.load.standby;

import io.cinder.core.codec.TypeId;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.coordinator.CommittedPosition;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.standby.LocateRows;
import io.cinder.protocol.standby.RoundId;
import io.cinder.protocol.transaction.CommitTransaction;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// Starts to copy rows of a source into one tablet of a standby, or asks whether that has finished.
///
/// @param taskId is new in each attempt
/// @param attemptIndex selects the replicas of the source, and the time that they have to answer
/// @param table the standby's, which gets `schema` with the commit of the round
/// @param partition has only that tablet
/// @param baseVersion that of the tablet, which the versions of `rows` follow in their order
@TypeId(2091)
record CopyRows(
        UUID taskId,
        int attemptIndex,
        RoundId round,
        CommittedPosition position,
        TableSchema schema,
        TableDescriptor table,
        PartitionDescriptor partition,
        long baseVersion,
        List<LocateRows.Rows> rows)
        implements Request<CopyRows.Status> {

    /// @param commit null while the task runs, and if the versions have no rows
    record Status(boolean isFinished, @Nullable CommitTransaction commit) {
        static final Status RUNNING = new Status(false, null);
    }
}
