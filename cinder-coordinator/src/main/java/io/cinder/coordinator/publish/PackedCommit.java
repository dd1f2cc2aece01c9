package io.cinder.coordinator.publish;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import io.cinder.coordinator.placement.TabletPlacement;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.publish.PublishEvent;
import io.cinder.protocol.publish.VersionBinding;
import io.cinder.protocol.transaction.TabletManifest;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// The bindings of one commit and their holders at that time, from which each node's event is derived on demand.
///
/// The feed retains it for many garbage collections. So it is two arrays instead of five objects per replica.
final class PackedCommit {
    /// The components of the manifest, and the version.
    private static final int FIELD_COUNT = 6;

    private final TransactionId transactionId;
    private final long[] bindingFields;

    /// One sorted element per replica: the node ID in the high 32 bits, and the binding's index in the low ones.
    private final long[] replicas;

    /// @param placements the placement of each binding's tablet
    PackedCommit(TransactionId transactionId, List<VersionBinding> bindings, List<TabletPlacement> placements) {
        this.transactionId = transactionId;
        var fields = LongBuffer.allocate(FIELD_COUNT * bindings.size());
        ImmutableLongArray.Builder unsortedReplicas = ImmutableLongArray.builder(fields.capacity());
        for (int index = 0; index < bindings.size(); index++) {
            TabletManifest manifest = bindings.get(index).manifest();
            fields.put(manifest.tabletId().value())
                    .put(manifest.segmentCount())
                    .put(manifest.rowCount())
                    .put(manifest.restoredVersion())
                    .put(manifest.baseVersion())
                    .put(bindings.get(index).version());
            for (TabletPlacement.Holder holder : placements.get(index).getHolders()) {
                unsortedReplicas.add(packReplica(holder.nodeId().value(), index));
            }
        }
        bindingFields = fields.array();
        replicas = unsortedReplicas.build().toArray();
        Arrays.sort(replicas);
    }

    /// Returns each holder once.
    int[] getNodeIds() {
        ImmutableIntArray.Builder nodeIds = ImmutableIntArray.builder();
        for (int index = 0; index < replicas.length; index++) {
            if (index == 0 || getNodeId(index) != getNodeId(index - 1)) {
                nodeIds.add(getNodeId(index));
            }
        }
        return nodeIds.build().toArray();
    }

    int getSizeBytes() {
        return Long.BYTES * (bindingFields.length + replicas.length);
    }

    PublishEvent createEvent(NodeId nodeId) {
        int searchResult = Arrays.binarySearch(replicas, packReplica(nodeId.value(), 0));
        var bindings = new ArrayList<VersionBinding>();
        for (int index = searchResult < 0 ? -searchResult - 1 : searchResult;
                index < replicas.length && getNodeId(index) == nodeId.value();
                index++) {
            bindings.add(unpackBinding((int) replicas[index]));
        }
        return new PublishEvent.TransactionCommitted(transactionId, bindings);
    }

    private int getNodeId(int replicaIndex) {
        return (int) (replicas[replicaIndex] >> Integer.SIZE);
    }

    private VersionBinding unpackBinding(int bindingIndex) {
        var fields = LongBuffer.wrap(bindingFields, FIELD_COUNT * bindingIndex, FIELD_COUNT);
        return new VersionBinding(
                new TabletManifest(
                        new TabletId(fields.get()), (int) fields.get(), fields.get(), fields.get(), fields.get()),
                fields.get());
    }

    private static long packReplica(int nodeId, int bindingIndex) {
        return ((long) nodeId << Integer.SIZE) | bindingIndex;
    }
}
