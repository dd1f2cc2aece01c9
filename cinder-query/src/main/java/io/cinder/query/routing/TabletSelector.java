package io.cinder.query.routing;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.query.plan.HashKeys;
import io.cinder.query.plan.PartitionKeys;
import io.cinder.query.plan.PlanNode;
import io.cinder.storage.segment.BucketFunction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Prunes partitions and buckets.
public final class TabletSelector {

    private TabletSelector() {}

    /// Returns the tablets that may have rows for `scan`.
    ///
    /// @param replicaNumber if not null, the only replica that may answer
    public static List<ScanTarget> selectTablets(
            TableSnapshot table, PlanNode.TabletScan scan, @Nullable Integer replicaNumber) {
        TableDefinition definition = table.descriptor().definition();
        if (replicaNumber != null && (replicaNumber < 0 || replicaNumber >= definition.replicaCount())) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "replica=%d does not exist: table '%s' has replicaCount=%d"
                            .formatted(replicaNumber, definition.name(), definition.replicaCount()));
        }
        long[] hashes = HashKeys.computeHashes(scan, definition.schema().hashColumnIds())
                .orElse(null);
        Map<Integer, BitSet> bucketsByCount = new HashMap<>();
        List<ScanTarget> targets = new ArrayList<>();
        for (PartitionSnapshot partition : PartitionKeys.selectPartitions(table, scan)) {
            int bucketCount = partition.descriptor().bucketCount();
            BitSet buckets = bucketsByCount.computeIfAbsent(bucketCount, count -> selectBuckets(hashes, count));
            for (int index = 0; index < partition.tabletVersions().length; index++) {
                int bucket = index % bucketCount;
                if (partition.tabletVersions()[index] > 0 && (buckets.get(bucket) || partition.hasSharedTablets())) {
                    TabletDescriptor tablet = partition.descriptor().tablets().get(index);
                    List<NodeId> nodeIds = tablet.replicaNodeIds();
                    if (replicaNumber != null && replicaNumber >= nodeIds.size()) {
                        throw new CinderException(
                                ErrorCode.VERSION_NOT_AVAILABLE,
                                "replica=%d of tabletId=%s is still being added".formatted(replicaNumber, tablet.id()));
                    }
                    targets.add(new ScanTarget(
                            table.descriptor().id(),
                            tablet.id(),
                            partition.tabletVersions()[index],
                            replicaNumber == null ? nodeIds : List.of(nodeIds.get(replicaNumber)),
                            /* excludesOwnBucket= */ !buckets.get(bucket)));
                }
            }
        }
        return targets;
    }

    private static BitSet selectBuckets(long @Nullable [] hashes, int bucketCount) {
        var buckets = new BitSet();
        if (hashes == null) {
            buckets.set(0, bucketCount);
        } else {
            Arrays.stream(hashes).forEach(hash -> buckets.set(BucketFunction.scaleHash(hash, bucketCount)));
        }
        return buckets;
    }
}
