package io.cinder.server.view;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.membership.NodeState;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.view.SendViewRepairRows;
import io.cinder.storage.segment.EncodedSegment;
import io.cinder.storage.view.DeltaEncoder;
import java.nio.ByteBuffer;
import java.util.List;

/// Sends the rows of a small repair to the replicas of its partition, so that those keep their cached rankings. One
/// thread at a time uses it.
final class RepairRowSender {
    /// About half a million rows. After a larger repair, replicas read the stored rows of each ranking again.
    private static final int MAX_SIZE_BYTES = 4 << 20;

    private final TableSchema schema;
    private final DeltaEncoder encoder = new DeltaEncoder();
    private final ListMultimap<Integer, ByteBuffer> rowsByBucket = ArrayListMultimap.create();
    private long sizeBytes;

    RepairRowSender(TableSchema schema) {
        this.schema = schema;
    }

    /// Runs on a worker.
    void addRows(ColumnBatch rows) {
        try {
            for (EncodedSegment delta :
                    sizeBytes > MAX_SIZE_BYTES ? List.<EncodedSegment>of() : encoder.encodeBatch(schema, rows)) {
                rowsByBucket.put(delta.bucketIndex(), delta.bytes());
                sizeBytes += delta.bytes().remaining();
            }
        } catch (CinderException _) {
            // Sums or keys are too large for a delta.
            sizeBytes = MAX_SIZE_BYTES + 1;
        }
    }

    /// A tablet without rows gets a message too, because the repair counts for the whole partition.
    void sendRows(NodeContext node, PartitionDescriptor partition, TransactionId transactionId) {
        for (int bucket = 0;
                sizeBytes > 0 && sizeBytes <= MAX_SIZE_BYTES && bucket < partition.bucketCount();
                bucket++) {
            TabletDescriptor tablet = partition.tablets().get(bucket);
            var message = new SendViewRepairRows(
                    tablet.id(), transactionId, DeltaEncoder.concatenateDeltas(rowsByBucket.get(bucket)));
            tablet.replicaNodeIds()
                    .forEach(nodeId -> node.metadata()
                            .findCachedNode(nodeId)
                            .filter(replica -> replica.state() == NodeState.ALIVE)
                            .ifPresent(replica -> node.rpc().send(replica.address(), message)));
        }
    }
}
