package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.protocol.correction.RevertLoads;
import io.cinder.protocol.ddl.DropPartition;
import io.cinder.protocol.ddl.RenameTable;
import io.cinder.protocol.ddl.StagingTable;
import io.cinder.protocol.ddl.TruncateTable;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.Overwrite;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverwriteTest {
    private final CoordinatorFixture cluster = new CoordinatorFixture(3);
    private final TableDescriptor table = cluster.createTable("sales", 1);

    @BeforeEach
    void loadThreePartitionsTwice() {
        IntStream.range(0, 6).forEach(index -> cluster.commitLoad(table, "batch-" + index, index % 3));
    }

    @ParameterizedTest
    @CsvSource({"TABLE, 0=1", "LISTED_PARTITIONS, 0=1 2=2", "WRITTEN_PARTITIONS, 0=1 1=2 2=2"})
    void replacesThePartitionsOfItsScopeInOneCommit(Overwrite.Scope scope, String expectedVersions) {
        CommitTransaction overwrite = prepareOverwrite(scope, 0);
        cluster.group.electReloadedLeader();
        assertThat(describeVersions()).isEqualTo("0=2 1=2 2=2");

        assertThat(cluster.call(overwrite)).isInstanceOf(CommitTransaction.Committed.class);

        assertThat(describeVersions()).isEqualTo(expectedVersions);
        assertThat(cluster.readLabel(table, "overwrite").load().dataRemoved()).isFalse();
        assertThat(cluster.readLabel(table, "batch-0").load().dataRemoved()).isTrue();
    }

    @Test
    void abortsAndReleasesItsTabletsIfALoadCommitsToAReplacedPartition() {
        CommitTransaction overwrite = prepareOverwrite(Overwrite.Scope.LISTED_PARTITIONS, 0);
        cluster.commitLoad(table, null, 1);

        assertThat(cluster.call(overwrite)).isInstanceOf(CommitTransaction.Aborted.class);

        cluster.advanceSeconds(1);
        assertThat(describeVersions()).isEqualTo("0=2 1=3 2=2");
        assertThat(cluster.nodes.getFirst().readAssignments().assignments()).hasSize(3);
    }

    @Test
    void commitsBesideChangesToOtherPartitions() {
        CommitTransaction overwrite = prepareOverwrite(Overwrite.Scope.WRITTEN_PARTITIONS, 0);
        cluster.commitLoad(table, null, 1);
        cluster.call(new DropPartition(cluster.createRequestId(), "retail", "sales", 2, false, false));

        assertThat(cluster.call(overwrite)).isInstanceOf(CommitTransaction.Committed.class);
        assertThat(describeVersions()).isEqualTo("0=1 1=3");
    }

    @Test
    void abortsIfRowsAreRevertedMeanwhile() {
        CommitTransaction load = cluster.commitLoad(table, "bad", 0);
        CommitTransaction overwrite = prepareOverwrite(Overwrite.Scope.TABLE, 0);
        cluster.call(new RevertLoads(
                cluster.createRequestId(),
                List.of(new RevertLoads.Load(table.id(), load.label(), load.transactionId()))));

        assertThat(cluster.call(overwrite)).isInstanceOf(CommitTransaction.Aborted.class);
    }

    @Test
    void abortsIfAReplacedPartitionIsDroppedMeanwhile() {
        CommitTransaction overwrite = prepareOverwrite(Overwrite.Scope.WRITTEN_PARTITIONS, 0);

        cluster.call(new DropPartition(cluster.createRequestId(), "retail", "sales", 0, false, false));

        assertThat(cluster.call(overwrite)).isInstanceOf(CommitTransaction.Aborted.class);
    }

    @Test
    void abortsIfTheTableIsTruncatedMeanwhile() {
        CommitTransaction overwrite = prepareOverwrite(Overwrite.Scope.TABLE, 0);

        cluster.call(new TruncateTable(cluster.createRequestId(), "retail", "sales", List.of(), false));

        assertThat(cluster.call(overwrite)).isInstanceOf(CommitTransaction.Aborted.class);
    }

    @Test
    void refusesRowsOfUnlistedPartition() {
        assertThatThrownBy(() -> prepareOverwrite(Overwrite.Scope.LISTED_PARTITIONS, 2))
                .hasMessageContaining("does not list");
    }

    @Test
    void dropsStagingTableOnlyAfterItsTimeout() {
        String name = StagingTable.createName(cluster.createRequestId(), Duration.ofSeconds(9));
        cluster.createTable(name, 1);
        assertThatThrownBy(() -> cluster.call(
                        new RenameTable(cluster.createRequestId(), "retail", name, "sales", /* swaps= */ true)))
                .hasMessageContaining("expires");

        cluster.advanceSeconds(9);
        assertThat(cluster.readCatalog().tables()).hasSize(2);
        cluster.advanceSeconds(7);
        assertThat(cluster.readCatalog().tables()).containsExactly(table);
    }

    private CommitTransaction prepareOverwrite(Overwrite.Scope scope, long partitionKey) {
        BeginTransaction load = cluster.createBegin(table, "overwrite");
        List<Long> keys = scope == Overwrite.Scope.LISTED_PARTITIONS ? List.of(0L, 1L) : List.of();
        var overwrite = new Overwrite(scope, keys, cluster.readTable(table).logIndex());
        return cluster.prepareLoad(
                new BeginTransaction(
                        load.loader(),
                        load.requestNumber(),
                        table.id(),
                        load.label(),
                        "root",
                        load.timeout(),
                        LoadSource.INSERT,
                        0,
                        overwrite),
                partitionKey);
    }

    private String describeVersions() {
        return cluster.readTable(table).partitions().entrySet().stream()
                .map(entry -> entry.getKey() + "=" + entry.getValue().tabletVersions()[0])
                .collect(Collectors.joining(" "));
    }
}
