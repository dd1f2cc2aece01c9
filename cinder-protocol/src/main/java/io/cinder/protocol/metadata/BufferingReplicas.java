package io.cinder.protocol.metadata;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import io.cinder.core.id.NodeId;
import java.util.List;

/// The replicas of a view's tablet that buffer its deltas, by replica number. Two do: a third would add half to their
/// cost, and lost deltas can be computed again.
///
/// During a *handover*, the next ones receive deltas too. They replace the readable ones after the flush of the
/// generation in which they have joined.
///
/// @param readableNumbers those that answer queries
/// @param nextNumbers equal to `readableNumbers` unless a handover is running
/// @param joinPosition the replicas that join lack the deltas through this position
public record BufferingReplicas(
        int bucket, List<Integer> readableNumbers, List<Integer> nextNumbers, long joinPosition) {
    public static final List<Integer> DEFAULT_NUMBERS = List.of(0, 1);

    public static BufferingReplicas of(int bucket, List<Integer> numbers) {
        return new BufferingReplicas(bucket, numbers, numbers, 0);
    }

    public List<NodeId> listReadableNodeIds(TabletDescriptor tablet) {
        return listNodeIds(tablet, readableNumbers);
    }

    public List<NodeId> listNextNodeIds(TabletDescriptor tablet) {
        return listNodeIds(tablet, nextNumbers);
    }

    /// Returns the nodes that buffer deltas, and those that will after a handover or a move.
    public List<NodeId> listReceiverIds(TabletDescriptor tablet) {
        return tablet.incomingNodeIds().isEmpty() && nextNumbers.equals(readableNumbers)
                ? listReadableNodeIds(tablet)
                : ImmutableSet.copyOf(Iterables.concat(
                                listReadableNodeIds(tablet), listNextNodeIds(tablet), tablet.incomingNodeIds()))
                        .asList();
    }

    /// A tablet that has fewer replicas than the ascending `numbers` need uses its first ones.
    private static List<NodeId> listNodeIds(TabletDescriptor tablet, List<Integer> numbers) {
        List<NodeId> nodeIds = tablet.replicaNodeIds();
        return numbers.getLast() < nodeIds.size()
                ? List.of(nodeIds.get(numbers.getFirst()), nodeIds.get(numbers.getLast()))
                : nodeIds.subList(0, Math.min(numbers.size(), nodeIds.size()));
    }
}
