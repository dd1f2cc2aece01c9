package io.cinder.coordinator.view;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.correction.RowRemovals;
import io.cinder.coordinator.machine.LeaderContext;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TabletVersionRanges;
import io.cinder.protocol.metadata.ViewCoverage;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.view.RunViewRepair;
import io.cinder.protocol.view.ViewRepair;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/// Gives each base partition its view partitions, and lets nodes fill their gaps and apply their pending removals.
///
/// A node runs one repair at a time. The gaps of a partition are filled in parallel, each on a replica of its tablet.
/// Its removals are applied by one node while none of its gaps is being filled, because either commit would invalidate
/// the other repair.
public final class ViewRepairPlanner implements LeaderTask {
    private static final Logger LOG = LoggerFactory.getLogger(ViewRepairPlanner.class);

    /// A repair takes further tablets while it has fewer rows, which take about a second.
    private static final long TARGET_ROW_COUNT = 10_000_000;

    /// A lost response delays the partition by the timeout, which is this and [#TIMEOUT_PER_ROW] for each estimated
    /// row.
    private static final Duration MIN_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration TIMEOUT_PER_ROW = Duration.ofNanos(2_000);
    private static final Duration MAX_TIMEOUT = Duration.ofDays(1);
    /// A repair of gaps with more rows is a *bulk* repair.
    private static final long BULK_ROW_COUNT = 2 * TARGET_ROW_COUNT;

    /// Leaves most nodes to loads, queries and the repairs of small gaps.
    private static final int NODES_PER_BULK_REPAIR = 8;

    private static final int MIN_BULK_REPAIR_LIMIT = 3;

    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    /// An error in the view's expressions repeats until the rows that cause it are removed.
    private static final Duration PERMANENT_FAILURE_DELAY = Duration.ofMinutes(1);

    private final Environment environment;
    private final Rpc rpc;
    private final StateStore store;
    private final NodeRegistry nodes;

    private final CatalogState catalog;
    private final TabletDirectory tablets;
    private final RowRemovals removals;
    private final ViewPartitions partitions;
    private final Map<NodeId, ViewRepair> runningRepairs = new TreeMap<>();
    private final Set<NodeId> bulkNodeIds = new HashSet<>();
    private final Set<PartitionId> delayedPartitionIds = new HashSet<>();
    /// Each doubles the timeout, because the estimate is low if versions differ in size.
    private final Multiset<PartitionId> timeoutCounts = HashMultiset.create();

    private final Map<PartitionId, ViewRepair> rebuiltPartitions = new TreeMap<>();

    public ViewRepairPlanner(
            LeaderContext term,
            StateStore store,
            NodeRegistry nodes,
            CatalogState catalog,
            TabletDirectory tablets,
            RowRemovals removals,
            ViewPartitions partitions) {
        this.environment = term.environment();
        this.rpc = term.rpc();
        this.store = store;
        this.nodes = nodes;

        this.catalog = catalog;
        this.tablets = tablets;
        this.removals = removals;
        this.partitions = partitions;
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        List<Command<?>> commands = new ArrayList<>();
        List<TableState> views =
                catalog.streamTables().filter(TableState::isMaterializedView).toList();
        views.stream()
                .filter(this::needsReconciliation)
                .forEach(view -> commands.add(new MaterializedViewCommands.ReconcileView(view.getId())));
        Iterable<PartitionState> withRemovals = partitions.findPartitionsWithRemovals(views);
        if (!partitions.getPartitionsWithGaps().isEmpty() || !Iterables.isEmpty(withRemovals)) {
            startRepairs(withRemovals);
        } else {
            timeoutCounts.clear();
        }
        rebuiltPartitions
                .values()
                .forEach(repair -> commands.add(new MaterializedViewCommands.RebuildViewPartition(repair)));
        rebuiltPartitions.clear();
        return commands;
    }

    private boolean needsReconciliation(TableState view) {
        return catalog.findBaseTable(view)
                .map(table -> view.getPartitionCount() < table.getPartitionCount() && partitions.hasCapacity(view))
                .orElse(true);
    }

    private void startRepairs(Iterable<PartitionState> withRemovals) {
        Map<NodeId, NodeRecord> idleNodes = new TreeMap<>();
        nodes.getNodes().stream().filter(NodeRecord::isAlive).forEach(node -> idleNodes.put(node.getId(), node));
        runningRepairs.keySet().retainAll(idleNodes.keySet());
        idleNodes.keySet().removeAll(runningRepairs.keySet());
        bulkNodeIds.retainAll(runningRepairs.keySet());
        ListMultimap<PartitionId, ViewRepair> repairsByPartition =
                Multimaps.index(runningRepairs.values(), ViewRepair::partitionId);
        // A removal makes a partition unreadable, but those of a long history must leave nodes to the gaps of loads.
        Iterable<PartitionState> due = Iterables.concat(
                Iterables.limit(withRemovals, idleNodes.size() / 2), partitions.getPartitionsWithGaps(), withRemovals);
        Set<PartitionId> visitedIds = new HashSet<>();
        for (PartitionState partition : due) {
            if (idleNodes.isEmpty()) {
                return;
            }
            if (!visitedIds.add(partition.getId())
                    || delayedPartitionIds.contains(partition.getId())
                    || rebuiltPartitions.containsKey(partition.getId())) {
                continue;
            }
            List<ViewRepair> running = repairsByPartition.get(partition.getId());
            if (!ViewPartitions.getCoverage(partition)
                    .hasPendingRemovals(partitions.getLastRemovalNumber(partition.getTable()))) {
                startGapRepairs(partition, running, idleNodes);
            } else if (running.isEmpty()) {
                startRemovalRepair(partition, idleNodes);
            }
        }
    }

    private void startGapRepairs(
            PartitionState partition, List<ViewRepair> running, Map<NodeId, NodeRecord> idleNodes) {
        ViewCoverage coverage = ViewPartitions.getCoverage(partition);
        long rowsPerVersion = computeRowsPerVersion(partition);
        // A pass must not visit all gaps of a long backfill.
        if (!canStartBulkRepair() && rowsPerVersion * coverage.gaps().getFirst().countVersions() > BULK_ROW_COUNT) {
            return;
        }
        Map<TabletId, TabletVersionRanges> gaps = coverage.indexGaps();
        running.forEach(repair -> repair.versions().forEach(versions -> gaps.remove(versions.tabletId())));
        ListMultimap<NodeId, TabletVersionRanges> gapsByNode =
                MultimapBuilder.treeKeys().arrayListValues().build();
        Map<NodeId, Long> rowCounts = new HashMap<>();
        for (TabletVersionRanges gap : gaps.values()) {
            shuffleNodes(getReplicaNodeIds(gap)).stream()
                    .filter(nodeId ->
                            idleNodes.containsKey(nodeId) && rowCounts.getOrDefault(nodeId, 0L) < TARGET_ROW_COUNT)
                    .findFirst()
                    .ifPresent(nodeId -> {
                        gapsByNode.put(nodeId, gap);
                        rowCounts.merge(nodeId, rowsPerVersion * gap.countVersions(), Long::sum);
                    });
        }
        for (NodeId nodeId : gapsByNode.keySet()) {
            List<TabletVersionRanges> versions = List.copyOf(gapsByNode.get(nodeId));
            boolean isBulk = rowCounts.getOrDefault(nodeId, 0L) > BULK_ROW_COUNT;
            if (isBulk) {
                if (!canStartBulkRepair()) {
                    continue;
                }
                bulkNodeIds.add(nodeId);
            }
            startRepair(
                    requireNonNull(idleNodes.remove(nodeId)),
                    partition,
                    versions,
                    Collections.nCopies(versions.size(), List.of(nodeId)));
        }
    }

    private boolean canStartBulkRepair() {
        return bulkNodeIds.size()
                < Math.max(MIN_BULK_REPAIR_LIMIT, nodes.getNodes().size() / NODES_PER_BULK_REPAIR);
    }

    private void startRemovalRepair(PartitionState partition, Map<NodeId, NodeRecord> idleNodes) {
        List<TabletVersionRanges> versions = ViewPartitions.listCoveredVersions(
                partitions.getBasePartition(partition), ViewPartitions.getCoverage(partition));
        startRepair(
                requireNonNull(idleNodes.remove(shuffleNodes(idleNodes.keySet()).getFirst())),
                partition,
                versions,
                versions.stream().map(this::getReplicaNodeIds).toList());
    }

    private void startRepair(
            NodeRecord node,
            PartitionState partition,
            List<TabletVersionRanges> versions,
            List<List<NodeId>> sourceNodeIds) {
        ViewCoverage coverage = ViewPartitions.getCoverage(partition);
        PartitionState base = partitions.getBasePartition(partition);
        TableDescriptor baseTable = base.getTable().getDescriptor();
        var repair = new ViewRepair(
                partition.getTable().getId(),
                partition.getKey(),
                partition.getId(),
                coverage.repairCount(),
                coverage.appliedRemovalNumber(),
                removals.findPageEnd(
                        baseTable.id(),
                        coverage.appliedRemovalNumber(),
                        Math.max(coverage.appliedRemovalNumber(), removals.getLastSequenceNumber(baseTable.id()))),
                versions);
        var request = new RunViewRepair(
                repair,
                baseTable,
                partition.toDescriptor(),
                sourceNodeIds,
                store.getLogIndex(),
                removals.listRemovalsThrough(baseTable.id(), repair.appliedRemovalNumber()),
                removals.listRemovalsBetween(
                        baseTable.id(), repair.appliedRemovalNumber(), repair.throughRemovalNumber()),
                computeTimeout(partition, versions),
                base.isStoredAsLoaded() ? null : base.toDescriptor(),
                bulkNodeIds.contains(node.getId()));
        runningRepairs.put(node.getId(), repair);
        Futures.addCallback(
                rpc.call(node.descriptor().address(), request, request.timeout())
                        .whenComplete((_, _) -> runningRepairs.remove(node.getId(), repair)),
                environment.scheduler(),
                response -> {
                    timeoutCounts.setCount(repair.partitionId(), 0);
                    if (response.needsRebuild()) {
                        rebuiltPartitions.put(repair.partitionId(), repair);
                    }
                },
                failure -> delayPartition(partition, failure));
    }

    private long computeRowsPerVersion(PartitionState partition) {
        PartitionState base = partitions.getBasePartition(partition);
        return base.getRowCount() / Math.max(1, base.getVersionSum());
    }

    private Duration computeTimeout(PartitionState partition, List<TabletVersionRanges> versions) {
        long rowCount = computeRowsPerVersion(partition)
                * versions.stream()
                        .mapToLong(TabletVersionRanges::countVersions)
                        .sum();
        long factor = 1L << Math.min(timeoutCounts.count(partition.getId()), Short.SIZE);
        return Comparators.min(
                MIN_TIMEOUT.plus(TIMEOUT_PER_ROW.multipliedBy(rowCount)).multipliedBy(factor), MAX_TIMEOUT);
    }

    private void delayPartition(PartitionState partition, CinderException failure) {
        if (failure.getCode() == ErrorCode.TIMEOUT) {
            timeoutCounts.add(partition.getId());
        }
        boolean isPermanent = !failure.getCode().isRetryable();
        LOG.atLevel(isPermanent ? Level.WARN : Level.DEBUG)
                .log(
                        "Cannot repair partitionId={} of materialized view '{}': {}",
                        partition.getId(),
                        partition.getTable().getDescriptor().getName(),
                        failure.getCode());
        if (delayedPartitionIds.add(partition.getId())) {
            environment
                    .scheduler()
                    .schedule(
                            isPermanent ? PERMANENT_FAILURE_DELAY : RETRY_DELAY,
                            () -> delayedPartitionIds.remove(partition.getId()));
        }
    }

    private List<NodeId> getReplicaNodeIds(TabletVersionRanges versions) {
        return tablets.findTablet(versions.tabletId())
                .orElseThrow()
                .getPlacement()
                .getCurrentNodeIds();
    }

    /// A retry thus avoids a node on which the repair fails.
    private List<NodeId> shuffleNodes(Collection<NodeId> nodeIds) {
        List<NodeId> shuffled = new ArrayList<>(nodeIds);
        Collections.shuffle(shuffled, environment.random());
        return shuffled;
    }
}
