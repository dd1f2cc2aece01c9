package io.cinder.coordinator.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.coordinator.store.InMemoryStore;
import io.cinder.protocol.backup.BackupJobStatus;
import io.cinder.protocol.metadata.CachingMetadataClient;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackupLimitTest {
    @Test
    void refusesBackupOfOneTabletMoreThanTheLimit() {
        var cluster = new LargeCluster(new TaskMeter(), InMemoryStore::new);
        EmptyNode reader = cluster.nodes.getLast();
        var metadata = new CachingMetadataClient(reader.process.getEnvironment().scheduler(), reader.client);
        var sales = new LargeTable(cluster, metadata, LargeTable.defineTable("sales", 4_000, /* replicaCount= */ 1));
        var other = new LargeTable(cluster, metadata, "other", 1);
        IntStream.range(0, 175).forEach(_ -> sales.addDay());
        other.addDay();
        var backups = new BackupPhases(cluster, sales);
        backups.createRepository();

        assertThatThrownBy(() -> backups.submitBackup(List.of(sales, other)))
                .hasMessageContaining("tabletCount=700001, but the limit of a backup is 700000");
        backups.submitBackup(List.of(sales));
        assertThat(backups.readLastJob().state()).isEqualTo(BackupJobStatus.State.RUNNING);
    }
}
