package io.cinder.coordinator.rewrite;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.cinder.coordinator.catalog.BucketSetState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeSpace;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.metadata.RewrittenRange;
import java.util.ArrayList;
import java.util.List;
import java.util.ListIterator;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Rewrites the versions that one partition had at the job's start. Confined to the event loop.
///
/// Its tasks form a chain, in which each has the versions of the set that follow those of the one before. They merge
/// in parallel, and commit in that order. A job that cannot continue just ends, and a later one does the rest.
final class RewriteJob {
    private static final Logger LOG = LoggerFactory.getLogger(RewriteJob.class);

    /// A bucket gets at least this share of the target size of a tablet, by default 39 MB.
    private static final int MIN_BUCKET_SIZE_DIVISOR = 256;

    /// A task holds four bytes for each version of its range.
    private static final long MAX_RANGE_VERSION_COUNT = 1 << 22;

    /// A scan holds a bit for each version that a segment spans.
    private static final long MAX_SET_VERSION = 1 << 28;

    /// A set is replaced once the remaining rows alone justify this many times its buckets.
    private static final int MAX_BUCKET_SHORTFALL = 4;

    /// Beyond this multiple of the mean, the sets of a bucket would fill its nodes.
    private static final int MAX_COLOCATED_SKEW = 2;

    /// Each request has the definition of the table and the placement of the set.
    private static final int MAX_STARTS_PER_PASS = 64;

    /// A load tablet, of which the versions from `firstVersion` through `lastVersion` remain to be planned.
    private record Source(TabletState tablet, long firstVersion, long lastVersion, long sizeBytes) {}

    private final RewritePlanner.Context context;
    private final PartitionState partition;
    private final long startIndex;
    private final List<Source> sources = new ArrayList<>();
    private final List<RewriteTask> chain = new ArrayList<>();

    RewriteJob(RewritePlanner.Context context, PartitionState partition, long logTimeMillis) {
        this.context = context;
        this.partition = partition;
        this.startIndex = context.commands().store().getLogIndex();
        addDueSources(logTimeMillis);
        // A single tablet would only be copied to a single bucket.
        if (partition.getBucketSets().isEmpty() && sources.size() < 2 && computeBucketCount() == 1) {
            sources.clear();
        }
    }

    PartitionState getPartition() {
        return partition;
    }

    /// Returns the number of tablets and ranges that a step visits.
    int countTablets() {
        return partition.getTablets().size()
                + partition.getBucketSets().stream()
                        .mapToInt(
                                set -> set.getTablets().size() + set.getRanges().size())
                        .sum();
    }

    /// Renews the leases of the tasks, and lets the first one commit. It returns false once the job has ended.
    boolean pollTasks() {
        if (!context.commands().canRewrite(partition, startIndex)) {
            sources.clear();
            removeTasksFrom(0);
        }
        while (!chain.isEmpty() && chain.getFirst().isCommitted()) {
            chain.removeFirst().release();
        }
        for (int index = 0; index < chain.size(); index++) {
            RewriteTask task = chain.get(index);
            // The task of an earlier leader may have taken its versions.
            if (task.hasFailedPermanently() || task.isSuperseded()) {
                abandonTask(index);
            } else {
                task.poll(index == 0, this::pollTasks);
            }
        }
        return !chain.isEmpty() || !sources.isEmpty();
    }

    /// Gives tasks to idle nodes, and returns a command if it first needs a bucket set.
    Optional<Command<?>> startTasks() {
        chain.forEach(task -> task.tryStart(this::pollTasks));
        sources.removeIf(source -> !RewriteTask.hasLiveReplica(context, source.tablet())
                || source.firstVersion() <= source.tablet().getRewrittenVersion());
        if (sources.isEmpty()) {
            return Optional.empty();
        }
        int bucketCount = computeBucketCount();
        BucketSetState set = Iterables.getLast(partition.getBucketSets(), null);
        if (set != null
                && !isFull(set)
                && bucketCount < MAX_BUCKET_SHORTFALL * set.getTablets().size()) {
            extendChain(set);
            return Optional.empty();
        }
        return chain.isEmpty() ? planBucketSet(set, bucketCount) : Optional.empty();
    }

    /// Each rewrite of a tablet costs a segment per bucket. So few late rows wait twice as long after each, which keeps
    /// the number of ranges logarithmic in the partition's age.
    private void addDueSources(long logTimeMillis) {
        int[] rangeCounts = new int[partition.getTablets().size()];
        long[] lastMillis = new long[rangeCounts.length];
        int bucketCount = 1;
        for (BucketSetState set : partition.getBucketSets()) {
            bucketCount = set.getTablets().size();
            for (BucketSetState.CommittedRange committed : set.getRanges()) {
                rangeCounts[committed.range().sourceIndex()]++;
                lastMillis[committed.range().sourceIndex()] = committed.logTimeMillis();
            }
        }
        for (TabletState tablet : partition.getTablets()) {
            if (tablet.getVersion() > tablet.getRewrittenVersion()
                    && tablet.getDiscardedVersion() == tablet.getRewrittenVersion()) {
                long sizeBytes = context.usage().getUsage(tablet).sizeBytes();
                int rangeCount = rangeCounts[tablet.getIndex()];
                long waitMillis = context.term().config().rewriteDelay().toMillis() << Math.min(rangeCount, Short.SIZE);
                if (rangeCount == 0
                        || logTimeMillis - lastMillis[tablet.getIndex()] >= waitMillis
                        || sizeBytes / bucketCount >= getMinBucketBytes() / MIN_BUCKET_SIZE_DIVISOR) {
                    sources.add(new Source(tablet, tablet.getRewrittenVersion() + 1, tablet.getVersion(), sizeBytes));
                }
            }
        }
    }

    /// More buckets than nodes would make a lookup no cheaper, but the segments smaller.
    private int computeBucketCount() {
        long remainingBytes = sources.stream().mapToLong(Source::sizeBytes).sum();
        return Math.clamp(
                remainingBytes / getMinBucketBytes(),
                1,
                context.nodes().getNodes().size());
    }

    private long getMinBucketBytes() {
        return Math.max(1, context.term().config().targetTabletBytes() / MIN_BUCKET_SIZE_DIVISOR);
    }

    private boolean isFull(BucketSetState set) {
        return getMaxTabletBytes(set) >= context.term().config().targetTabletBytes()
                || set.getVersion() >= MAX_SET_VERSION;
    }

    private Optional<Command<?>> planBucketSet(@Nullable BucketSetState last, int neededBucketCount) {
        boolean keepsBucketCount = last != null
                && neededBucketCount < MAX_BUCKET_SHORTFALL * last.getTablets().size();
        int bucketCount = keepsBucketCount ? requireNonNull(last).getTablets().size() : neededBucketCount;
        if (!context.commands().canAddBucketSet(partition, bucketCount)) {
            sources.clear();
            return Optional.empty();
        }
        LOG.info("Adding a set of bucketCount={} to partitionId={}", bucketCount, partition.getId());
        return Optional.of(new RewriteCommands.AddBucketSet(
                partition.getTablets().getFirst().getId(),
                partition.getBucketSets().size(),
                bucketCount,
                keepsBucketCount && estimateLargestShare() * bucketCount <= MAX_COLOCATED_SKEW));
    }

    /// Adds tasks while the largest bucket stays near the target size, and the disks have room.
    private void extendChain(BucketSetState set) {
        double share = estimateLargestShare();
        long roomBytes = findRoomBytes(set);
        long plannedBytes = chain.stream().mapToLong(RewriteTask::getSizeBytes).sum();
        long freeTabletBytes = context.term().config().targetTabletBytes() - getMaxTabletBytes(set);
        // Written tasks need no node, so the chain goes on while its first task is repeated.
        int maxLength = Math.min(2 * context.nodes().getNodes().size(), chain.size() + MAX_STARTS_PER_PASS);
        Set<TabletState> chainedTablets =
                chain.stream().map(RewriteTask::getSource).collect(Collectors.toSet());
        for (ListIterator<Source> iterator = sources.listIterator(); iterator.hasNext() && chain.size() < maxLength; ) {
            Source source = iterator.next();
            long baseVersion = chain.isEmpty()
                    ? set.getVersion()
                    : chain.getLast().getRange().getEndVersion();
            if (share * (double) (plannedBytes + source.sizeBytes()) > (double) roomBytes) {
                if (chain.isEmpty()) {
                    LOG.debug("The rewrite of partitionId={} waits for disk space or nodes", partition.getId());
                    sources.clear();
                }
                return;
            }
            if (share * (double) plannedBytes >= (double) freeTabletBytes || baseVersion >= MAX_SET_VERSION) {
                return;
            }
            if (chainedTablets.contains(source.tablet()) || !RewriteTask.hasIdleReplica(context, source.tablet())) {
                continue;
            }
            long lastVersion = Math.min(source.lastVersion(), source.firstVersion() + MAX_RANGE_VERSION_COUNT - 1);
            var range = new RewrittenRange(source.tablet().getIndex(), source.firstVersion(), lastVersion, baseVersion);
            var task = new RewriteTask(context, set, range, startIndex, source.sizeBytes());
            task.tryStart(this::pollTasks);
            chain.add(task);
            plannedBytes += source.sizeBytes();
            if (lastVersion == source.lastVersion()) {
                iterator.remove();
            } else {
                iterator.set(new Source(source.tablet(), lastVersion + 1, source.lastVersion(), source.sizeBytes()));
            }
        }
    }

    /// Returns the share of the rows that the largest bucket gets, which is 1 until a set has shown it.
    private double estimateLargestShare() {
        for (BucketSetState set : partition.getBucketSets().reversed()) {
            long sizeBytes = context.usage().sumUsage(set.getTablets()).sizeBytes();
            if (sizeBytes > 0) {
                return (double) getMaxTabletBytes(set) / (double) sizeBytes;
            }
        }
        return 1;
    }

    private long getMaxTabletBytes(BucketSetState set) {
        return set.getTablets().stream()
                .mapToLong(tablet -> context.usage().getUsage(tablet).sizeBytes())
                .max()
                .orElse(0);
    }

    /// Returns how much each tablet of `set` can grow before a disk starts to expire history, or -1 if one of them has
    /// no live majority.
    private long findRoomBytes(BucketSetState set) {
        Multiset<NodeRecord> replicaCounts = HashMultiset.create();
        for (TabletState tablet : set.getTablets()) {
            List<NodeRecord> liveNodes = tablet.getPlacement().getCurrentNodeIds().stream()
                    .map(context.nodes()::getNode)
                    .filter(NodeRecord::isAlive)
                    .toList();
            if (liveNodes.size() < tablet.getPlacement().getMajorityCount()) {
                return -1;
            }
            replicaCounts.addAll(liveNodes);
        }
        return replicaCounts.entrySet().stream()
                .filter(entry -> entry.getElement().space().isKnown())
                .mapToLong(entry -> {
                    NodeSpace space = entry.getElement().space();
                    return (space.usableBytes() - space.getMinUsableBytesForHistory()) / entry.getCount();
                })
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /// The later tasks have the wrong versions without it, and so start again.
    private void abandonTask(int index) {
        TabletState abandoned = chain.get(index).getSource();
        sources.removeIf(source -> source.tablet().equals(abandoned));
        for (RewriteTask task : chain.subList(index + 1, chain.size())) {
            sources.removeIf(source -> source.tablet().equals(task.getSource()));
            RewrittenRange range = task.getRange();
            sources.add(new Source(task.getSource(), range.firstVersion(), range.lastVersion(), task.getSizeBytes()));
        }
        removeTasksFrom(index);
    }

    private void removeTasksFrom(int index) {
        List<RewriteTask> removed = chain.subList(index, chain.size());
        removed.forEach(RewriteTask::release);
        removed.clear();
    }
}
