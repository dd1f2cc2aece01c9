package io.cinder.query.routing;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.KeyBucket;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.RecentViewCommits;
import io.cinder.protocol.metadata.StoredVersions;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.metadata.TabletVersionRanges;
import io.cinder.protocol.metadata.ViewCoverage;
import io.cinder.protocol.metadata.ViewSnapshot;
import io.cinder.protocol.metadata.ViewSpread;
import io.cinder.query.plan.HashKeys;
import io.cinder.query.plan.PartitionKeys;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.ScanTarget;
import io.cinder.storage.segment.BucketFunction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/// Prunes partitions and buckets, and finds the tablets of rewritten rows.
public final class TabletSelector {

    private interface BucketMapping {
        int computeBucket(long hash, int bucketCount);
    }

    private final TableId tableId;
    private final long @Nullable [] hashes;
    private final @Nullable Integer replicaNumber;
    private final Map<Integer, BitSet> bucketsByCount = new HashMap<>();
    private final List<ScanTarget> targets = new ArrayList<>();

    /// @param hashes those of the keys that can match; null for any key
    private TabletSelector(TableId tableId, long @Nullable [] hashes, @Nullable Integer replicaNumber) {
        this.tableId = tableId;
        this.hashes = hashes;
        this.replicaNumber = replicaNumber;
    }

    /// Returns the tablets that may have rows for `scan`.
    ///
    /// @param replicaNumber if not null, the only replica that may answer
    public static List<ScanTarget> selectTablets(
            TableSnapshot table, PlanNode.TabletScan scan, @Nullable Integer replicaNumber) {
        return selectTablets(table, scan, replicaNumber, Map.of());
    }

    /// Like the other overload, but takes only `selectedVersions` from the load tablets that have an entry there.
    public static List<ScanTarget> selectTablets(
            TableSnapshot table,
            PlanNode.TabletScan scan,
            @Nullable Integer replicaNumber,
            Map<TabletId, TabletVersionRanges> selectedVersions) {
        TableDefinition definition = table.descriptor().definition();
        if (replicaNumber != null && (replicaNumber < 0 || replicaNumber >= definition.replicaCount())) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "replica=%d does not exist: table '%s' has replicaCount=%d"
                            .formatted(replicaNumber, definition.name(), definition.replicaCount()));
        }
        long[] hashes = HashKeys.computeHashes(scan, definition.schema().hashColumnIds())
                .orElse(null);
        var selector = new TabletSelector(table.descriptor().id(), hashes, replicaNumber);
        for (PartitionSnapshot partition : PartitionKeys.selectPartitions(table, scan)) {
            ViewSnapshot view = partition.viewSnapshot();
            if (view != null) {
                selector.addViewPartition(partition, view);
                continue;
            }
            if (definition.schema().isKeyTable()) {
                selector.addKeyPartition(partition);
                continue;
            }
            List<TabletDescriptor> tablets = partition.descriptor().tablets();
            selector.addPartition(partition.descriptor(), partition.hasSharedTablets(), index -> {
                long version = partition.tabletVersions()[index];
                TabletVersionRanges selected = version == 0 || selectedVersions.isEmpty()
                        ? null
                        : selectedVersions.get(tablets.get(index).id());
                return selected == null ? StoredVersions.listFirstVersions(version) : selected.bounds();
            });
        }
        return selector.targets;
    }

    /// Returns the tablets that store `versions` of the load tablets of `partition`.
    public static List<ScanTarget> locateVersions(
            TableId tableId, PartitionDescriptor partition, List<TabletVersionRanges> versions) {
        Map<TabletId, TabletVersionRanges> versionsById = Maps.uniqueIndex(versions, TabletVersionRanges::tabletId);
        var selector = new TabletSelector(tableId, null, null);
        selector.addPartition(
                partition,
                /* hasSharedTablets= */ true,
                index -> {
                    TabletVersionRanges selected =
                            versionsById.get(partition.tablets().get(index).id());
                    return selected == null ? StoredVersions.listFirstVersions(0) : selected.bounds();
                });
        return selector.targets;
    }

    private void addPartition(PartitionDescriptor partition, boolean hasSharedTablets, IntFunction<long[]> getBounds) {
        int bucketCount = partition.bucketCount();
        BitSet buckets =
                bucketsByCount.computeIfAbsent(bucketCount, count -> selectBuckets(count, BucketFunction::scaleHash));
        StoredVersions stored = StoredVersions.locateVersions(partition, getBounds);
        for (int index = 0; index < stored.loadTabletBounds().length; index++) {
            long[] bounds = stored.loadTabletBounds()[index];
            if (bounds.length > 0 && (hasSharedTablets || buckets.get(index % bucketCount))) {
                addTarget(
                        partition.tablets().get(index),
                        bounds,
                        /* excludesOwnBucket= */ !buckets.get(index % bucketCount));
            }
        }
        for (int setIndex = 0; setIndex < stored.bucketSetBounds().length; setIndex++) {
            long[] bounds = stored.bucketSetBounds()[setIndex];
            List<TabletDescriptor> tablets =
                    partition.bucketSets().get(setIndex).tablets();
            if (bounds.length > 0) {
                selectBuckets(tablets.size(), BucketFunction::computeRewriteBucket).stream()
                        .forEach(bucket -> addTarget(tablets.get(bucket), bounds, /* excludesOwnBucket= */ false));
            }
        }
    }

    /// It skips the further tablets of a running split.
    private void addKeyPartition(PartitionSnapshot partition) {
        int bucketCount = partition.descriptor().bucketCount();
        selectBuckets(bucketCount, KeyBucket::computeIndex).stream()
                .filter(bucket -> partition.tabletVersions()[bucket] > 0)
                .forEach(bucket -> targets.add(createTarget(
                                partition.descriptor().tablets().get(bucket),
                                partition.tabletVersions()[bucket],
                                /* excludesOwnBucket= */ false)
                        .withKeyBucket(new KeyBucket(bucket, bucketCount))));
    }

    /// A tablet without any version can have buffered deltas, which only some of its replicas have.
    ///
    /// @param oldest the snapshot of a tablet that has not flushed any closed generation
    private void addViewPartition(PartitionSnapshot partition, ViewSnapshot oldest) {
        int bucketCount = partition.descriptor().bucketCount();
        BitSet buckets = selectBuckets(bucketCount, BucketFunction::scaleHash);
        ViewCoverage coverage = requireNonNull(partition.descriptor().viewCoverage());
        for (ViewSpread spread : coverage.routing().spreads()) {
            if (hashes != null && Longs.contains(hashes, spread.hash())) {
                spread.buckets().forEach(buckets::set);
            }
        }
        for (int bucket = buckets.nextSetBit(0); bucket >= 0; bucket = buckets.nextSetBit(bucket + 1)) {
            long version = partition.tabletVersions()[bucket];
            TabletDescriptor tablet = partition.descriptor().tablets().get(bucket);
            var view = oldest.withFlushedPosition(coverage.flushState().getFlushedPosition(bucket, version));
            if (view.hasBufferedDeltas()) {
                List<NodeId> nodeIds =
                        coverage.routing().getBufferingReplicas(bucket).listReadableNodeIds(tablet);
                RecentViewCommits commits = partition.recentCommits();
                List<NodeId> chosenIds =
                        replicaNumber == null ? nodeIds : List.of(nodeIds.get(replicaNumber % nodeIds.size()));
                targets.add(new ScanTarget(tableId, tablet.id(), version, chosenIds, /* excludesOwnBucket= */ false)
                        .withViewSnapshot(
                                commits == null ? view : view.withRecentCommits(commits.selectBucket(bucket))));
            } else if (version > 0) {
                targets.add(createTarget(tablet, version, /* excludesOwnBucket= */ false)
                        .withViewSnapshot(view));
            }
        }
    }

    private void addTarget(TabletDescriptor tablet, long[] bounds, boolean excludesOwnBucket) {
        ScanTarget target = createTarget(tablet, bounds[bounds.length - 1] - 1, excludesOwnBucket);
        ScanTarget selected = bounds.length == 2 && bounds[0] == 1
                ? target
                : target.selectVersions(new TabletVersionRanges(tablet.id(), bounds));
        targets.add(selected.withRemoteRanges(tablet.remoteRanges()));
    }

    private ScanTarget createTarget(TabletDescriptor tablet, long version, boolean excludesOwnBucket) {
        List<NodeId> nodeIds = tablet.replicaNodeIds();
        if (replicaNumber != null && replicaNumber >= nodeIds.size()) {
            throw new CinderException(
                    ErrorCode.VERSION_NOT_AVAILABLE,
                    "replica=%d of tabletId=%s is still being added".formatted(replicaNumber, tablet.id()));
        }
        return new ScanTarget(
                tableId,
                tablet.id(),
                version,
                replicaNumber == null ? nodeIds : List.of(nodeIds.get(replicaNumber)),
                excludesOwnBucket);
    }

    private BitSet selectBuckets(int bucketCount, BucketMapping mapping) {
        var buckets = new BitSet();
        if (hashes == null) {
            buckets.set(0, bucketCount);
        } else {
            Arrays.stream(hashes).forEach(hash -> buckets.set(mapping.computeBucket(hash, bucketCount)));
        }
        return buckets;
    }
}
