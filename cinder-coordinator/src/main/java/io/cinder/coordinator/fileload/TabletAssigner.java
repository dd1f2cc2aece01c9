package io.cinder.coordinator.fileload;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeSpace;
import io.cinder.coordinator.placement.TabletPlacement;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.fileload.AssignTablets;
import io.cinder.protocol.fileload.AssignTablets.PartitionRows;
import io.cinder.protocol.membership.DiskReserve;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.metadata.Stripes;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.CreatePartitions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/// Chooses the tablets for the rows of one [RunJob], and adds the partitions and stripes that they need. It lives for
/// one leader term, and is confined to the event loop.
///
/// A run goes to a tablet with few runs, and if possible with a replica on the task's node. Staged segments fill one
/// tablet at a time, until they give a segment of the size of a run. The *weight* of a tablet counts both in runs.
final class TabletAssigner {
    /// Stops a load whose partition column holds wrong values; ten years of days fit.
    static final int MAX_NEW_PARTITION_COUNT = 4_000;

    private static final int MAX_CREATED_TABLETS_PER_COMMAND = 1_024;
    private static final double RUN_BYTES = 32 << 20;

    /// However small its staged segments are, one thread merges only so many for a tablet, while other tablets are
    /// free.
    private static final double MIN_STAGED_WEIGHT = 1.0 / 1_024;

    /// Above this mean weight, a partition gets more tablets until it has one per node, so that all disks share its
    /// rows.
    private static final int SPREAD_WEIGHT = 12;

    /// Above this one, it always does. That is half of the large segments that compaction leaves alone.
    private static final int MAX_WEIGHT = 128;

    /// How far the weight of a tablet on the task's node may exceed the mean.
    private static final int LOCAL_WEIGHT_MARGIN = 4;

    private static final double UNUSABLE_PENALTY_RATIO = 0.2;

    private static final class PartitionLoad {
        /// The job uses the tablets from this index on.
        int firstTabletIndex;

        double weight;

        @Nullable
        TabletState stagingTablet;

        double stagingTabletWeight;
        boolean isAddingStripes;

        PartitionLoad(int firstTabletIndex) {
            this.firstTabletIndex = firstTabletIndex;
        }
    }

    private final SchedulerContext context;
    private final FileLoadJobs jobs;
    private final RunJob job;
    private final Map<PartitionState, PartitionLoad> partitions = new HashMap<>();
    private final Map<TabletState, Double> weights = new HashMap<>();

    /// The command that creates partitions. Concurrent tasks need the same ones, so they wait for it.
    private CompletableFuture<?> creation = CompletableFuture.allOf();

    private int newPartitionCount;

    TabletAssigner(SchedulerContext context, FileLoadJobs jobs, RunJob job) {
        this.context = context;
        this.jobs = jobs;
        this.job = job;
        job.getTotalsByTablet()
                .forEach((tabletId, totals) -> job.findWritableTablet(tabletId)
                        .ifPresent(tablet -> addWeight(tablet, totals.runCount() + totals.stagedBytes() / RUN_BYTES)));
        newPartitionCount = (int) partitions.keySet().stream()
                .filter(partition -> !partition.hasCommits())
                .count();
    }

    CompletableFuture<AssignTablets.Response> assignTablets(AssignTablets request) {
        if (!jobs.isRunning(job.getId())) {
            throw FileLoadJobs.createEndedError(job.getId());
        }
        TableDescriptor table = job.readTable(request.splitIndex());
        LongFunction<Optional<PartitionState>> findPartition = createPartitionLookup(table);
        List<Long> missingKeys = request.partitions().stream()
                .map(PartitionRows::partitionKey)
                .filter(key -> findPartition.apply(key).isEmpty())
                .toList();
        if (!missingKeys.isEmpty()) {
            if (!creation.isDone()) {
                // The refusal of another task's partitions does not concern this one.
                return creation.handle((_, _) -> request).thenCompose(this::assignTablets);
            }
            creation = createPartitions(table, missingKeys);
            return creation.thenCompose(_ -> assignTablets(request));
        }
        Map<Long, TabletState> previousTablets = job.findPreviousTablets(request.splitIndex());
        List<AssignTablets.Destination> destinations = new ArrayList<>();
        for (PartitionRows rows : request.partitions()) {
            TabletState tablet = Optional.ofNullable(rows.tabletId())
                    .flatMap(job::findWritableTablet)
                    .or(() -> Optional.ofNullable(previousTablets.get(rows.partitionKey())))
                    .orElseGet(() -> chooseTablet(
                            findPartition.apply(rows.partitionKey()).orElseThrow(), rows, request.nodeId()));
            addWeight(tablet, computeWeight(rows));
            addMissingStripes(tablet.getPartition());
            destinations.add(new AssignTablets.Destination(
                    tablet.getId(),
                    rows.isRun() ? listLiveReplicas(tablet) : List.of(),
                    tablet.getPlacement().getMajorityCount()));
        }
        return CompletableFuture.completedFuture(new AssignTablets.Response(destinations));
    }

    private LongFunction<Optional<PartitionState>> createPartitionLookup(TableDescriptor table) {
        if (job.getSpec().overwrite() == null) {
            return context.catalog().getTable(table.id())::findPartition;
        }
        Map<Long, PartitionState> staged = Maps.uniqueIndex(
                Iterables.filter(
                        jobs.getStagedPartitions(job),
                        partition -> partition.getTable().getId().equals(table.id())),
                PartitionState::getKey);
        return key -> Optional.ofNullable(staged.get(key));
    }

    /// A refusal does not end the job, because the rows may stem from a wrong guess of a record boundary. The task
    /// reports it as an error of its input.
    private CompletableFuture<?> createPartitions(TableDescriptor table, List<Long> missingKeys) {
        if (job.getSpec().overwrite() != null) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT, "The files have rows outside the partitions to overwrite");
        }
        FileLoadCommands.checkLimit(
                "new partitions", (long) newPartitionCount + missingKeys.size(), MAX_NEW_PARTITION_COUNT);
        int count =
                Math.clamp(MAX_CREATED_TABLETS_PER_COMMAND / table.getSchema().bucketCount(), 1, missingKeys.size());
        return context.batcher()
                .submitCommand(new CreatePartitions(
                        job.getId(), missingKeys.subList(0, count), /* dropsIfUnused= */ true, table.id()))
                .thenRun(() -> newPartitionCount += count);
    }

    private TabletState chooseTablet(PartitionState partition, PartitionRows rows, NodeId nodeId) {
        if (!job.getSchema(partition).hasSharedTablets()) {
            return partition.getTablets().getFirst();
        }
        PartitionLoad load = getLoad(partition);
        if (rows.isRun()) {
            return findBestTablet(partition, nodeId);
        }
        TabletState tablet = load.stagingTablet;
        if (tablet == null || load.stagingTabletWeight >= 1 || countUnusableReplicas(tablet) > 0) {
            TabletState next = findBestTablet(partition, nodeId);
            if (tablet == null
                    || load.stagingTabletWeight >= 1
                    || countUnusableReplicas(next) < countUnusableReplicas(tablet)) {
                tablet = next;
                load.stagingTablet = next;
                load.stagingTabletWeight = 0;
            }
        }
        load.stagingTabletWeight += computeWeight(rows);
        return tablet;
    }

    /// A tablet with an unusable replica has no margin for another failure, so it counts as fuller than it is. That
    /// penalty is a fraction of the mean, because the few tablets without one would otherwise get the runs of all
    /// nodes.
    private TabletState findBestTablet(PartitionState partition, NodeId nodeId) {
        List<TabletState> candidates = listCandidates(partition);
        double meanWeight = getLoad(partition).weight / candidates.size();
        double maxLocalWeight = meanWeight + LOCAL_WEIGHT_MARGIN;
        double penaltyWeight = UNUSABLE_PENALTY_RATIO * meanWeight + LOCAL_WEIGHT_MARGIN;
        TabletState best = candidates.getFirst();
        double bestCost = Double.MAX_VALUE;
        // Among equals, consecutive jobs start at different tablets.
        int offset = Math.floorMod(Long.hashCode(job.getId().value() * 0x9E37_79B9_7F4A_7C15L), candidates.size());
        for (int index = 0; index < candidates.size(); index++) {
            TabletState tablet = candidates.get((offset + index) % candidates.size());
            int unusableCount = countUnusableReplicas(tablet);
            double weight = weights.getOrDefault(tablet, 0.0) + unusableCount * penaltyWeight;
            boolean isLocal = weight <= maxLocalWeight
                    && tablet.getPlacement().current().stream()
                            .anyMatch(holder -> holder.nodeId().equals(nodeId));
            boolean hasMajority = tablet.getPlacement().current().size() - unusableCount
                    >= tablet.getPlacement().getMajorityCount();
            double cost = (hasMajority ? 0 : Integer.MAX_VALUE) + (isLocal ? weight - maxLocalWeight - 1 : weight);
            if (cost < bestCost) {
                best = tablet;
                bestCost = cost;
            }
        }
        return best;
    }

    /// Doubles the job's tablets, because a new tablet takes all runs until it is as full as the others.
    private void addMissingStripes(PartitionState partition) {
        PartitionLoad load = getLoad(partition);
        int tabletCount = listCandidates(partition).size();
        int nodeCount = context.nodes().getNodes().size();
        int addedTabletCount = load.weight > (double) MAX_WEIGHT * tabletCount
                ? tabletCount
                : load.weight > (double) SPREAD_WEIGHT * tabletCount
                        ? Math.min(tabletCount, nodeCount - tabletCount)
                        : 0;
        int stripeCount = Math.min(
                        Math.min(
                                addedTabletCount,
                                Math.max(MAX_CREATED_TABLETS_PER_COMMAND, partition.getBucketCount())),
                        Stripes.MAX_TABLET_COUNT - partition.getTablets().size())
                / partition.getBucketCount();
        if (stripeCount > 0 && job.getSchema(partition).hasSharedTablets() && !load.isAddingStripes) {
            load.isAddingStripes = true;
            // After a refusal, the job continues with the tablets that it has.
            Futures.addCallback(
                    context.batcher()
                            .submitCommand(new FileLoadCommands.AddFileLoadStripes(
                                    job.getId(),
                                    partition.getTablets().getLast().getId(),
                                    stripeCount)),
                    context.scheduler(),
                    _ -> load.isAddingStripes = false,
                    failure -> load.isAddingStripes = !failure.getCode().isRetryable());
        }
    }

    private List<TabletState> listCandidates(PartitionState partition) {
        return partition
                .getTablets()
                .subList(
                        getLoad(partition).firstTabletIndex,
                        partition.getTablets().size());
    }

    private List<NodeDescriptor> listLiveReplicas(TabletState tablet) {
        return tablet.getPlacement().getCurrentNodeIds().stream()
                .map(context.nodes()::getNode)
                .filter(NodeRecord::isAlive)
                .map(NodeRecord::descriptor)
                .toList();
    }

    private int countUnusableReplicas(TabletState tablet) {
        int count = 0;
        for (TabletPlacement.Holder holder : tablet.getPlacement().current()) {
            NodeRecord node = context.nodes().getNode(holder.nodeId());
            count += node.isActive()
                            && hasSpace(node.space())
                            && context.dispatcher().isHealthy(node)
                    ? 0
                    : 1;
        }
        return count;
    }

    /// The limit of placement is far higher on a large disk, and all nodes of a balanced cluster reach it together.
    private static boolean hasSpace(NodeSpace space) {
        return space.usableBytes() >= 2 * DiskReserve.computeBytes(space.capacityBytes());
    }

    private void addWeight(TabletState tablet, double weight) {
        weights.merge(tablet, weight, Double::sum);
        PartitionLoad load = getLoad(tablet.getPartition());
        load.weight += weight;
        load.firstTabletIndex = Math.min(
                load.firstTabletIndex,
                tablet.getIndex() - tablet.getIndex() % tablet.getPartition().getBucketCount());
    }

    private PartitionLoad getLoad(PartitionState partition) {
        return partitions.computeIfAbsent(
                partition,
                _ -> new PartitionLoad(
                        partition.getWriteStripe(job.getId().value()).getFirst().getIndex()));
    }

    private static double computeWeight(PartitionRows rows) {
        return rows.isRun() ? 1 : Math.max(MIN_STAGED_WEIGHT, rows.sizeBytes() / RUN_BYTES);
    }
}
