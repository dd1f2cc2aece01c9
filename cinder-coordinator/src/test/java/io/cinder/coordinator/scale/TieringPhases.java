package io.cinder.coordinator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.runtime.Futures;
import io.cinder.protocol.ddl.SetTableProperties;
import io.cinder.protocol.tiering.PollRemoteTask;
import io.cinder.protocol.tiering.ReadRemotePurge;
import io.cinder.protocol.tiering.RemoteTask;
import io.cinder.protocol.tiering.StartRemoteTask;
import io.cinder.protocol.tiering.StorageDdl;
import io.cinder.protocol.tiering.StoragePolicy;
import io.cinder.protocol.tiering.StorageResource;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/// Moves a table of a [LargeCluster] to an object store. The nodes complete each task without writing anything.
final class TieringPhases {
    private static final Duration TASK_DURATION = Duration.ofMillis(100);

    private final LargeCluster cluster;
    private final LargeTable table;
    private int writtenCount;
    private int deletedCount;

    TieringPhases(LargeCluster cluster, LargeTable table) {
        this.cluster = cluster;
        this.table = table;
        cluster.nodes.forEach(this::serveTasks);
    }

    /// Makes all days due at once, and removes the policy again once `tabletCount` tablets have moved.
    void moveTablets(int tabletCount) {
        moveTablets(tabletCount, () -> {});
    }

    /// @param checkCluster runs each second while the replicas are told to discard their rows
    void moveTablets(int tabletCount, Runnable checkCluster) {
        cluster.call(new StorageDdl.CreateResource(
                cluster.createRequestId(), new StorageResource(0, "store", "s3://cold", Map.of()), false));
        cluster.call(
                new StorageDdl.CreatePolicy(cluster.createRequestId(), "cold", "store", Duration.ofSeconds(1), false));
        setPolicy("cold");
        cluster.waitUntil(1, () -> writtenCount > 0);
        cluster.startTerm();
        cluster.waitUntil(5, () -> writtenCount >= tabletCount && countRemoteTablets() >= tabletCount);
        setPolicy("");
        for (int second = 0; second < 30; second++) {
            cluster.advanceSeconds(1);
            checkCluster.run();
        }
    }

    /// Requires that the table has been purged of all its partitions.
    void waitUntilDeleted() {
        cluster.waitUntil(
                10,
                () -> cluster.call(new ReadRemotePurge(table.descriptor.id())).fileCount() == 0);
        assertThat(deletedCount).isGreaterThanOrEqualTo(writtenCount);
    }

    private long countRemoteTablets() {
        return table.readSnapshot().partitions().values().stream()
                .flatMap(partition -> partition.descriptor().tablets().stream())
                .filter(tablet -> !tablet.remoteRanges().isEmpty())
                .count();
    }

    private void setPolicy(String name) {
        cluster.call(new SetTableProperties(
                cluster.createRequestId(), table.descriptor.id(), Map.of(StoragePolicy.PROPERTY, name), 0));
    }

    private void serveTasks(EmptyNode node) {
        Map<Long, RemoteTask> tasks = new HashMap<>();
        node.process.getRpc().registerHandler(StartRemoteTask.class, start -> {
            long token = cluster.createRequestId().getLeastSignificantBits();
            tasks.put(token, start.task());
            return CompletableFuture.completedFuture(new StartRemoteTask.Response(token));
        });
        node.process
                .getRpc()
                .registerHandler(
                        PollRemoteTask.class,
                        poll -> Futures.completeAfter(
                                        node.process.getEnvironment().scheduler(), TASK_DURATION)
                                .thenApply(_ -> {
                                    RemoteTask task = tasks.remove(poll.token());
                                    writtenCount += task instanceof RemoteTask.WriteFile ? 1 : 0;
                                    deletedCount += task instanceof RemoteTask.DeleteFile ? 1 : 0;
                                    return new PollRemoteTask.Response(
                                            1, task.file().withSizes(EmptyNode.TABLET_BYTES, 100_000));
                                }));
    }
}
