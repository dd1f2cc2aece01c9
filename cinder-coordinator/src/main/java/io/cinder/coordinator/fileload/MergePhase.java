package io.cinder.coordinator.fileload;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.fileload.MergeInputs.TabletTask;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.fileload.FileTask;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.CommitTransaction.Acknowledgement;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.TableWrite;
import io.cinder.protocol.transaction.TabletManifest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/// Which replicas have merged one revision of a job. Confined to the event loop.
///
/// A tablet's runs need no work. One replica merges its staged segments, and the others copy the result. They repeat
/// the merge only if it is overdue, or small.
///
/// None of this is replicated: a new leader asks again, and a replica that has merged the revision answers at
/// once.
final class MergePhase {
    /// Amortizes a task's list of splits and its checkpoint.
    private static final int MAX_TABLETS_PER_TASK = 16;

    /// Leaves enough tasks for all slots of a node.
    private static final int MIN_TASKS_PER_NODE = 6;

    private static final long MIN_GRACE_NANOS = Duration.ofSeconds(2).toNanos();

    /// Applies until a completed task shows how long one should take.
    private static final long FIRST_TASK_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

    /// @param lossCount what the node had reported before the task, so that any later loss voids its result
    record Assignment(NodeRecord node, long lossCount, List<TabletId> tabletIds, FileTask task) {}

    private record ReplicaKey(NodeIncarnation node, TabletId tabletId) {}

    private final SchedulerContext context;
    private final FileLoadJob job;
    private final MergeInputs inputs;
    private final long revision;
    private final long startNanos;
    private final Map<TabletId, TabletManifest> manifests = new HashMap<>();
    private final Map<ReplicaKey, Long> startNanosByMergingReplica = new HashMap<>();

    /// The values are the loss counts of the assignments.
    private final Map<ReplicaKey, Long> mergedReplicas = new HashMap<>();

    private final Map<NodeId, Deque<TabletTask>> queues = new TreeMap<>();

    /// The tablets that have been assigned to a replica since the queues were filled.
    private final Set<TabletId> assignedTabletIds = new HashSet<>();

    private final List<TabletState> tablets;
    private int durableTabletCount;
    private long lastNanosWithoutQuorum;
    private long maxTaskNanos;

    MergePhase(SchedulerContext context, FileLoadJob job, MergeInputs inputs) {
        this.context = context;
        this.inputs = inputs;
        this.tablets = inputs.getTablets();
        this.job = job;
        this.revision = job.getRevision();
        this.startNanos = context.scheduler().getNanoTime();
        this.lastNanosWithoutQuorum = startNanos;
    }

    long getRevision() {
        return revision;
    }

    MergeInputs getInputs() {
        return inputs;
    }

    List<TabletState> getTablets() {
        return tablets;
    }

    /// Returns the tablets that had their quorum at the last plan.
    int getDurableTabletCount() {
        return durableTabletCount;
    }

    /// Queues the merges that the current placement and incarnations lack, and returns whether to commit now.
    ///
    /// With a quorum, the commit still waits for healthy replicas, which would otherwise need repair before
    /// they could serve queries. It waits at most half as long as the quorum took.
    boolean planMerges() {
        mergedReplicas
                .entrySet()
                .removeIf(entry ->
                        entry.getValue() != getLossCount(entry.getKey().node().nodeId()));
        queues.clear();
        assignedTabletIds.clear();
        durableTabletCount = 0;
        boolean awaitsHealthyReplica = false;
        for (TabletState tablet : tablets) {
            Map<Boolean, List<ReplicaKey>> replicasByMerged =
                    context.nodes().getIncarnations(tablet.getPlacement().getCurrentNodeIds()).stream()
                            .map(node -> new ReplicaKey(node, tablet.getId()))
                            .collect(Collectors.partitioningBy(mergedReplicas::containsKey));
            List<ReplicaKey> merged = requireNonNull(replicasByMerged.get(true));
            List<ReplicaKey> unmerged = requireNonNull(replicasByMerged.get(false));
            queueTablet(tablet, merged, unmerged);
            awaitsHealthyReplica |= unmerged.stream().anyMatch(this::isHealthy);
            durableTabletCount += merged.size() >= tablet.getPlacement().getMajorityCount() ? 1 : 0;
        }
        long nowNanos = context.scheduler().getNanoTime();
        if (durableTabletCount < tablets.size()) {
            lastNanosWithoutQuorum = nowNanos;
            return false;
        }
        return !awaitsHealthyReplica
                || nowNanos - lastNanosWithoutQuorum
                        >= Math.max(MIN_GRACE_NANOS, (lastNanosWithoutQuorum - startNanos) / 2);
    }

    boolean hasQueuedTablet(NodeRecord node) {
        Deque<TabletTask> queue = queues.get(node.getId());
        return queue != null && !queue.isEmpty();
    }

    /// Takes queued tablets for a node with a free slot. The caller passes the outcome to [#endAssignment].
    Optional<Assignment> takeAssignment() {
        for (Map.Entry<NodeId, Deque<TabletTask>> queue : queues.entrySet()) {
            NodeRecord node = context.nodes().getNode(queue.getKey());
            if (context.dispatcher().hasFreeSlot(node)) {
                queue.getValue()
                        .removeIf(task -> task.source() == null
                                && inputs.isMergeShared(task.tablet())
                                && assignedTabletIds.contains(task.tablet().getId()));
                if (!queue.getValue().isEmpty()) {
                    return Optional.of(createAssignment(node, queue.getValue()));
                }
            }
        }
        return Optional.empty();
    }

    /// @param merged empty if the task failed
    void endAssignment(Assignment assignment, List<TabletManifest> merged) {
        NodeIncarnation node = assignment.node().descriptor().incarnation();
        for (TabletId tabletId : assignment.tabletIds()) {
            long taskStartNanos = requireNonNull(startNanosByMergingReplica.remove(new ReplicaKey(node, tabletId)));
            if (!merged.isEmpty()) {
                maxTaskNanos = Math.max(maxTaskNanos, context.scheduler().getNanoTime() - taskStartNanos);
            }
        }
        for (TabletManifest manifest : merged) {
            TabletManifest first = manifests.computeIfAbsent(manifest.tabletId(), _ -> manifest);
            checkAgreement(
                    first.equals(manifest),
                    "Two replicas merged the same staged segments into %s and %s",
                    first,
                    manifest);
            mergedReplicas.put(new ReplicaKey(node, manifest.tabletId()), assignment.lossCount());
        }
    }

    /// Returns whether some tablet cannot reach its quorum without a merge on one of `nodeIds`.
    boolean needsAnyOf(Set<NodeId> nodeIds) {
        return tablets.stream()
                .anyMatch(tablet ->
                        context.nodes().getIncarnations(tablet.getPlacement().getCurrentNodeIds()).stream()
                                        .filter(node -> !nodeIds.contains(node.nodeId())
                                                || mergedReplicas.containsKey(new ReplicaKey(node, tablet.getId())))
                                        .count()
                                < tablet.getPlacement().getMajorityCount());
    }

    /// Requires that [#planMerges] has just returned true.
    CommitTransaction createCommit() {
        List<TabletManifest> parts = new ArrayList<>();
        Map<NodeIncarnation, BitSet> partIndexes = new LinkedHashMap<>();
        FileLoadJob.Definition definition = job.getDefinition();
        ListMultimap<TableId, TabletState> tabletsByTable = Multimaps.index(
                tablets, tablet -> tablet.getPartition().getTable().getId());
        List<TableWrite> writes = new ArrayList<>();
        for (TableDescriptor table : definition.listTables()) {
            int firstPartIndex = parts.size();
            for (TabletState tablet : tabletsByTable.get(table.id())) {
                TabletManifest manifest = requireNonNull(manifests.get(tablet.getId()));
                if (manifest.rowCount() > 0) {
                    context.nodes().getIncarnations(tablet.getPlacement().getCurrentNodeIds()).stream()
                            .filter(node -> mergedReplicas.containsKey(new ReplicaKey(node, tablet.getId())))
                            .forEach(node -> partIndexes
                                    .computeIfAbsent(node, _ -> new BitSet())
                                    .set(parts.size()));
                    parts.add(manifest);
                }
            }
            writes.add(new TableWrite(
                    table.id(), table.getSchema().version(), List.copyOf(parts.subList(firstPartIndex, parts.size()))));
        }
        LoadCounters counters = job.getSplits().getCounters();
        long mergedRowCount = parts.stream().mapToLong(TabletManifest::rowCount).sum();
        checkAgreement(
                mergedRowCount == counters.loadedRowCount(),
                "The tablets have %s rows, but the splits have %s",
                mergedRowCount,
                counters.loadedRowCount());
        return CommitTransaction.of(
                job.getId(),
                definition.request().begin().label(),
                definition.request().fingerprint(),
                counters,
                writes,
                partIndexes.entrySet().stream()
                        .map(entry -> new Acknowledgement(entry.getKey(), entry.getValue()))
                        .toList(),
                null);
    }

    /// Merges precede copies, because other replicas wait for them.
    private void queueTablet(TabletState tablet, List<ReplicaKey> merged, List<ReplicaKey> unmerged) {
        boolean isShared = inputs.isMergeShared(tablet);
        FileTask.MergedPart source = merged.stream()
                .filter(replica -> isShared && isHealthy(replica))
                .findFirst()
                .map(replica -> new FileTask.MergedPart(replica.node(), requireNonNull(manifests.get(tablet.getId()))))
                .orElse(null);
        if (isShared && source == null && unmerged.stream().anyMatch(this::isMergingOnTime)) {
            return;
        }
        var queued = new TabletTask(tablet, source);
        List<ReplicaKey> idle = unmerged.stream()
                .filter(replica -> !startNanosByMergingReplica.containsKey(replica))
                .toList();
        // The others would wait for a merge on a hung disk.
        boolean skipsUnhealthy = isShared
                && source == null
                && idle.stream()
                        .anyMatch(replica -> context.dispatcher()
                                .hasNoFailure(
                                        context.nodes().getNode(replica.node().nodeId())));
        for (ReplicaKey replica : idle) {
            if (!skipsUnhealthy || isHealthy(replica)) {
                Deque<TabletTask> queue = queues.computeIfAbsent(replica.node().nodeId(), _ -> new ArrayDeque<>());
                if (source == null) {
                    queue.addFirst(queued);
                } else {
                    queue.addLast(queued);
                }
            }
        }
    }

    private boolean isMergingOnTime(ReplicaKey replica) {
        Long taskStartNanos = startNanosByMergingReplica.get(replica);
        long timeoutNanos = maxTaskNanos == 0 ? FIRST_TASK_TIMEOUT_NANOS : Math.max(MIN_GRACE_NANOS, 2 * maxTaskNanos);
        return taskStartNanos != null && context.scheduler().getNanoTime() - taskStartNanos < timeoutNanos;
    }

    private long getLossCount(NodeId nodeId) {
        return context.pendingLossCounts().applyAsLong(nodeId);
    }

    private boolean isHealthy(ReplicaKey replica) {
        return context.dispatcher()
                .isHealthy(context.nodes().getNode(replica.node().nodeId()));
    }

    private Assignment createAssignment(NodeRecord node, Deque<TabletTask> queue) {
        TabletState first = queue.element().tablet();
        int maxCount = Math.clamp(queue.size() / MIN_TASKS_PER_NODE, 1, MAX_TABLETS_PER_TASK);
        List<TabletTask> tasks = new ArrayList<>();
        while (tasks.size() < maxCount
                && !queue.isEmpty()
                && inputs.canShareTask(first, queue.element().tablet())) {
            tasks.add(queue.remove());
            TabletId tabletId = tasks.getLast().tablet().getId();
            assignedTabletIds.add(tabletId);
            startNanosByMergingReplica.put(
                    new ReplicaKey(node.descriptor().incarnation(), tabletId),
                    context.scheduler().getNanoTime());
        }
        return new Assignment(
                node,
                getLossCount(node.getId()),
                tasks.stream().map(task -> task.tablet().getId()).toList(),
                inputs.createTask(tasks));
    }

    /// The figures come from nodes, so a contradiction fails the job and not the coordinator.
    private static void checkAgreement(boolean agrees, String template, Object first, Object second) {
        if (!agrees) {
            throw new CinderException(ErrorCode.INTERNAL_ERROR, Strings.lenientFormat(template, first, second));
        }
    }
}
