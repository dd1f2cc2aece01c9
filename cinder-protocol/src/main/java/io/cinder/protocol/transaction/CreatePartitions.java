package io.cinder.protocol.transaction;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.metadata.PartitionDescriptor;
import java.util.List;

/// Creates those of the partitions that an open transaction needs and that do not exist yet.
@TypeId(151)
public record CreatePartitions(TransactionId transactionId, List<Long> partitionKeys)
        implements Command<CreatePartitions.Response> {
    /// @param partitions in the order of `partitionKeys`
    public record Response(List<PartitionDescriptor> partitions) {}
}
