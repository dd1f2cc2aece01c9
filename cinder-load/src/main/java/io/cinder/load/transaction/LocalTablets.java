package io.cinder.load.transaction;

import com.google.common.collect.Iterables;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.metadata.TabletDescriptor;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Predicate;

/// Lets a node load into the shared tablets of which it has a replica, which saves one of three transfers. It belongs
/// to the event loop.
///
/// If clients use only some nodes, that would fill only their tablets. So a tablet is preferred only while its version
/// is near the mean. The node knows the versions from its last snapshot, and adds the loads that it has sent since.
final class LocalTablets {
    /// Three nodes may each use this margin without knowing of the others, so a tablet gets at most 1.4 times the mean.
    private static final double MARGIN_RATIO = 0.125;

    private static final int MARGIN_LOAD_COUNT = 16;

    /// Bounds the snapshots of a node that gets more than its share of the loads.
    private static final int MIN_LOADS_PER_SNAPSHOT = 64;

    private static final int MAX_TABLET_COUNT = 4096;

    private final NodeId nodeId;
    private final LinkedHashMap<TabletId, Long> expectedVersions = new LinkedHashMap<>();
    private long loadCountSinceSnapshot;
    private boolean needsSnapshot;

    LocalTablets(NodeId nodeId) {
        this.nodeId = nodeId;
    }

    /// Returns one of `indexes` for a load, or -1.
    ///
    /// @param indexes those of the tablets among which loaders now choose
    /// @param versions by index; empty for a partition that is newer than the snapshot
    int chooseIndex(List<TabletDescriptor> tablets, int[] indexes, long[] versions, Predicate<NodeId> isHealthy) {
        int chosenIndex = -1;
        long minVersion = Long.MAX_VALUE;
        long versionSum = 0;
        for (int index : indexes) {
            TabletDescriptor tablet = tablets.get(index);
            long knownVersion = index < versions.length ? versions[index] : 0;
            versionSum += knownVersion;
            if (tablet.replicaNodeIds().contains(nodeId) && Iterables.all(tablet.replicaNodeIds(), isHealthy::test)) {
                long version = Math.max(knownVersion, expectedVersions.getOrDefault(tablet.id(), 0L));
                if (version < minVersion) {
                    chosenIndex = index;
                    minVersion = version;
                }
            }
        }
        loadCountSinceSnapshot++;
        if (chosenIndex < 0) {
            return -1;
        }
        if (minVersion >= (1 + MARGIN_RATIO) * versionSum / indexes.length + MARGIN_LOAD_COUNT) {
            needsSnapshot = loadCountSinceSnapshot >= MIN_LOADS_PER_SNAPSHOT;
            return -1;
        }
        expectedVersions.putLast(tablets.get(chosenIndex).id(), minVersion + 1);
        if (expectedVersions.size() > MAX_TABLET_COUNT) {
            expectedVersions.pollFirstEntry();
        }
        return chosenIndex;
    }

    /// Returns whether the caller should take a snapshot of the table of the last [#chooseIndex], for newer versions.
    boolean takeSnapshotRequest() {
        boolean wasNeeded = needsSnapshot;
        needsSnapshot = false;
        loadCountSinceSnapshot = wasNeeded ? 0 : loadCountSinceSnapshot;
        return wasNeeded;
    }
}
