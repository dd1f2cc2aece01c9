package io.cinder.protocol.publish;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.metadata.TableDescriptor;
import java.util.List;

/// The effect of a log entry on one node.
public sealed interface PublishEvent {
    @TypeId(1)
    record TransactionCommitted(TransactionId transactionId, List<VersionBinding> bindings) implements PublishEvent {}

    /// New replicas, or new holders for existing ones.
    @TypeId(2)
    record ReplicasAssigned(TableDescriptor table, List<ReplicaAssignment> assignments) implements PublishEvent {}

    /// The replicas' files may be deleted. It follows a drop or a move only after the query timeout.
    @TypeId(3)
    record ReplicasRemoved(List<TabletId> tabletIds) implements PublishEvent {}

    @TypeId(4)
    record TableAltered(TableDescriptor table) implements PublishEvent {}
}
