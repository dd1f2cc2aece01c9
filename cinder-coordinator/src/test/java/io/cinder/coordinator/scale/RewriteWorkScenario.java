package io.cinder.coordinator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.cinder.coordinator.store.InMemoryStore;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.metadata.BucketSet;
import io.cinder.protocol.metadata.CachingMetadataClient;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.RewrittenRange;
import io.cinder.protocol.metadata.StoredVersions;
import io.cinder.protocol.metadata.Stripes;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.rewrite.CommitRewrite;
import io.cinder.protocol.rewrite.PollRewrite;
import io.cinder.protocol.rewrite.StartRewrite;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.TabletManifest;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/// Rewrites the largest possible partition on 240 nodes, through a change of leader, and returns the
/// tasks that exceeded the limits of the [TaskMeter].
public final class RewriteWorkScenario implements Callable<List<String>> {
    private static final Duration TASK_DURATION = Duration.ofSeconds(5);

    private record Task(StartRewrite request, TransactionId transactionId, CompletableFuture<?> written) {}

    private final TaskMeter meter = new TaskMeter();
    private final LargeCluster cluster = new LargeCluster(meter, InMemoryStore::new, Duration.ofSeconds(10));
    private final Map<NodeId, EmptyNode> nodes = Maps.uniqueIndex(cluster.nodes, node -> node.incarnation.nodeId());
    private final Multiset<TabletId> commitCounts = HashMultiset.create();
    private final LargeTable sales;
    private int startCount;
    private int commitCount;

    public RewriteWorkScenario() {
        EmptyNode reader = cluster.nodes.getLast();
        var metadata = new CachingMetadataClient(reader.process.getEnvironment().scheduler(), reader.client);
        sales = new LargeTable(cluster, metadata, "sales", Stripes.MAX_TABLET_COUNT);
        cluster.nodes.forEach(this::serveRewrites);
    }

    @Override
    public List<String> call() {
        sales.addDay();
        cluster.nodes.forEach(EmptyNode::reportSizes);
        meter.measurePhase("first tablets", () -> cluster.waitUntil(1, () -> commitCount > 500));
        meter.measurePhase("new leader", () -> {
            cluster.startTerm();
            cluster.nodes.forEach(EmptyNode::reportSizes);
            cluster.waitUntil(1, () -> commitCount > 1_500);
        });
        meter.measurePhase("remaining tablets", () -> {
            cluster.waitUntil(5, () -> commitCount == Stripes.MAX_TABLET_COUNT);
            cluster.advanceSeconds(30);
        });

        PartitionSnapshot day = sales.readSnapshot().partitions().firstEntry().getValue();
        List<BucketSet> sets = day.descriptor().bucketSets();
        assertThat(StoredVersions.locateSnapshot(day.descriptor(), day.tabletVersions())
                        .countTabletsPerKey())
                .isEqualTo(sets.size())
                .isLessThanOrEqualTo(4);
        assertThat(sets).allMatch(set -> set.tablets().size() == LargeCluster.NODE_COUNT);
        assertThat(startCount).isLessThan(commitCount + 2 * LargeCluster.NODE_COUNT);
        // Creating a partition of so many buckets at once exceeds the limits, whereas a real one grows by stripes.
        return meter.listViolations().stream()
                .filter(violation -> !violation.startsWith("start:"))
                .toList();
    }

    private void serveRewrites(EmptyNode node) {
        Map<Long, Task> tasks = new HashMap<>();
        Scheduler scheduler = node.process.getEnvironment().scheduler();
        node.process.getRpc().registerHandler(StartRewrite.class, start -> {
            startCount++;
            var begin = new BeginTransaction(
                    node.incarnation,
                    startCount,
                    start.table().id(),
                    null,
                    "",
                    Duration.ofMinutes(10),
                    LoadSource.REWRITE);
            return node.client.call(begin, LargeCluster.TIMEOUT).thenApply(outcome -> {
                TransactionId id = ((BeginTransaction.Started) outcome).transactionId();
                tasks.put(start.taskId(), new Task(start, id, Futures.completeAfter(scheduler, TASK_DURATION)));
                return Empty.INSTANCE;
            });
        });
        node.process.getRpc().registerHandler(PollRewrite.class, poll -> {
            Task task = tasks.get(poll.taskId());
            var response = new PollRewrite.Response(
                    scheduler.getNanoTime(), task.written().isDone());
            return poll.mayCommit() && response.isWritten()
                    ? commitTask(node, task).thenApply(_ -> response)
                    : CompletableFuture.completedFuture(response);
        });
    }

    private CompletableFuture<?> commitTask(EmptyNode node, Task task) {
        List<TabletDescriptor> targets = task.request().target().tablets();
        RewrittenRange range = task.request().rewrite().range();
        var allTablets = new BitSet();
        allTablets.set(0, targets.size());
        var commit = new CommitTransaction(
                task.transactionId(),
                sales.descriptor.id(),
                null,
                1,
                Fingerprint.NONE,
                LoadCounters.ZERO,
                Lists.transform(targets, tablet -> new TabletManifest(tablet.id(), 1, 1)),
                Lists.transform(
                        cluster.nodes,
                        holder -> new CommitTransaction.Acknowledgement(holder.incarnation, allTablets)));
        var command = new CommitRewrite(
                task.request().rewrite(), commit.withMergedVersions(range.baseVersion(), range.getEndVersion()));
        return node.client.call(command, LargeCluster.TIMEOUT).thenAccept(response -> {
            if (response instanceof CommitTransaction.Committed) {
                commitCount++;
                for (TabletDescriptor tablet : targets) {
                    commitCounts.add(tablet.id());
                    nodes.get(tablet.replicaNodeIds().getFirst())
                            .reportSize(
                                    tablet.id(),
                                    commitCounts.count(tablet.id()) * EmptyNode.TABLET_BYTES / targets.size());
                }
            }
        });
    }
}
