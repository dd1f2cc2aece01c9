package io.cinder.storage.key;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.correction.ReadKeyHistory;
import io.cinder.storage.compaction.CompactionConfig;
import io.cinder.storage.compaction.IdleDetector;
import io.cinder.storage.key.SegmentHandle.KeyRowset;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.segment.VersionSet;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Runs the merges that [KeyCompactionPolicy] selects, and drops expired history. It belongs to the event loop.
final class KeyCompactor {
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final Environment environment;
    private final RowsetReplacer replacer;
    private final CompactionConfig config;
    private final KeyCompactionPolicy policy;

    /// A merge of this size takes a few seconds.
    private final long largeMergeBytes;

    /// From this many running merges on, only short ones start.
    private final int maxLongCount;

    /// The tablets that receive loads or may need a merge. Others cost nothing here.
    private final Map<KeyTablet, Candidate> candidates = new LinkedHashMap<>();

    private final LinkedHashSet<Candidate> queue = new LinkedHashSet<>();
    private int runningCount;
    private int runningLargeCount;

    private static final class Candidate {
        final KeyTablet tablet;
        final IdleDetector loads;

        /// The rowsets of which `checkedHistory` lets nothing expire.
        final Set<Rowset> checkedRowsets = new HashSet<>();

        ReadKeyHistory.@Nullable Response checkedHistory;

        /// Those of the running merges. A rowset gets a new identity when its segments move to another file.
        VersionSet mergingVersions = VersionSet.EMPTY;

        int mergingRowsetCount;
        long publishedVersion;
        long retryNanos;

        Candidate(KeyTablet tablet, CompactionConfig config, long nowNanos) {
            this.tablet = tablet;
            loads = new IdleDetector(config.idleDelay(), nowNanos);
            retryNanos = nowNanos;
        }
    }

    KeyCompactor(Environment environment, RowsetReplacer replacer, CompactionConfig config) {
        this.environment = environment;
        this.replacer = replacer;
        this.config = config;
        policy = new KeyCompactionPolicy(config);
        maxLongCount = environment.workers().getParallelism(WorkClass.BACKGROUND);
        largeMergeBytes = 4 * config.largeSegmentBytes();
    }

    int getLoadSegmentCount() {
        return policy.getLoadSegmentCount();
    }

    int getRunningCount() {
        return runningCount;
    }

    /// Returns the tablets that are being resolved or merged, or will be if no further load arrives.
    List<KeyTablet> listUnsettledTablets() {
        return candidates.values().stream()
                .filter(candidate -> !isSettled(candidate))
                .map(candidate -> candidate.tablet)
                .toList();
    }

    void recordChange(KeyTablet tablet) {
        long nowNanos = environment.scheduler().getNanoTime();
        Candidate candidate = candidates.computeIfAbsent(tablet, _ -> new Candidate(tablet, config, nowNanos));
        if (candidate.publishedVersion != tablet.getReplica().getPublishedVersion()) {
            candidate.publishedVersion = tablet.getReplica().getPublishedVersion();
            candidate.loads.recordWrite(nowNanos);
        }
    }

    /// Starts the merges of `tablet` that are due.
    void startMerges(KeyTablet tablet) {
        recordChange(tablet);
        queue.add(candidates.get(tablet));
        dispatchMerges();
    }

    /// Starts the merges that have become due with time, and returns the tablets that may need further ones.
    List<KeyTablet> startDueMerges() {
        long nowNanos = environment.scheduler().getNanoTime();
        candidates
                .values()
                .removeIf(candidate -> candidate.tablet.getReplica().isRemoved()
                        || (candidate.loads.isExpired(nowNanos) && isSettled(candidate)));
        queue.addAll(candidates.values());
        dispatchMerges();
        return List.copyOf(candidates.keySet());
    }

    private boolean isSettled(Candidate candidate) {
        KeyTablet tablet = candidate.tablet;
        return tablet.getReplica().getSegmentCount() == 0
                || (candidate.mergingRowsetCount == 0
                        && tablet.findHistory() != null
                        && !tablet.hasOutdatedBucket()
                        && !tablet.needsPass()
                        && findExpiredRowset(candidate) == null
                        && selectInputs(candidate, /* isIdle= */ true, Long.MAX_VALUE)
                                .isEmpty());
    }

    private void dispatchMerges() {
        long nowNanos = environment.scheduler().getNanoTime();
        while (runningCount < 2 * maxLongCount && !queue.isEmpty()) {
            Candidate candidate = queue.removeFirst();
            Replica replica = candidate.tablet.getReplica();
            if (nowNanos - candidate.retryNanos < 0 || replica.isRemoved()) {
                continue;
            }
            long limitBytes = Math.min(replica.selectDisk().getMonitor().getUsableBytes(), getMaxMergeBytes());
            RowsetSummary expired = findExpiredRowset(candidate);
            List<RowsetSummary> inputs =
                    expired != null ? List.of() : selectInputs(candidate, candidate.loads.isIdle(nowNanos), limitBytes);
            if (expired != null) {
                startExpiry(candidate, expired.entry());
                queue.add(candidate);
            } else if (!inputs.isEmpty()) {
                startMerge(candidate, inputs);
                queue.add(candidate);
            }
        }
    }

    /// Each size of merge leaves workers free for the smaller ones, whose inputs accumulate faster.
    private long getMaxMergeBytes() {
        if (runningCount >= maxLongCount) {
            return config.largeSegmentBytes();
        }
        return runningLargeCount < Math.max(1, maxLongCount - 1) ? Long.MAX_VALUE : largeMergeBytes;
    }

    private boolean isAvailable(Candidate candidate, Rowset rowset) {
        return !candidate.mergingVersions.intersects(rowset.getVersions())
                && candidate.tablet.getReplica().containsRowset(rowset);
    }

    /// Returns the last resolution, unless the replica has since lost one of its versions.
    private static KeyTablet.@Nullable Resolution findUsableResolution(KeyTablet tablet) {
        KeyTablet.Resolution resolution = tablet.findResolution();
        return resolution != null && resolution.version() <= tablet.getReplica().getContiguousVersion()
                ? resolution
                : null;
    }

    private @Nullable RowsetSummary findExpiredRowset(Candidate candidate) {
        KeyTablet.Resolution resolution = findUsableResolution(candidate.tablet);
        ReadKeyHistory.Response history = candidate.tablet.findHistory();
        if (resolution == null || history == null) {
            return null;
        }
        if (!history.equals(candidate.checkedHistory)) {
            candidate.checkedHistory = history;
            candidate.checkedRowsets.clear();
        }
        long startVersion = candidate.tablet.getStartVersion(history);
        return startVersion > candidate.tablet.getReplica().getContiguousVersion()
                ? null
                : resolution.summaries().stream()
                        .filter(summary -> summary.minHistoryVersion() <= startVersion
                                && isAvailable(candidate, summary.getRowset())
                                && !candidate.checkedRowsets.contains(summary.getRowset()))
                        .findFirst()
                        .orElse(null);
    }

    private List<RowsetSummary> selectInputs(Candidate candidate, boolean isIdle, long limitBytes) {
        KeyTablet tablet = candidate.tablet;
        KeyTablet.Resolution resolution = findUsableResolution(tablet);
        int backlog = config.countKeyBacklog(tablet.getReplica());
        boolean isUrgent = backlog - candidate.mergingRowsetCount >= config.activeSegmentCount();
        List<RowsetSummary> summaries = resolution == null ? List.of() : resolution.summaries();
        // Loads and repairs must not wait for a long pass, as after a revert, or for one that a gap prevents.
        if (isUrgent) {
            Map<Rowset, RowsetSummary> known = Maps.uniqueIndex(summaries, RowsetSummary::getRowset);
            summaries = tablet.getSegments().listByVersion().stream()
                    .map(entry -> requireNonNullElseGet(known.get(entry.rowset()), () -> RowsetSummary.estimate(entry)))
                    .toList();
        }
        return policy.selectInputs(new KeyCompactionPolicy.Situation(
                summaries,
                summary -> !summary.getRowset().isUnmergeable() && isAvailable(candidate, summary.getRowset()),
                isIdle,
                isUrgent,
                limitBytes,
                tablet.getKnownStartVersion()));
    }

    private void startMerge(Candidate candidate, List<RowsetSummary> summaries) {
        KeyTablet tablet = candidate.tablet;
        List<KeyRowset> inputs = List.copyOf(Lists.transform(summaries, RowsetSummary::entry));
        boolean isLarge =
                summaries.stream().mapToLong(RowsetSummary::activeBytes).sum() >= largeMergeBytes;
        KeyTablet.Resolution resolution = findUsableResolution(tablet);
        if (resolution == null || !new HashSet<>(resolution.summaries()).containsAll(summaries)) {
            startRewrite(candidate, inputs, isLarge, (_, output) -> {
                KeyRewrites.mergeUnresolved(inputs, output);
                return true;
            });
            return;
        }
        TabletSegments segments = tablet.getSegments();
        startRewrite(candidate, inputs, isLarge, (tabletLease, output) -> {
            long version = resolution.version();
            KeyView view = tablet.createView(
                    segments.openSegments(version), version, resolution.reverts(), resolution.bucket());
            var rows = KeyRewrites.SplitRows.read(inputs, view);
            if (!view.getCompleter().hasIncompleteRows()) {
                tabletLease.close();
            }
            rows.write(output, largeMergeBytes);
            return true;
        });
    }

    private void startExpiry(Candidate candidate, KeyRowset input) {
        KeyTablet tablet = candidate.tablet;
        TabletSegments segments = tablet.getSegments();
        ReadKeyHistory.Response history = requireNonNull(tablet.findHistory());
        candidate.checkedRowsets.add(input.rowset());
        startRewrite(
                candidate,
                List.of(input),
                /* isLarge= */ false,
                (_, output) -> KeyRewrites.expireHistory(input, tablet.openHistory(segments, history), output));
    }

    private void startRewrite(
            Candidate candidate, List<KeyRowset> inputs, boolean isLarge, RowsetReplacer.Rewrite rewrite) {
        List<Rowset> rowsets = List.copyOf(Lists.transform(inputs, KeyRowset::rowset));
        VersionSet versions = VersionSet.unionOf(Lists.transform(rowsets, Rowset::getVersions));
        candidate.mergingVersions = candidate.mergingVersions.union(versions);
        candidate.mergingRowsetCount += rowsets.size();
        runningCount++;
        runningLargeCount += isLarge ? 1 : 0;
        Runnable finish = () -> {
            candidate.mergingVersions = candidate.mergingVersions.subtract(versions);
            candidate.mergingRowsetCount -= rowsets.size();
            runningCount--;
            runningLargeCount -= isLarge ? 1 : 0;
            queue.add(candidate);
            dispatchMerges();
        };
        Futures.addCallback(
                replacer.replaceRowsets(
                        candidate.tablet,
                        rowsets,
                        isLarge ? WorkClass.BACKGROUND : WorkClass.KEY_INDEX,
                        rewrite,
                        () -> {}),
                environment.scheduler(),
                _ -> finish.run(),
                _ -> {
                    candidate.retryNanos = environment.scheduler().getNanoTime() + RETRY_DELAY.toNanos();
                    finish.run();
                });
    }
}
