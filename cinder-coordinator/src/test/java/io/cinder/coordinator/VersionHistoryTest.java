package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.runtime.Futures;
import io.cinder.protocol.correction.ReadEarlierSnapshot;
import io.cinder.protocol.correction.SnapshotPoint;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.transaction.CommitTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Compares earlier snapshots with those that were read at the time, while changes are indexed and expire.
class VersionHistoryTest {
    private static final int PARTITION_COUNT = 5;

    private final CoordinatorFixture cluster = new CoordinatorFixture(3);
    private final RandomGenerator random = new SplittableRandom(3);

    /// Commits to many tablets reach the limit of unindexed versions, and those to few the limit of changes.
    @ParameterizedTest
    @ValueSource(ints = {2, 100})
    void readsEachRetainedSnapshotOnReloadedLeader(int bucketCount) {
        TableDescriptor table = cluster.createTable("sales", bucketCount);
        var snapshots = new ArrayList<TableSnapshot>();
        for (int step = 1; step <= 600; step++) {
            List<CommitTransaction> commits = Stream.generate(() -> prepareLoad(table))
                    .limit(random.nextInt(1, 4))
                    .toList();
            cluster.simulation.await(Futures.allOf(commits.stream()
                    .map(commit -> cluster.client.call(commit, CoordinatorFixture.TIMEOUT))
                    .toList()));
            snapshots.add(cluster.readTable(table));
            if (step == 100) {
                cluster.advanceSeconds(45);
                snapshots.clear();
            } else if (step % 70 == 0) {
                cluster.group.electReloadedLeader();
                snapshots.forEach(snapshot -> assertSnapshotIsReadable(snapshot, snapshots.getLast()));
            }
        }
        assertThat(cluster.group.members.stream()
                        .map(ScriptedGroup.Member::dumpStore)
                        .distinct())
                .hasSize(1);
    }

    /// The first partitions get few commits, and so few checkpoints.
    private CommitTransaction prepareLoad(TableDescriptor table) {
        CommitTransaction whole =
                cluster.prepareLoad(table, null, (long) (PARTITION_COUNT * Math.pow(random.nextDouble(), 0.4)));
        int startIndex = random.nextInt(whole.tablets().size());
        return new CommitTransaction(
                whole.transactionId(),
                table.id(),
                null,
                1,
                whole.fingerprint(),
                whole.counters(),
                whole.tablets().subList(startIndex, whole.tablets().size()),
                whole.acknowledgements());
    }

    private void assertSnapshotIsReadable(TableSnapshot expected, TableSnapshot current) {
        Map<Long, long[]> changedVersions = cluster.call(new ReadEarlierSnapshot(
                        expected.descriptor().id(),
                        new SnapshotPoint.AtIndex(expected.logIndex()),
                        current.logIndex(),
                        0))
                .tabletVersions();
        expected.partitions()
                .forEach((key, partition) -> assertThat(changedVersions.getOrDefault(
                                key, current.partitions().get(key).tabletVersions()))
                        .as("partitionKey=%d at logIndex=%d", key, expected.logIndex())
                        .isEqualTo(partition.tabletVersions()));
    }
}
