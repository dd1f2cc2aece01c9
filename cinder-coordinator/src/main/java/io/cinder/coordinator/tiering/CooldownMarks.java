package io.cinder.coordinator.tiering;

import io.cinder.coordinator.catalog.BucketSetState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.codec.TypeId;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.metadata.RewrittenRange;
import io.cinder.protocol.rpc.Empty;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/// Records from time to time which versions a partition has, so that the age of a row survives a change of the leader.
/// Confined to the event loop.
final class CooldownMarks {
    /// All versions through `tabletVersions` were committed by `logTimeMillis`.
    ///
    /// @param tabletVersions of the load tablets, without those of later stripes
    record Mark(long logTimeMillis, long versionSum, long[] tabletVersions) {
        /// Returns the last version of `tablet`, which may be one of a bucket set, through which all are that old.
        long getVersion(TabletState tablet) {
            Optional<BucketSetState> set = tablet.getPartition().findEnclosingSet();
            if (set.isEmpty()) {
                return getLoadVersion(tablet.getIndex());
            }
            long version = 0;
            for (BucketSetState.CommittedRange committed : set.get().getRanges()) {
                RewrittenRange range = committed.range();
                if (range.lastVersion() > getLoadVersion(range.sourceIndex())) {
                    break;
                }
                version = range.getEndVersion();
            }
            return version;
        }

        private long getLoadVersion(int tabletIndex) {
            return tabletIndex < tabletVersions.length ? tabletVersions[tabletIndex] : 0;
        }
    }

    /// Adds a mark to the partition of `tabletId`, and deletes those from before `minLogTimeMillis`.
    @TypeId(1960)
    record AddCooldownMark(TabletId tabletId, long minLogTimeMillis) implements Command<Empty> {}

    private record Stored(PartitionId partitionId, List<Mark> marks) {}

    private final StateStore store;
    private final StoredMap<Stored> storedMarks;
    private final Map<PartitionId, List<Mark>> marksByPartition = new HashMap<>();

    CooldownMarks(StateStore store, HandlerRegistry handlers, TabletDirectory tablets) {
        this.store = store;
        storedMarks = store.openMap(RecordType.COOLDOWN_MARKS, Stored.class);
        storedMarks.forEachValue(stored -> marksByPartition.put(stored.partitionId(), stored.marks()));
        handlers.addInternalCommand(
                AddCooldownMark.class,
                command -> tablets.findTablet(command.tabletId())
                        .ifPresent(tablet -> addMark(tablet.getPartition(), command.minLogTimeMillis())));
        tablets.addDeleteListener(partition -> {
            if (marksByPartition.remove(partition.getId()) != null) {
                storedMarks.deleteValue(partition.getId().value());
            }
        });
    }

    /// Returns the marks from the oldest.
    List<Mark> getMarks(PartitionState partition) {
        return marksByPartition.getOrDefault(partition.getId(), List.of());
    }

    private void addMark(PartitionState partition, long minLogTimeMillis) {
        var added = new Mark(store.getLogTimeMillis(), partition.getVersionSum(), partition.copyTabletVersions());
        List<Mark> marks = Stream.concat(
                        getMarks(partition).stream().filter(mark -> mark.logTimeMillis() >= minLogTimeMillis),
                        Stream.of(added))
                .toList();
        marksByPartition.put(partition.getId(), marks);
        storedMarks.putValue(partition.getId().value(), new Stored(partition.getId(), marks));
    }
}
