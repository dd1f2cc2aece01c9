package io.cinder.coordinator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cinder.coordinator.store.InMemoryStore;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.metadata.CachingMetadataClient;
import org.junit.jupiter.api.Test;

class FillingClusterTest {
    private static final int RECENT_NODE_COUNT = 8;

    /// Nearly all nodes have passed the limit of placement, a few recent ones have not, and the last one is nearly
    /// exhausted.
    @Test
    void spreadsNewPartitionOverNodesThatAreEquallyFull() {
        var cluster = new LargeCluster(new TaskMeter(), InMemoryStore::new);
        EmptyNode fullest = cluster.nodes.getLast();
        var metadata =
                new CachingMetadataClient(fullest.process.getEnvironment().scheduler(), fullest.client);
        var sales = new LargeTable(cluster, metadata, "sales", LargeCluster.NODE_COUNT);
        sales.addDay();
        cluster.nodes.stream()
                .skip(RECENT_NODE_COUNT)
                .forEach(node -> node.usableBytes = EmptyNode.CAPACITY_BYTES / 25);
        fullest.usableBytes = EmptyNode.CAPACITY_BYTES / 100;
        cluster.advanceSeconds(10);

        sales.addDay();

        Multiset<NodeId> replicaCounts = HashMultiset.create();
        sales.readSnapshot()
                .partitions()
                .lastEntry()
                .getValue()
                .descriptor()
                .tablets()
                .forEach(tablet -> replicaCounts.addAll(tablet.replicaNodeIds()));
        assertThat(replicaCounts.elementSet())
                .hasSize(LargeCluster.NODE_COUNT - 1)
                .doesNotContain(fullest.incarnation.nodeId())
                .allMatch(nodeId -> replicaCounts.count(nodeId) <= 4);
    }
}
