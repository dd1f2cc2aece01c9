package io.cinder.storage.compaction;

import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.replica.ClaimMerge;
import io.cinder.storage.file.SegmentFileWriter;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.replica.RowsetVerifier;
import io.cinder.storage.segment.MergePlanner;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.VersionSet;
import io.cinder.storage.store.SegmentStore;
import io.cinder.storage.store.StorageDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Runs the merges that [CompactionPolicy] selects, several at once on a hot replica. It belongs to the event loop.
///
/// The replicas of a tablet become due one after the other. The first to start a merge claims its versions, and the
/// others fetch the result.
public final class Compactor {
    /// Each merge rank adds this share to the active segment count. By default that gives 64, 76 and 88, which is just
    /// below the count at which loaders pace.
    private static final double RANK_SEGMENT_COUNT_RATIO = 0.1875;

    private static final int MAX_RANK = 2;

    /// The first replica adds up to this share, which varies by tablet. Otherwise all tablets of a table would merge at
    /// the same moment, and delay the pushes of that moment.
    private static final double STAGGER_RATIO = 0.125;

    private static final int STAGGER_STEP_COUNT = 8;

    /// A merge of this size takes about 100 ms. Larger ones leave a worker free for the small merges of hot replicas.
    private static final long LARGE_MERGE_BYTES = 16 << 20;
    /// With less, fewer merges run at once, because narrow ones would rewrite long strings many times.
    private static final long MIN_MERGE_MEMORY_BYTES = 20 << 20;

    /// Up to this size, a result is read once for all peers. A fetch reads it three times for each.
    private static final long MAX_ANNOUNCED_BYTES = 2 << 20;

    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final Environment environment;
    private final SegmentStore segmentStore;
    private final ReplicaStore replicas;
    private final RowsetVerifier verifier;
    private final CompactionConfig config;
    private final CompactionPolicy policy;
    private final MergerPool mergers;
    private final MemoryPool memoryPool;
    private final MergeListener listener;
    private final PeerClaims peerClaims;
    private final int maxRunningCount;
    /// The replicas above the idle segment count. Others cost nothing here.
    private final Map<Replica, Candidate> candidates = new LinkedHashMap<>();
    private final LinkedHashSet<Candidate> queue = new LinkedHashSet<>();

    private boolean enabled;
    private boolean dispatchScheduled;
    private int runningCount;
    private int runningLargeCount;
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
        this.mergers = mergers;
        this.memoryPool = environment.memory().getPool(MemoryShare.COMPACTION);
        this.maxRunningCount = Math.clamp(
                config.memoryBytes() / MIN_MERGE_MEMORY_BYTES,
                1,
                environment.workers().getParallelism(WorkClass.BACKGROUND));
        replicas.addListener(this::handleReplicaChange);
    }

    /// Allows or prevents new merges. They need the schemas, which a node has only after reading its assignments.
    public void setEnabled(boolean enabled) {
        this.enabled = enabled;
    }

    public int getRunningCount() {
        return runningCount;
    }

    /// Returns the replicas that are being merged, or will be if no further load arrives.
    public Set<Replica> getUnsettledReplicas() {
        return Collections.unmodifiableSet(candidates.keySet());
    }

    public long getCompactedRowCount() {
        return compactedRowCount;
    }

    /// Returns the segment count by which loaders pace themselves. Beyond the count that starts a merge, it excludes
    /// segments of the final size.
    public int getCompactionDebt(Replica replica) {
        return replica.getSegmentCount() <= config.activeSegmentCount()
                        || replica.getSizeBytes() < policy.getFinalSegmentBytes()
                ? replica.getSegmentCount()
                : policy.countMergeableSegments(replica.getRowsets());
    }

    public boolean isOverLimit(Replica replica) {
        return getCompactionDebt(replica) >= config.maxSegmentCount();
    }

    /// Leaves the claimed versions to the peer for as long as its merge should take.
    public void addPeerClaim(ClaimMerge claim) {
        Replica replica = replicas.findReplica(claim.tabletId());
        if (replica != null) {
            peerClaims.addClaim(replica, claim);
        }
    }

    /// Starts the merges that have become due with time: those of idle replicas, and retries.
    public void startDueMerges() {
        candidates
                .values()
                .removeIf(candidate -> candidate.runningCount == 0
                        && policy.countMergeableSegments(candidate.replica.getRowsets()) <= config.idleSegmentCount());
        queue.addAll(candidates.values());
        dispatchMerges();
    }

    private void handleReplicaChange(Replica replica) {
        if (replica.getSegmentCount() <= config.idleSegmentCount()) {
            return;
        }
        long nowNanos = environment.scheduler().getNanoTime();
        Candidate candidate = candidates.computeIfAbsent(replica, _ -> new Candidate(replica, nowNanos));
        if (candidate.publishedVersion != replica.getPublishedVersion()) {
            candidate.publishedVersion = replica.getPublishedVersion();
            candidate.lastLoadNanos = nowNanos;
        }
        if (replica.getSegmentCount() > getActiveSegmentCount(replica) && queue.add(candidate) && !dispatchScheduled) {
            // The rest of a batch of publish events is applied first, which widens the merge.
            dispatchScheduled = true;
            environment.scheduler().execute(() -> {
                dispatchScheduled = false;
                dispatchMerges();
            });
        }
    }

    private void dispatchMerges() {
        while (enabled && runningCount < maxRunningCount && !queue.isEmpty()) {
            Candidate candidate = queue.removeFirst();
            List<Rowset> inputs = selectInputs(candidate);
            long inputBytes = sumSizeBytes(inputs);
            StorageDisk disk = candidate.replica.selectDisk();
            boolean large = inputBytes >= LARGE_MERGE_BYTES;
            if (!inputs.isEmpty()
                    && inputBytes < disk.getMonitor().getUsableBytes()
                    && (!large || runningLargeCount < Math.max(1, maxRunningCount - 1))) {
                VersionSet versions = VersionSet.unionOf(Lists.transform(inputs, Rowset::getVersions));
                startMerge(new Merge(candidate, inputs, versions, large, disk.createWriter()));
                queue.add(candidate);
            }
        }
    }

    private static long sumSizeBytes(List<Rowset> rowsets) {
        long sizeBytes = 0;
        for (Rowset rowset : rowsets) {
            sizeBytes += rowset.getSizeBytes();
        }
        return sizeBytes;
    }

    private List<Rowset> selectInputs(Candidate candidate) {
        long nowNanos = environment.scheduler().getNanoTime();
        if (nowNanos - candidate.retryNanos < 0) {
            return List.of();
        }
        Replica replica = candidate.replica;
        long idleDelayNanos = config.idleDelay().toNanos() * (2 + getRank(replica)) / 2;
        Set<Rowset> unavailable = new HashSet<>(candidate.mergingRowsets);
        unavailable.addAll(peerClaims.findClaimedRowsets(replica));
        boolean idle = unavailable.isEmpty() && nowNanos - candidate.lastLoadNanos >= idleDelayNanos;
        return policy.selectInputs(
                replica.getRowsets(), unavailable, idle ? config.idleSegmentCount() : getActiveSegmentCount(replica));
    }

    private static int getRank(Replica replica) {
        return Math.min(replica.getMergeRank(), MAX_RANK);
    }

    private int getActiveSegmentCount(Replica replica) {
        double ratio = getRank(replica) == 0
                ? STAGGER_RATIO * Math.floorMod(replica.getTabletId().value(), STAGGER_STEP_COUNT) / STAGGER_STEP_COUNT
                : RANK_SEGMENT_COUNT_RATIO * getRank(replica);
        return (int) (config.activeSegmentCount() * (1 + ratio));
    }

    private void startMerge(Merge merge) {
        Replica replica = merge.candidate().replica;
        TableSchema schema = replicas.getSchema(replica);
        listener.onMergeStarted(replica, merge.versions(), sumSizeBytes(merge.inputs()));
        merge.candidate().mergingRowsets.addAll(merge.inputs());
        addRunningMerge(merge, 1);
        Futures.addCallback(
                segmentStore.readEntries(WorkClass.BACKGROUND, merge.inputs(), () -> mergeRowsets(schema, merge)),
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
        if (enabled) {
            verifier.handleReadFailure("compact", candidate.replica, merge.inputs(), failure);
        }
    }

    private MergeResult mergeRowsets(TableSchema schema, Merge merge) throws IOException {
        List<SegmentSelection> segments = new ArrayList<>();
        merge.inputs().forEach(input -> segments.addAll(input.openSegments()));
        List<StoredSegment> outputs = new ArrayList<>();
        long rowCount = 0;
        try (MemoryReservation memory = memoryPool.openReservation("a compaction")) {
            for (List<SegmentSelection> inputs :
                    policy.partitionInputs(segments, reserveInputBytes(memory, segments))) {
                rowCount += mergers.mergeSegments(schema, inputs, merge.writer());
                outputs.add(merge.writer().finishSegment());
            }
        }
        boolean isSmall = outputs.size() == 1 && outputs.getFirst().getSizeBytes() <= MAX_ANNOUNCED_BYTES;
        return new MergeResult(
                new Rowset(merge.versions(), null, outputs),
                rowCount,
                isSmall ? outputs.getFirst().readAllBytes() : null);
    }

    /// Returns the input bytes that one merge may hold. While memory is scarce, merges are narrower but still run.
    private long reserveInputBytes(MemoryReservation memory, List<SegmentSelection> segments) {
        long inputBytes = MergePlanner.sumRowGroupBytes(Lists.transform(segments, SegmentSelection::segment));
        long neededBytes = MergePlanner.INPUT_COPY_COUNT * Math.min(inputBytes, config.memoryBytes() / maxRunningCount);
        return memory.addAvailableBytes(memoryPool.getGuaranteedBytes() / maxRunningCount, neededBytes)
                / MergePlanner.INPUT_COPY_COUNT;
    }

    private void finishMerge(Merge merge) {
        merge.writer().close();
        merge.inputs().forEach(merge.candidate().mergingRowsets::remove);
        addRunningMerge(merge, -1);
        queue.add(merge.candidate());
        dispatchMerges();
    }

    private void addRunningMerge(Merge merge, int delta) {
        runningCount += delta;
        runningLargeCount += merge.large() ? delta : 0;
        merge.candidate().runningCount += delta;
    }

    private static final class Candidate {
        final Replica replica;
        final Set<Rowset> mergingRowsets = new HashSet<>();
        long publishedVersion;
        long lastLoadNanos;
        long retryNanos;
        int runningCount;

        Candidate(Replica replica, long nowNanos) {
            this.replica = replica;
            this.retryNanos = nowNanos;
        }
    }

    private record Merge(
            Candidate candidate, List<Rowset> inputs, VersionSet versions, boolean large, SegmentFileWriter writer) {}

    private record MergeResult(
            Rowset rowset, long rowCount, @Nullable ByteBuffer segmentBytes) {}
}
