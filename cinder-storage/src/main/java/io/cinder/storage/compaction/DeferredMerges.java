package io.cinder.storage.compaction;

import com.google.common.collect.Iterables;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.replica.ClaimMerge;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.replica.SegmentCounts;
import io.cinder.storage.replica.SizeClass;
import io.cinder.storage.segment.VersionSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Decides when the deferred rowsets of one replica are merged. It belongs to the event loop.
///
/// A finished partition is rewritten by bucket, so an earlier merge of its large loads is wasted unless queries gain
/// from it. A *pass* merges all deferred rowsets that the replica has at its start, which is the earliest of:
///
/// - Scans have spent as much on the number of segments as the pass costs. So the two together cost at most twice as
///   much as the best choice for those scans.
/// - The replica has had such rowsets for [CompactionConfig#getDeferral].
/// - They have so many segments that their footers would take too much of a scan's memory.
/// - An operator asks for it.
final class DeferredMerges {
    /// A scan spends as much CPU time on one further segment as a merge spends on this many bytes.
    private static final long SEGMENT_SCAN_COST_BYTES = 4 << 10;

    /// A scan holds the footers of a whole tablet. With a large heap and 14 columns, this allows 20,000 segments.
    private static final long MAX_FOOTER_BYTES = 16 << 20;

    private static final int FOOTER_BASE_BYTES = 420;
    private static final int FOOTER_BYTES_PER_COLUMN = 28;

    private final Replica replica;
    private final CompactionConfig config;

    /// The running pass merges the rowsets that start at or before this version.
    private long passVersion;

    /// The running pass starts no merge before this time.
    private long resumeNanos;
    private int maxSegmentCount = Integer.MAX_VALUE / 2;
    private long startNanos;
    private long startScanCount;

    DeferredMerges(Replica replica, CompactionConfig config, long nowNanos) {
        this.replica = replica;
        this.config = config;
        resumeNanos = nowNanos;
        restartDeferral(nowNanos);
    }

    /// Returns false if an idle replica may keep its deferred segments, because they are few.
    static boolean needsPass(Replica replica, CompactionConfig config) {
        SegmentCounts counts = replica.getSegmentCounts();
        int deferredCount = counts.getCount(SizeClass.DEFERRED);
        return deferredCount > 0
                && (deferredCount + CompactionPolicy.countUnmerged(counts) > config.idleSegmentCount()
                        || Iterables.any(replica.getRowsets(), Rowset::isPack));
    }

    boolean isPassRunning() {
        return passVersion > 0;
    }

    /// Returns the segments beyond twice the count that starts a pass. Loads must wait for their merge.
    int countExcessSegments() {
        return Math.max(0, replica.getSegmentCounts().getCount(SizeClass.DEFERRED) - 2 * maxSegmentCount);
    }

    /// Returns whether the segments are half way from the count that starts a pass to the one at which loads wait.
    boolean isOverdue() {
        return replica.getSegmentCounts().getCount(SizeClass.DEFERRED) > maxSegmentCount + maxSegmentCount / 2;
    }

    /// Starts or ends a pass.
    ///
    /// @param schema null for a replica that is removed
    /// @param isIdle whether the loads have paused; otherwise, scans start only a pass with a wide merge
    /// @param delayRatio above 1 for the replicas that should rather fetch the results of a peer
    void updatePass(@Nullable TableSchema schema, boolean isIdle, double delayRatio, long nowNanos) {
        if (isPassRunning() && !Iterables.any(replica.getRowsets(), this::belongsToPass)) {
            passVersion = 0;
            restartDeferral(nowNanos);
        }
        if (schema == null || !needsPass(replica, config)) {
            restartDeferral(nowNanos);
            return;
        }
        SegmentCounts counts = replica.getSegmentCounts();
        int segmentCount = counts.getCount(SizeClass.DEFERRED);
        long footerBytes = FOOTER_BASE_BYTES
                + (long) FOOTER_BYTES_PER_COLUMN * schema.columns().size();
        maxSegmentCount = (int) Math.max(
                config.activeSegmentCount(), Math.min(MAX_FOOTER_BYTES, config.memoryBytes() / 4) / footerBytes);
        long scanCostBytes = (replica.getDeferredScanCount() - startScanCount) * SEGMENT_SCAN_COST_BYTES;
        boolean isDue = (scanCostBytes >= delayRatio * counts.getSizeBytes(SizeClass.DEFERRED)
                        && (isIdle || segmentCount > config.activeSegmentCount()))
                || nowNanos - startNanos
                        >= delayRatio * config.getDeferral(schema).toNanos()
                || segmentCount >= delayRatio * maxSegmentCount;
        if (isDue && !isPassRunning()) {
            startPass(nowNanos);
        }
    }

    void startPass(long nowNanos) {
        if (needsPass(replica, config)) {
            passVersion = replica.getPublishedVersion();
            resumeNanos = nowNanos - resumeNanos > 0 ? nowNanos : resumeNanos;
        }
    }

    /// Leaves the pass to a peer that is running it. Packs end at other versions on each replica, so two that shared
    /// a pass would merge some rows twice.
    void recordPeerClaim(ClaimMerge claim, long nowNanos) {
        VersionSet versions = VersionSet.fromArray(claim.versionRanges());
        long endNanos = nowNanos + PeerClaims.computeTimeout(claim.sizeBytes()).toNanos();
        if (endNanos - resumeNanos > 0
                && Iterables.any(
                        replica.getRowsets(),
                        rowset -> rowset.isDeferred() && rowset.getVersions().intersects(versions))) {
            resumeNanos = endNanos;
        }
    }

    /// Returns the inputs of the next merge of the running pass, oldest first, or nothing.
    ///
    /// @param unavailable the inputs of running merges
    /// @param maxStartNanos a later pass selects nothing yet, so that a peer's claims arrive first
    List<Rowset> selectInputs(List<Rowset> rowsets, Set<Rowset> unavailable, long maxStartNanos) {
        List<Rowset> inputs = new ArrayList<>();
        // A peer with a larger heap may still pace its pass when loads already wait for this replica.
        if (isPassRunning() && (resumeNanos - maxStartNanos <= 0 || countExcessSegments() > 0)) {
            List<Rowset> available = rowsets.stream()
                    .filter(rowset -> belongsToPass(rowset) && !unavailable.contains(rowset))
                    .sorted(Comparator.comparingLong(
                            rowset -> rowset.getVersions().getMinVersion()))
                    .toList();
            int segmentCount = 0;
            long sizeBytes = 0;
            for (Rowset rowset : available) {
                segmentCount += rowset.getDeferredSegmentCount();
                sizeBytes += rowset.getSizeBytes();
                if (!inputs.isEmpty() && (segmentCount > config.maxFanIn() || sizeBytes > config.maxMergeBytes())) {
                    break;
                }
                inputs.add(rowset);
            }
        }
        return inputs;
    }

    private boolean belongsToPass(Rowset rowset) {
        return config.classifyRowset(rowset) == SizeClass.DEFERRED
                && rowset.getVersions().getMinVersion() <= passVersion;
    }

    private void restartDeferral(long nowNanos) {
        startNanos = nowNanos;
        startScanCount = replica.getDeferredScanCount();
    }
}
