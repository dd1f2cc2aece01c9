package io.cinder.coordinator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.coordinator.store.InMemoryStore;
import io.cinder.protocol.membership.CountTabletsAtRisk;
import io.cinder.protocol.metadata.CachingMetadataClient;
import org.junit.jupiter.api.Test;

class TieredStopCheckTest {
    @Test
    void countsNoTabletAtRiskWhileReplicasDiscardRemoteRows() {
        var cluster = new LargeCluster(new TaskMeter(), InMemoryStore::new);
        EmptyNode reader = cluster.nodes.getLast();
        var metadata = new CachingMetadataClient(reader.process.getEnvironment().scheduler(), reader.client);
        var sales = new LargeTable(cluster, metadata, "sales", 4_000);
        sales.addDay();
        var stopCheck = new CountTabletsAtRisk(cluster.nodes.stream()
                .filter(node -> node.rack.equals(reader.rack))
                .map(node -> node.process.getName())
                .toList());

        new TieringPhases(cluster, sales)
                .moveTablets(
                        4_000,
                        () -> assertThat(cluster.call(stopCheck).tabletCount()).isZero());
    }
}
