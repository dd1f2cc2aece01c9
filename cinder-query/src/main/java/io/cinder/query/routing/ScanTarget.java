package io.cinder.query.routing;

import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.KeyBucket;
import io.cinder.protocol.metadata.TabletVersionRanges;
import io.cinder.protocol.metadata.ViewSnapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A tablet to read, at its version in the query's snapshot.
///
/// @param nodeIds the replicas that may answer
/// @param excludesOwnBucket see [ScanRequest.TabletVersion]
/// @param versionBounds likewise
/// @param viewSnapshot likewise
/// @param keyBucket likewise
public record ScanTarget(
        TableId tableId,
        TabletId tabletId,
        long version,
        List<NodeId> nodeIds,
        boolean excludesOwnBucket,
        long[] versionBounds,
        @Nullable ViewSnapshot viewSnapshot,
        @Nullable KeyBucket keyBucket) {
    private static final long[] ALL_VERSIONS = {};

    private static final TabletId NO_TABLET = new TabletId(0);

    /// Returns the target of a fragment that reads only other nodes, and that any of `nodeIds` can run.
    static ScanTarget ofReducer(TableId tableId, List<NodeId> nodeIds) {
        return new ScanTarget(tableId, NO_TABLET, -1, nodeIds, false);
    }

    boolean isReducer() {
        return version < 0;
    }

    public ScanTarget(
            TableId tableId, TabletId tabletId, long version, List<NodeId> nodeIds, boolean excludesOwnBucket) {
        this(tableId, tabletId, version, nodeIds, excludesOwnBucket, ALL_VERSIONS, null, null);
    }

    public ScanTarget withViewSnapshot(@Nullable ViewSnapshot snapshot) {
        return snapshot == null
                ? this
                : new ScanTarget(
                        tableId, tabletId, version, nodeIds, excludesOwnBucket, versionBounds, snapshot, keyBucket);
    }

    ScanTarget withKeyBucket(KeyBucket bucket) {
        return new ScanTarget(
                tableId, tabletId, version, nodeIds, excludesOwnBucket, versionBounds, viewSnapshot, bucket);
    }

    /// Returns the target for which only the replica on `nodeId` may answer.
    public ScanTarget withNode(NodeId nodeId) {
        return new ScanTarget(
                tableId, tabletId, version, List.of(nodeId), excludesOwnBucket, versionBounds, viewSnapshot, keyBucket);
    }

    /// Returns the target for only the rows of `versions`, which is not empty.
    public ScanTarget selectVersions(TabletVersionRanges versions) {
        long[] bounds = versions.bounds();
        return new ScanTarget(
                tableId,
                tabletId,
                bounds[bounds.length - 1] - 1,
                nodeIds,
                excludesOwnBucket,
                bounds,
                viewSnapshot,
                keyBucket);
    }

    /// Returns how many nodes can run a scan of `targets` at once.
    public static int countNodes(List<ScanTarget> targets) {
        return (int) targets.stream()
                .flatMap(target -> target.nodeIds().stream())
                .distinct()
                .limit(targets.size())
                .count();
    }
}
