package io.cinder.storage.compaction;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.schema.TableSchema;
import io.cinder.storage.file.SegmentFileWriter;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.replica.LocalStorage;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.segment.SegmentMerger;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.VersionSet;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/// Runs the merges that [CompactionPolicy] selects, several at once on a hot replica. It belongs to the event loop.
///
/// A tablet's preferred replica merges first. The others wait a little longer, and normally get its result meanwhile.
public final class Compactor {
    /// The active segment count of the other replicas: 88 by default, just below the count at which loaders pace.
    private static final double FALLBACK_SEGMENT_COUNT_RATIO = 1.375;

    /// Preferred replicas add up to an eighth to the active segment count, in this many steps. Otherwise all tablets of
    /// a table would merge at the same moment, and delay the pushes of that moment.
    private static final int STAGGER_STEP_COUNT = 8;

    /// A merge of this size takes about 100 ms. Larger ones leave a worker free for the small merges of hot replicas.
    private static final long LARGE_MERGE_BYTES = 16 << 20;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final LocalStorage storage;
    private final CompactionConfig config;
    private final CompactionPolicy policy;
    private final MergerPool mergers;
    private final BiConsumer<Replica, Rowset> onPreferredMerge;
    private final int maxRunningCount;
    /// The replicas above the idle segment count. Others cost nothing here.
    private final Map<Replica, Candidate> candidates = new LinkedHashMap<>();
    private final LinkedHashSet<Candidate> queue = new LinkedHashSet<>();
    private final Set<Rowset> mergingRowsets = new HashSet<>();
    private boolean enabled;
    private boolean dispatchScheduled;
    private int runningCount;
    private int runningLargeCount;
    private long compactedRowCount;

    /// @param onPreferredMerge receives each installed result of a preferred replica
    public Compactor(
            LocalStorage storage,
            CompactionConfig config,
            MergerPool mergers,
            BiConsumer<Replica, Rowset> onPreferredMerge) {
        this.onPreferredMerge = onPreferredMerge;
        this.storage = storage;
        this.config = config;
        this.policy = new CompactionPolicy(config);
        this.mergers = mergers;
        this.maxRunningCount = storage.environment().workers().getParallelism(WorkClass.BACKGROUND);
        storage.replicas().addListener(this::handleReplicaChange);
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
        long nowNanos = storage.getScheduler().getNanoTime();
        Candidate candidate = candidates.computeIfAbsent(replica, _ -> new Candidate(replica, policy, nowNanos));
        if (candidate.publishedVersion != replica.getPublishedVersion()) {
            candidate.publishedVersion = replica.getPublishedVersion();
            candidate.lastLoadNanos = nowNanos;
        }
        if (replica.getSegmentCount() > getActiveSegmentCount(replica) && queue.add(candidate) && !dispatchScheduled) {
            // The rest of a batch of publish events is applied first, which widens the merge.
            dispatchScheduled = true;
            storage.getScheduler().execute(() -> {
                dispatchScheduled = false;
                dispatchMerges();
            });
        }
    }

    private void dispatchMerges() {
        while (enabled && runningCount < maxRunningCount && !queue.isEmpty()) {
            Candidate candidate = queue.removeFirst();
            List<Rowset> inputs = selectInputs(candidate);
            long inputBytes = inputs.stream().mapToLong(Rowset::getSizeBytes).sum();
            boolean large = inputBytes >= LARGE_MERGE_BYTES;
            if (!inputs.isEmpty()
                    && inputBytes < storage.diskMonitor().getUsableBytes()
                    && (!large || runningLargeCount < Math.max(1, maxRunningCount - 1))) {
                startMerge(new Merge(
                        candidate,
                        candidate.policy,
                        inputs,
                        large,
                        storage.directory().createWriter()));
                queue.add(candidate);
            }
        }
    }

    private List<Rowset> selectInputs(Candidate candidate) {
        long nowNanos = storage.getScheduler().getNanoTime();
        boolean hasWideRows = !candidate.policy.equals(policy);
        if (nowNanos - candidate.retryNanos < 0 || (hasWideRows && candidate.runningCount > 0)) {
            return List.of();
        }
        boolean preferred = candidate.replica.isPreferredForMerges();
        long idleDelayNanos = config.idleDelay().toNanos() * (preferred ? 1 : 2);

        boolean idle = candidate.runningCount == 0 && nowNanos - candidate.lastLoadNanos >= idleDelayNanos;
        return candidate.policy.selectInputs(
                candidate.replica.getRowsets(),
                mergingRowsets,
                idle ? config.idleSegmentCount() : getActiveSegmentCount(candidate.replica));
    }

    private int getActiveSegmentCount(Replica replica) {
        double ratio = replica.isPreferredForMerges()
                ? 1 + 0.125 * Math.floorMod(replica.getTabletId().value(), STAGGER_STEP_COUNT) / STAGGER_STEP_COUNT
                : FALLBACK_SEGMENT_COUNT_RATIO;
        return (int) (config.activeSegmentCount() * ratio);
    }

    private void startMerge(Merge merge) {
        Replica replica = merge.candidate().replica;
        TableSchema schema = storage.replicas().getSchema(replica);
        mergingRowsets.addAll(merge.inputs());
        addRunningMerge(merge, 1);
        Futures.addCallback(
                storage.readRowsets(WorkClass.BACKGROUND, merge.inputs(), () -> mergeRowsets(schema, merge)),
                storage.getScheduler(),
                result -> {
                    compactedRowCount += result.rowCount();
                    storage.replicas().installRowset(replica, result.rowset());
                    if (replica.isPreferredForMerges()) {
                        onPreferredMerge.accept(replica, result.rowset());
                    }
                    finishMerge(merge);
                },
                failure -> {
                    handleFailure(merge, failure);
                    finishMerge(merge);
                });
    }

    private void handleFailure(Merge merge, CinderException failure) {
        Candidate candidate = merge.candidate();
        if (failure.getCode() == ErrorCode.LIMIT_EXCEEDED && merge.policy().canReduceFanIn()) {
            candidate.policy = merge.policy().halveFanIn();
            return;
        }
        candidate.retryNanos = storage.getScheduler().getNanoTime() + RETRY_DELAY.toNanos();
        if (enabled) {
            storage.handleReadFailure("compact", candidate.replica, merge.inputs(), failure);
        }
    }

    private MergeResult mergeRowsets(TableSchema schema, Merge merge) throws IOException {
        VersionSet versions = VersionSet.EMPTY;
        List<SegmentSelection> segments = new ArrayList<>();
        for (Rowset input : merge.inputs()) {
            versions = versions.union(input.getVersions());
            segments.addAll(input.openSegments());
        }
        List<StoredSegment> outputs = new ArrayList<>();
        long rowCount = 0;
        for (List<SegmentSelection> inputs : merge.policy().partitionInputs(segments)) {
            rowCount += mergers.mergeSegments(schema, inputs, merge.writer(), SegmentMerger.MAX_BUFFER_BYTES);
            outputs.add(merge.writer().finishSegment());
        }
        return new MergeResult(new Rowset(versions, null, outputs), rowCount);
    }

    private void finishMerge(Merge merge) {
        merge.writer().close();
        merge.inputs().forEach(mergingRowsets::remove);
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
        /// Its fan-in is lower than the default if the rows are too wide for `SegmentMerger.MAX_BUFFER_BYTES`.
        CompactionPolicy policy;
        long publishedVersion;
        long lastLoadNanos;
        long retryNanos;
        int runningCount;

        Candidate(Replica replica, CompactionPolicy policy, long nowNanos) {
            this.replica = replica;
            this.policy = policy;
            this.retryNanos = nowNanos;
        }
    }

    private record Merge(
            Candidate candidate,
            CompactionPolicy policy,
            List<Rowset> inputs,
            boolean large,
            SegmentFileWriter writer) {}

    private record MergeResult(Rowset rowset, long rowCount) {}
}
