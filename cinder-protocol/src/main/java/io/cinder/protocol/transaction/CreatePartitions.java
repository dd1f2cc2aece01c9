package io.cinder.protocol.transaction;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.metadata.PartitionDescriptor;
import java.util.List;

/// Creates those of the partitions that an open transaction needs and that do not exist yet. From feature level 3,
/// it also claims them all, so that none is dropped as unused while the transaction is open.
///
/// @param dropsIfUnused whether the created partitions are dropped if all their claimants close without a commit there
@TypeId(151)
public record CreatePartitions(TransactionId transactionId, List<Long> partitionKeys, boolean dropsIfUnused)
        implements Command<CreatePartitions.Response> {
    /// Creates partitions that stay even if they remain empty.
    public CreatePartitions(TransactionId transactionId, List<Long> partitionKeys) {
        this(transactionId, partitionKeys, false);
    }

    /// @param partitions in the order of `partitionKeys`
    public record Response(List<PartitionDescriptor> partitions) {}
}
