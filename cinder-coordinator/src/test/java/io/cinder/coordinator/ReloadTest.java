package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.protocol.ddl.DropPartition;
import io.cinder.protocol.ddl.DropTable;
import io.cinder.protocol.ddl.TruncateTable;
import io.cinder.protocol.metadata.ClusterSnapshot;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.transaction.CommitTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/// Runs random operations, and compares the incremental paths with computing the same state from the start.
class ReloadTest {
    private static final int STEP_COUNT = 400;

    private final CoordinatorFixture cluster = new CoordinatorFixture(5);
    private final RandomGenerator random = new SplittableRandom(7);
    private final List<CommitTransaction> preparedLoads = new ArrayList<>();
    private TableDescriptor table = cluster.createTable("sales", 3);

    @Test
    void storesSameBytesWhenStateIsReloadedAfterEveryStep() {
        ScriptedGroup.Member reloaded = cluster.group.members.get(1);
        ScriptedGroup.Member replayed = cluster.group.members.get(2);
        for (int step = 0; step < STEP_COUNT; step++) {
            runRandomOperation(step);
            reloaded.stateMachine().reloadState();
            assertThat(reloaded.dumpStore()).isEqualTo(replayed.dumpStore());
        }
    }

    @Test
    void buildsSameSnapshotFromDeltasOfReloadedLeaderAsFromFullRead() {
        for (int step = 0; step < STEP_COUNT; step++) {
            runRandomOperation(step);
            if (random.nextInt(8) == 0) {
                cluster.group.electReloadedLeader();
                TableSnapshot incremental = cluster.readTable(table);
                cluster.group.electLeader(0);
                ClusterSnapshot full = cluster.simulation.await(
                        cluster.createMetadataClient().takeSnapshot(List.of(table.id()), CoordinatorFixture.TIMEOUT));
                assertThat(incremental)
                        .usingRecursiveComparison()
                        .isEqualTo(full.tables().get(table.id()));
            }
        }
    }

    private void runRandomOperation(int step) {
        long partitionKey = random.nextInt(4);
        ScriptedNode node = cluster.nodes.get(random.nextInt(1, cluster.nodes.size()));
        switch (random.nextInt(40)) {
            case 0 -> cluster.call(new TruncateTable(cluster.createRequestId(), "retail", "sales", List.of(), false));
            case 1 ->
                cluster.call(
                        new DropPartition(cluster.createRequestId(), "retail", "sales", partitionKey, true, false));
            case 2 -> {
                cluster.call(new DropTable(cluster.createRequestId(), "retail", "sales", false, false));
                table = cluster.createTable("sales", 3);
            }
            case 3 -> node.restart();
            case 4, 5 -> node.silent = !node.silent;
            case 6, 7, 8, 9 -> cluster.advanceSeconds(random.nextInt(20));
            case 10, 11, 12, 13 -> preparedLoads.add(cluster.prepareLoad(table, "prepared-" + step, partitionKey));
            case 14, 15 -> {
                preparedLoads.forEach(commit -> {
                    var _ = cluster.client.call(commit, Duration.ofSeconds(1));
                });
                preparedLoads.clear();
                cluster.advanceSeconds(2);
            }
            default -> cluster.commitLoad(table, random.nextBoolean() ? "batch-" + step : null, partitionKey);
        }
    }
}
