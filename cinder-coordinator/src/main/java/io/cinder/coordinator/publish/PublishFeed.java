package io.cinder.coordinator.publish;

import static java.util.Objects.requireNonNull;

import io.cinder.coordinator.machine.EntryStamp;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.publish.PublishEvent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/// The recent events of each node, which every coordinator derives from the log. Confined to the event loop.
///
/// The feed is a bounded cache and is not stored. A node whose cursor has fallen out of it reads its assignments and
/// the binding records instead, so nothing here waits for a node.
public final class PublishFeed {
    /// An event, and the entry that caused it.
    record Item(NodeId nodeId, EntryStamp stamp, PublishEvent event) {}

    private static final class NodeFeed {
        private final Deque<Item> items = new ArrayDeque<>();
        private long evictedThroughIndex;
    }

    private final StateStore store;
    private final int capacity;
    private final long startIndex;
    private final Map<NodeId, NodeFeed> nodeFeeds = new HashMap<>();
    private final Queue<Item> evictionQueue = new ArrayDeque<>();
    private final Set<NodeId> nodeIdsWithNewEvents = new LinkedHashSet<>();
    private long totalWeight;

    /// @param capacity how many (node, tablet) pairs the retained events may name
    public PublishFeed(StateStore store, int capacity) {
        this.store = store;
        this.capacity = capacity;
        this.startIndex = store.getLogIndex();
    }

    /// Adds an effect of the entry that is being applied.
    public void addEvent(NodeId nodeId, PublishEvent event) {
        var item = new Item(nodeId, store.getStamp(), event);
        nodeFeeds.computeIfAbsent(nodeId, _ -> new NodeFeed()).items.add(item);
        evictionQueue.add(item);
        totalWeight += getWeight(event);
        nodeIdsWithNewEvents.add(nodeId);
    }

    /// Returns the node's events after `afterIndex` in order, or nothing if some of them may have been evicted.
    Optional<List<Item>> findItemsAfter(NodeId nodeId, long afterIndex) {
        NodeFeed feed = nodeFeeds.get(nodeId);
        if (afterIndex < startIndex || (feed != null && afterIndex < feed.evictedThroughIndex)) {
            return Optional.empty();
        }
        var newestFirst = new ArrayList<Item>();
        if (feed != null) {
            for (Item item : feed.items.reversed()) {
                if (item.stamp().logIndex() <= afterIndex) {
                    break;
                }
                newestFirst.add(item);
            }
        }
        return Optional.of(newestFirst.reversed());
    }

    int getEpoch() {
        return store.getEpoch();
    }

    long getLastIndex() {
        return store.getLogIndex();
    }

    /// Passes each node that got events since the last call to `listener`, then evicts the oldest events.
    void notifyAndEvict(Consumer<NodeId> listener) {
        List<NodeId> nodeIds = List.copyOf(nodeIdsWithNewEvents);
        nodeIdsWithNewEvents.clear();
        nodeIds.forEach(listener);
        while (totalWeight > capacity) {
            Item oldest = evictionQueue.remove();
            NodeFeed feed = requireNonNull(nodeFeeds.get(oldest.nodeId()));
            feed.items.removeFirst();
            feed.evictedThroughIndex = oldest.stamp().logIndex();
            totalWeight -= getWeight(oldest.event());
        }
    }

    private static int getWeight(PublishEvent event) {
        return switch (event) {
            case PublishEvent.TransactionCommitted committed ->
                committed.bindings().size();
            case PublishEvent.ReplicasAssigned assigned ->
                assigned.assignments().size();
            case PublishEvent.ReplicasRemoved removed -> removed.tabletIds().size();
            case PublishEvent.TableAltered _ -> 1;
        };
    }
}
