package io.cinder.storage.compaction;

import com.google.common.collect.Collections2;
import com.google.common.collect.Maps;
import io.cinder.core.error.CinderException;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.schema.MergeRule;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.replica.ClaimMerge;
import io.cinder.storage.file.SegmentFileWriter;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.replica.RowsetVerifier;
import io.cinder.storage.replica.SegmentCounts;
import io.cinder.storage.replica.SizeClass;
import io.cinder.storage.store.SegmentStore;
import io.cinder.storage.store.StorageDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Runs the merges that [CompactionPolicy] selects, several at once on a hot replica. It belongs to the event loop.
///
/// The replicas of a tablet become due one after the other. The first to start a merge claims its versions, and the
/// others fetch the result.
///
/// A large merge for which no load waits is *paced*: it shares the processors that requests leave with file loads.
/// Paced
/// merges have their own slots, so they delay no other merge.
public final class Compactor {
    /// Each merge rank adds this share to the active segment count. By default that gives 64, 76 and 88.
    private static final double RANK_SEGMENT_COUNT_RATIO = 0.1875;

    private static final int MAX_RANK = 2;

    /// The first replica adds up to this share, which varies by tablet. Otherwise all tablets of a table would merge at
    /// the same moment, and delay the pushes of that moment.
    private static final double STAGGER_RATIO = 0.125;

    private static final int STAGGER_STEP_COUNT = 8;

    /// With less, fewer merges run at once, because narrow ones would rewrite long strings many times.
    private static final long MIN_MERGE_MEMORY_BYTES = 20 << 20;

    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final Environment environment;
    private final SegmentStore segmentStore;
    private final ReplicaStore replicas;
    private final RowsetVerifier verifier;
    private final CompactionConfig config;
    private final CompactionPolicy policy;
    private final RowsetMerger merger;
    private final MergeListener listener;
    private final PeerClaims peerClaims;

    /// The limit of one disk.
    private final int maxRunningCount;

    /// Exceeds the limit of one disk if there are several, so that a slow one cannot stop the merges of the others.
    private final int maxTotalCount;

    private final int maxTotalLargeCount;

    /// The replicas that receive loads or need a merge. Others cost nothing here.
    private final Map<Replica, Candidate> candidates = new LinkedHashMap<>();

    /// By disk index.
    private final List<DiskQueue> queues;

    private boolean enabled;
    private boolean dispatchScheduled;
    private int runningCount;
    private int runningLargeCount;
    private int runningPacedCount;
    private long compactedRowCount;

    public Compactor(
            Environment environment,
            SegmentStore segmentStore,
            ReplicaStore replicas,
            RowsetVerifier verifier,
            CompactionConfig config,
            MergerPool mergers,
            MergeListener listener) {
        this.listener = listener;
        this.peerClaims = new PeerClaims(environment.scheduler(), this::handleReplicaChange);
        this.environment = environment;
        this.segmentStore = segmentStore;
        this.replicas = replicas;
        this.verifier = verifier;
        this.config = config;
        this.policy = new CompactionPolicy(config);
        this.maxRunningCount = Math.clamp(
                config.memoryBytes() / MIN_MERGE_MEMORY_BYTES,
                1,
                environment.workers().getParallelism(WorkClass.BACKGROUND));
        boolean hasSeveralDisks = segmentStore.hasSeveralDisks();
        this.maxTotalCount = maxRunningCount + (hasSeveralDisks ? Math.min(2, maxRunningCount) : 0);
        this.maxTotalLargeCount = getMaxLargeCount() + (hasSeveralDisks ? 1 : 0);
        MemoryPool memoryPool = environment.memory().getPool(MemoryShare.COMPACTION);
        this.merger = new RowsetMerger(config, mergers, memoryPool, memoryPool.getGuaranteedBytes() / maxTotalCount);
        this.queues = segmentStore.getDisks().stream().map(_ -> new DiskQueue()).toList();
        replicas.addListener(this::handleReplicaChange);
    }

    /// Allows or prevents new merges. They need the schemas, which a node has only after reading its assignments.
    public void setEnabled(boolean enabled) {
        this.enabled = enabled;
        // Recovery has changed every replica.
        candidates.values().removeIf(this::needsNoMerge);
    }

    public int getRunningCount() {
        return runningCount + runningPacedCount;
    }

    /// Returns the replicas that are being merged, or will be if no further load arrives.
    public Set<Replica> getUnsettledReplicas() {
        return Collections.unmodifiableSet(Maps.filterValues(candidates, candidate -> !isFullyCompacted(candidate))
                .keySet());
    }

    public long getCompactedRowCount() {
        return compactedRowCount;
    }

    /// Returns the segment count by which loads are throttled. It leaves out what stays long even when compaction keeps
    /// up: large segments, the inputs of large merges that are running here or on a peer, a restored rowset, and
    /// rowsets whose merge would not fit on the disk.
    public int getCompactionBacklog(Replica replica) {
        if (replicas.isKeyTablet(replica)) {
            return config.countKeyBacklog(replica);
        }
        int segmentCount = CompactionPolicy.countUnmerged(replica.getSegmentCounts());
        Candidate candidate = candidates.get(replica);
        if (candidate == null) {
            return segmentCount;
        }
        int excessCount = candidate.deferred.countExcessSegments();
        // The last rank starts its merge at this count, so a lower one is no backlog.
        if (segmentCount <= config.activeSegmentCount() * (1 + RANK_SEGMENT_COUNT_RATIO * MAX_RANK)) {
            return segmentCount + excessCount;
        }
        Set<Rowset> merging = findMergingRowsets(candidate);
        boolean hasLargeMerge = Rowset.sumSizeBytes(merging) >= config.largeSegmentBytes();
        List<Rowset> backlog =
                listRowsetsBelow(replica, replica.selectDisk().getMonitor().getUsableBytes());
        backlog.removeIf(rowset -> mayBeRestored(rowset) || (hasLargeMerge && merging.contains(rowset)));
        return CompactionPolicy.countUnmerged(policy.countSegments(backlog)) + excessCount;
    }

    /// A replica has at most one such rowset, so loads cannot accumulate them.
    private static boolean mayBeRestored(Rowset rowset) {
        return rowset.getSegmentCount() > 1
                && rowset.getLoadTransactionId() == null
                && rowset.getVersions().getMinVersion() == 1;
    }

    private static List<Rowset> listRowsetsBelow(Replica replica, long limitBytes) {
        List<Rowset> rowsets = new ArrayList<>(replica.getRowsets());
        rowsets.removeIf(rowset -> rowset.getSizeBytes() >= limitBytes);
        return rowsets;
    }

    public int getMaxCompactionBacklog() {
        return candidates.keySet().stream()
                .mapToInt(this::getCompactionBacklog)
                .max()
                .orElse(0);
    }

    public boolean isOverLimit(Replica replica) {
        return getCompactionBacklog(replica) >= config.maxSegmentCount();
    }

    /// Leaves the claimed versions to the peer for as long as its merge should take.
    public void addPeerClaim(ClaimMerge claim) {
        Replica replica = replicas.findReplica(claim.tabletId());
        if (replica != null) {
            peerClaims.addClaim(replica, claim);
            Candidate candidate = candidates.get(replica);
            // Of replicas that have started at the same time, the first rank continues.
            if (candidate != null && (candidate.runningCount == 0 || getRank(replica) > 0)) {
                candidate.deferred.recordPeerClaim(
                        claim, environment.scheduler().getNanoTime());
            }
        }
    }

    /// Starts the merges that have become due with time: those of idle replicas, and retries.
    public void startDueMerges() {
        long nowNanos = environment.scheduler().getNanoTime();
        candidates.values().removeIf(candidate -> candidate.loads.isExpired(nowNanos) && needsNoMerge(candidate));
        for (Candidate candidate : candidates.values()) {
            candidate.deferred.updatePass(
                    replicas.findSchema(candidate.replica),
                    candidate.loads.isIdle(nowNanos),
                    1 + RANK_SEGMENT_COUNT_RATIO * getRank(candidate.replica),
                    nowNanos);
        }
        Collections2.filter(candidates.values(), candidate -> !isFullyCompacted(candidate))
                .forEach(this::queueCandidate);
        dispatchMerges();
    }

    /// Leaves out the replicas that may keep their few deferred segments.
    public long countDeferredSegments() {
        return candidates.keySet().stream()
                .filter(replica -> DeferredMerges.needsPass(replica, config))
                .mapToLong(replica -> replica.getSegmentCounts().getCount(SizeClass.DEFERRED))
                .sum();
    }

    /// Merges the deferred rowsets of all replicas without further delay.
    public void startDeferredMerges() {
        long nowNanos = environment.scheduler().getNanoTime();
        candidates.values().forEach(candidate -> candidate.deferred.startPass(nowNanos));
    }

    private boolean needsNoMerge(Candidate candidate) {
        return isFullyCompacted(candidate) && !DeferredMerges.needsPass(candidate.replica, config);
    }

    /// Ignores the deferred rowsets until their pass has started.
    private boolean isFullyCompacted(Candidate candidate) {
        Replica replica = candidate.replica;
        if (replicas.isKeyTablet(replica)) {
            return true;
        }
        return candidate.runningCount == 0
                && !candidate.deferred.isPassRunning()
                && policy.isFullyCompacted(replica.getSegmentCounts())
                && (!combinesRows(replica)
                        || CombinationPolicy.listCombinations(
                                        replica.getRowsets(), replica.getContiguousVersion(), /* isIdle= */ true)
                                .isEmpty());
    }

    private boolean combinesRows(Replica replica) {
        TableSchema schema = replicas.findSchema(replica);
        return schema != null && schema.getMergeRule().kind() == MergeRule.Kind.AGGREGATE;
    }

    private void handleReplicaChange(Replica replica) {
        if (replica.getSegmentCount() == 0 || replicas.isKeyTablet(replica)) {
            return;
        }
        long nowNanos = environment.scheduler().getNanoTime();
        Candidate candidate = candidates.computeIfAbsent(replica, _ -> new Candidate(replica, config, nowNanos));
        if (candidate.publishedVersion != replica.getPublishedVersion()) {
            candidate.publishedVersion = replica.getPublishedVersion();
            candidate.loads.recordWrite(nowNanos);
            candidate.horizon.recordVersion(candidate.publishedVersion, nowNanos);
        }
        if (exceedsActiveLimits(replica) && queueCandidate(candidate) && !dispatchScheduled) {
            // The rest of a batch of publish events is applied first, which widens the merge.
            dispatchScheduled = true;
            environment.scheduler().execute(() -> {
                dispatchScheduled = false;
                dispatchMerges();
            });
        }
    }

    private boolean exceedsActiveLimits(Replica replica) {
        SegmentCounts counts = replica.getSegmentCounts();
        return CompactionPolicy.countUnmerged(counts) > staggerLimit(config.activeSegmentCount(), replica)
                || counts.getCount(SizeClass.LARGE) > staggerLimit(config.largeSegmentCount(), replica);
    }

    /// Returns false if it was queued already.
    private boolean queueCandidate(Candidate candidate) {
        return queues.get(candidate.replica.selectDisk().getIndex()).candidates.add(candidate);
    }

    /// Returns the least busy disk that has a candidate and may start a merge.
    private @Nullable DiskQueue selectQueue() {
        DiskQueue selected = null;
        for (DiskQueue queue : queues) {
            if (!queue.candidates.isEmpty()
                    && queue.runningCount < (selected == null ? maxRunningCount : selected.runningCount)) {
                selected = queue;
            }
        }
        return enabled && runningCount < maxTotalCount ? selected : null;
    }

    /// Large merges leave a worker free for those of tiny loads, which reach the segment limit sooner.
    private int getMaxLargeCount() {
        return Math.max(1, maxRunningCount - 1);
    }

    private void dispatchMerges() {
        for (DiskQueue queue = selectQueue(); queue != null; queue = selectQueue()) {
            Candidate candidate = queue.candidates.removeFirst();
            StorageDisk disk = candidate.replica.selectDisk();
            boolean allowsLarge =
                    queue.runningLargeCount < getMaxLargeCount() && runningLargeCount < maxTotalLargeCount;
            boolean allowsPaced =
                    queue.runningPacedCount < getMaxLargeCount() && runningPacedCount < maxTotalLargeCount;
            long limitBytes = Math.min(
                    disk.getMonitor().getUsableBytes(), allowsLarge ? Long.MAX_VALUE : config.largeSegmentBytes());
            Optional<MergeSelection> selected = selectMerge(candidate, limitBytes)
                    .filter(selection -> allowsPaced || classifyMerge(candidate, selection) != MergeKind.PACED);
            if (selected.isPresent()) {
                MergeSelection selection = selected.get();
                startMerge(new Merge(
                        queue, candidate, selection, classifyMerge(candidate, selection), disk.createWriter()));
                queueCandidate(candidate);
            }
        }
    }

    /// Pacing keeps the segment counts bounded: an idle replica does not grow, and an overdue pass is not paced. A heap
    /// that holds only one merge has no memory for a paced one beside it.
    private MergeKind classifyMerge(Candidate candidate, MergeSelection selection) {
        if (selection.getSizeBytes() < config.largeSegmentBytes()) {
            return MergeKind.SMALL;
        }
        boolean mayWait = config.classifyRowset(selection.inputs().getFirst()) == SizeClass.DEFERRED
                ? !candidate.deferred.isOverdue()
                : candidate.loads.isIdle(environment.scheduler().getNanoTime());
        return mayWait && maxRunningCount > 1 ? MergeKind.PACED : MergeKind.LARGE;
    }

    /// Returns the next merge of less than `limitBytes`, if one is due.
    private Optional<MergeSelection> selectMerge(Candidate candidate, long limitBytes) {
        long nowNanos = environment.scheduler().getNanoTime();
        Replica replica = candidate.replica;
        // Each rank waits longer, so that it can fetch the result of the one before it.
        long rankDelayNanos = config.idleDelay().toNanos() * getRank(replica) / 2;
        boolean isIdle = candidate.loads.isIdle(nowNanos - rankDelayNanos);
        if (nowNanos - candidate.retryNanos < 0
                || replicas.isKeyTablet(replica)
                || !(isIdle
                        || candidate.deferred.isPassRunning()
                        || exceedsActiveLimits(replica)
                        || combinesRows(replica))) {
            return Optional.empty();
        }
        Set<Rowset> merging = findMergingRowsets(candidate);
        List<MergeSelection> selections = new ArrayList<>();
        if (combinesRows(replica)) {
            long lastVersion = Math.min(
                    candidate.horizon.advanceVersion(nowNanos - rankDelayNanos), replica.getContiguousVersion());
            selections.addAll(CombinationPolicy.listCombinations(replica.getRowsets(), lastVersion, isIdle));
        }
        // A rowset of the limit's size would keep the smaller ones from being merged.
        List<Rowset> rowsets = listRowsetsBelow(replica, limitBytes);
        selections.add(MergeSelection.ofWholeRowsets(
                isIdle && merging.isEmpty()
                        ? policy.selectIdleInputs(rowsets)
                        : policy.selectActiveInputs(
                                rowsets,
                                merging,
                                staggerLimit(config.activeSegmentCount(), replica),
                                staggerLimit(config.largeSegmentCount(), replica))));
        // A copy can outlast its claim on a busy disk. No load waits for a pass, so the pass waits for the copy.
        if (candidate.deferred.isPassRunning() && !listener.isFetchingMerge(replica)) {
            selections.add(MergeSelection.ofWholeRowsets(
                    candidate.deferred.selectInputs(rowsets, merging, nowNanos - rankDelayNanos)));
        }
        return selections.stream()
                .filter(selection -> !selection.inputs().isEmpty()
                        && selection.getSizeBytes() < limitBytes
                        && Collections.disjoint(merging, selection.inputs()))
                .findFirst();
    }

    private Set<Rowset> findMergingRowsets(Candidate candidate) {
        Set<Rowset> merging = new HashSet<>(candidate.mergingRowsets);
        merging.addAll(peerClaims.findClaimedRowsets(candidate.replica));
        return merging;
    }

    private static int getRank(Replica replica) {
        return Math.min(replica.getMergeRank(), MAX_RANK);
    }

    private static int staggerLimit(int segmentCount, Replica replica) {
        double ratio = getRank(replica) == 0
                ? STAGGER_RATIO * Math.floorMod(replica.getTabletId().value(), STAGGER_STEP_COUNT) / STAGGER_STEP_COUNT
                : RANK_SEGMENT_COUNT_RATIO * getRank(replica);
        return (int) (segmentCount * (1 + ratio));
    }

    private void startMerge(Merge merge) {
        Replica replica = merge.candidate().replica;
        TableSchema schema = replicas.getSchema(replica);
        listener.onMergeStarted(
                replica, merge.selection().versions(), merge.selection().getSizeBytes());
        merge.candidate().mergingRowsets.addAll(merge.inputs());
        addRunningMerge(merge, 1);
        boolean isPaced = merge.kind() == MergeKind.PACED;
        Runnable afterWrite =
                isPaced ? new PacedMerge(environment, replica, merge.selection(), listener)::finishStep : () -> {};
        Futures.addCallback(
                segmentStore.readEntries(
                        isPaced ? WorkClass.BULK : WorkClass.BACKGROUND,
                        merge.inputs(),
                        () -> merger.mergeRowsets(schema, merge.selection(), merge.writer(), afterWrite)),
                environment.scheduler(),
                result -> {
                    compactedRowCount += result.rowCount();
                    replicas.installRowset(replica, result.rowset());
                    listener.onMergeInstalled(replica, result.rowset(), result.segmentBytes());
                    finishMerge(merge);
                },
                failure -> {
                    handleFailure(merge, failure);
                    finishMerge(merge);
                });
    }

    private void handleFailure(Merge merge, CinderException failure) {
        Candidate candidate = merge.candidate();

        candidate.retryNanos = environment.scheduler().getNanoTime() + RETRY_DELAY.toNanos();
        if (enabled && !candidate.replica.isRemoved()) {
            verifier.handleReadFailure("compact", candidate.replica, merge.inputs(), failure);
        }
    }

    private void finishMerge(Merge merge) {
        merge.writer().close();
        merge.inputs().forEach(merge.candidate().mergingRowsets::remove);
        addRunningMerge(merge, -1);
        queueCandidate(merge.candidate());
        dispatchMerges();
    }

    private void addRunningMerge(Merge merge, int delta) {
        merge.candidate().runningCount += delta;
        if (merge.kind() == MergeKind.PACED) {
            runningPacedCount += delta;
            merge.queue().runningPacedCount += delta;
            return;
        }
        int largeDelta = merge.kind() == MergeKind.LARGE ? delta : 0;
        runningCount += delta;
        runningLargeCount += largeDelta;
        merge.queue().runningCount += delta;
        merge.queue().runningLargeCount += largeDelta;
    }

    private enum MergeKind {
        SMALL,
        LARGE,
        PACED
    }

    private static final class DiskQueue {
        final LinkedHashSet<Candidate> candidates = new LinkedHashSet<>();
        int runningCount;
        int runningLargeCount;
        int runningPacedCount;
    }

    private static final class Candidate {
        final Replica replica;
        final Set<Rowset> mergingRowsets = new HashSet<>();
        final IdleDetector loads;
        final VersionHorizon horizon;
        final DeferredMerges deferred;
        long publishedVersion;

        long retryNanos;
        int runningCount;

        Candidate(Replica replica, CompactionConfig config, long nowNanos) {
            this.horizon = new VersionHorizon(config.getCombinationDelay());
            this.loads = new IdleDetector(config.idleDelay(), nowNanos);
            this.deferred = new DeferredMerges(replica, config, nowNanos);
            this.replica = replica;
            this.retryNanos = nowNanos;
        }
    }

    private record Merge(
            DiskQueue queue, Candidate candidate, MergeSelection selection, MergeKind kind, SegmentFileWriter writer) {
        List<Rowset> inputs() {
            return selection.inputs();
        }
    }
}
