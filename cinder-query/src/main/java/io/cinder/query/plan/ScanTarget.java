package io.cinder.query.plan;

import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.KeyBucket;
import io.cinder.protocol.metadata.RemoteRange;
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
/// @param remoteRanges likewise
public record ScanTarget(
        TableId tableId,
        TabletId tabletId,
        long version,
        List<NodeId> nodeIds,
        boolean excludesOwnBucket,
        long[] versionBounds,
        @Nullable ViewSnapshot viewSnapshot,
        @Nullable KeyBucket keyBucket,
        List<RemoteRange> remoteRanges) {
    private static final long[] ALL_VERSIONS = {};

    private static final TabletId NO_TABLET = new TabletId(0);

    /// Returns the target of a fragment that reads only other nodes, and that any of `nodeIds` can run.
    public static ScanTarget ofReducer(TableId tableId, List<NodeId> nodeIds) {
        return new ScanTarget(tableId, NO_TABLET, -1, nodeIds, false);
    }

    public boolean isReducer() {
        return version < 0;
    }

    public ScanTarget(
            TableId tableId, TabletId tabletId, long version, List<NodeId> nodeIds, boolean excludesOwnBucket) {
        this(tableId, tabletId, version, nodeIds, excludesOwnBucket, ALL_VERSIONS, null, null, List.of());
    }

    public ScanTarget withViewSnapshot(@Nullable ViewSnapshot snapshot) {
        return snapshot == null
                ? this
                : new ScanTarget(
                        tableId,
                        tabletId,
                        version,
                        nodeIds,
                        excludesOwnBucket,
                        versionBounds,
                        snapshot,
                        keyBucket,
                        remoteRanges);
    }

    public ScanTarget withKeyBucket(KeyBucket bucket) {
        return new ScanTarget(
                tableId,
                tabletId,
                version,
                nodeIds,
                excludesOwnBucket,
                versionBounds,
                viewSnapshot,
                bucket,
                remoteRanges);
    }

    /// Returns the target for which only the replica on `nodeId` may answer.
    public ScanTarget withNode(NodeId nodeId) {
        return withNodeIds(List.of(nodeId));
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
                keyBucket,
                remoteRanges);
    }

    /// Returns the target that reads the versions of `tabletRanges` from an object store.
    public ScanTarget withRemoteRanges(List<RemoteRange> tabletRanges) {
        if (tabletRanges.isEmpty()) {
            return this;
        }
        long firstVersion = versionBounds.length == 0 ? 1 : versionBounds[0];
        List<RemoteRange> ranges = tabletRanges.stream()
                .filter(range -> range.firstVersion() <= version && range.lastVersion() >= firstVersion)
                .toList();
        return new ScanTarget(
                tableId, tabletId, version, nodeIds, excludesOwnBucket, versionBounds, viewSnapshot, keyBucket, ranges);
    }

    public ScanTarget withNodeIds(List<NodeId> newNodeIds) {
        return new ScanTarget(
                tableId,
                tabletId,
                version,
                newNodeIds,
                excludesOwnBucket,
                versionBounds,
                viewSnapshot,
                keyBucket,
                remoteRanges);
    }

    /// Returns whether any node can read it.
    public boolean isEntirelyRemote() {
        return !remoteRanges.isEmpty() && version <= RemoteRange.getLastVersion(remoteRanges);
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
