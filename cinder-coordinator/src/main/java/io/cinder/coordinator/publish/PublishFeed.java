package io.cinder.coordinator.publish;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.EntryStamp;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.publish.PublishEvent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// The recent events of each node, which every coordinator derives from the log. Confined to the event loop.
///
/// The feed is a bounded cache and is not stored. A node whose cursor has fallen out of it reads its assignments and
/// the binding records instead, so nothing here waits for a node.
public final class PublishFeed {
    /// The estimated heap size of an entry without its contents, and of one tablet's assignment.
    private static final int RECORD_BYTES = 150;

    /// An event, and the entry that caused it.
    record Item(EntryStamp stamp, PublishEvent event) {}

    /// What the feeds of `nodeIds` share.
    ///
    /// @param table the definition that the event retains, if any
    private record Entry(
            EntryStamp stamp,
            int[] nodeIds,
            Function<NodeId, PublishEvent> createEvent,
            int sizeBytes,
            @Nullable TableDescriptor table) {}

    private static final class NodeFeed {
        private final NodeId nodeId;
        private final Deque<Entry> entries = new ArrayDeque<>();
        private long evictedThroughIndex;
        private boolean hasNewEvents;

        NodeFeed(int nodeId) {
            this.nodeId = new NodeId(nodeId);
        }
    }

    private final StateStore store;
    private final int capacityBytes;
    private final long startIndex;
    private final Map<Integer, NodeFeed> nodeFeeds = new HashMap<>();
    private final Queue<Entry> evictionQueue = new ArrayDeque<>();
    private final List<NodeFeed> feedsWithNewEvents = new ArrayList<>();
    private final IdentityHashMap<TableDescriptor, Integer> tableReferenceCounts = new IdentityHashMap<>();
    private long totalBytes;

    public PublishFeed(StateStore store, int capacityBytes) {
        this.store = store;
        this.capacityBytes = capacityBytes;
        this.startIndex = store.getLogIndex();
    }

    /// Sends each holder of `tablet` its current assignment.
    public void addAssignments(TabletState tablet) {
        for (NodeId nodeId : tablet.getPlacement().getHolderNodeIds()) {
            addEvent(
                    nodeId,
                    new PublishEvent.ReplicasAssigned(
                            tablet.getTableDescriptor(), List.of(tablet.createAssignment(nodeId))));
        }
    }

    /// Adds an effect of the entry that is being applied.
    public void addEvent(NodeId nodeId, PublishEvent event) {
        addEntry(new int[] {nodeId.value()}, _ -> event, countTablets(event) * RECORD_BYTES, getTable(event));
    }

    static int countTablets(PublishEvent event) {
        return switch (event) {
            case PublishEvent.TransactionCommitted committed ->
                committed.bindings().size();
            case PublishEvent.ReplicasAssigned assigned ->
                assigned.assignments().size();
            case PublishEvent.ReplicasRemoved removed -> removed.tabletIds().size();
            case PublishEvent.TableAltered _ -> 0;
        };
    }

    static @Nullable TableDescriptor getTable(PublishEvent event) {
        return switch (event) {
            case PublishEvent.ReplicasAssigned assigned -> assigned.table();
            case PublishEvent.TableAltered altered -> altered.table();
            case PublishEvent.TransactionCommitted _ -> null;
            case PublishEvent.ReplicasRemoved _ -> null;
        };
    }

    /// Adds an event for each holder of `commit`.
    void addCommit(PackedCommit commit) {
        addEntry(commit.getNodeIds(), commit::createEvent, commit.getSizeBytes(), null);
    }

    /// Returns the node's events after `afterIndex` in order, or nothing if some of them may have been evicted.
    /// The list is a view that creates each event when it is read.
    Optional<List<Item>> findItemsAfter(NodeId nodeId, long afterIndex) {
        NodeFeed feed = nodeFeeds.get(nodeId.value());
        if (afterIndex < startIndex || (feed != null && afterIndex < feed.evictedThroughIndex)) {
            return Optional.empty();
        }
        var newestFirst = new ArrayList<Entry>();
        if (feed != null) {
            for (Entry entry : feed.entries.reversed()) {
                if (entry.stamp().logIndex() <= afterIndex) {
                    break;
                }
                newestFirst.add(entry);
            }
        }
        return Optional.of(Lists.transform(
                newestFirst.reversed(),
                entry -> new Item(entry.stamp(), entry.createEvent().apply(nodeId))));
    }

    /// Returns the log index of the node's newest event, even if that has been evicted, or 0.
    public long getLastEventIndex(NodeId nodeId) {
        NodeFeed feed = nodeFeeds.get(nodeId.value());
        if (feed == null) {
            return 0;
        }
        return feed.entries.isEmpty()
                ? feed.evictedThroughIndex
                : feed.entries.getLast().stamp().logIndex();
    }

    int getEpoch() {
        return store.getEpoch();
    }

    long getLastIndex() {
        return store.getLogIndex();
    }

    /// Passes each node that got events since the last call to `listener`, then evicts the oldest events.
    void notifyAndEvict(Consumer<NodeId> listener) {
        List<NodeFeed> changedFeeds = List.copyOf(feedsWithNewEvents);
        feedsWithNewEvents.clear();
        for (NodeFeed feed : changedFeeds) {
            feed.hasNewEvents = false;
            listener.accept(feed.nodeId);
        }
        while (totalBytes > capacityBytes) {
            Entry oldest = evictionQueue.remove();
            for (int nodeId : oldest.nodeIds()) {
                NodeFeed feed = requireNonNull(nodeFeeds.get(nodeId));
                feed.entries.removeFirst();
                feed.evictedThroughIndex = oldest.stamp().logIndex();
            }
            totalBytes -= oldest.sizeBytes();
            changeReferenceCount(oldest.table(), -1);
        }
    }

    private void addEntry(
            int[] nodeIds,
            Function<NodeId, PublishEvent> createEvent,
            int contentBytes,
            @Nullable TableDescriptor table) {
        // Each node takes an ID and a reference.
        int sizeBytes = RECORD_BYTES + contentBytes + 2 * Integer.BYTES * nodeIds.length;
        var entry = new Entry(store.getStamp(), nodeIds, createEvent, sizeBytes, table);
        for (int nodeId : nodeIds) {
            NodeFeed feed = nodeFeeds.computeIfAbsent(nodeId, NodeFeed::new);
            feed.entries.add(entry);
            if (!feed.hasNewEvents) {
                feed.hasNewEvents = true;
                feedsWithNewEvents.add(feed);
            }
        }
        evictionQueue.add(entry);
        totalBytes += sizeBytes;
        changeReferenceCount(table, 1);
    }

    /// Events share their definitions, so each counts once.
    private void changeReferenceCount(@Nullable TableDescriptor table, int change) {
        if (table == null) {
            return;
        }
        int count = tableReferenceCounts.merge(table, change, Integer::sum);
        if (count == 0) {
            tableReferenceCounts.remove(table);
            totalBytes -= table.definition().computeSizeBytes();
        } else if (count == change) {
            totalBytes += table.definition().computeSizeBytes();
        }
    }
}
