package io.cinder.coordinator.tiering;

import com.google.common.collect.BoundType;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.EntryStamp;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.metadata.RemoteRange;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// All remote files that the log has named and not deleted. Confined to the event loop.
public final class RemoteFiles {
    /// @param discardedVersion the replicas have deleted their rows through this version
    private record StoredRanges(
            TabletId tabletId,
            List<RemoteRange> ranges,
            long discardedVersion,
            @Nullable EntryStamp moveStamp) {}

    private final StateStore store;
    private final TabletDirectory tablets;
    private final StoredMap<StoredRanges> storedRanges;
    private final StoredMap<UnusedFile> storedUnusedFiles;

    /// By file ID, without the inherited ones.
    private final NavigableMap<Long, UnusedFile> unusedFiles = new TreeMap<>();

    /// The tablets whose replicas still hold moved rows, each with the entry that moved them.
    private final NavigableMap<TabletId, EntryStamp> moveStamps = new TreeMap<>();

    private final Map<TableId, SortedMultiset<Long>> purgeIndexesByTable = new HashMap<>();
    private final Multiset<Long> resourceIds = HashMultiset.create();
    private final Multiset<TableId> inheritedCounts = HashMultiset.create();
    private long sizeBytes;

    RemoteFiles(StateStore store, TabletDirectory tablets) {
        this.store = store;
        this.tablets = tablets;
        storedRanges = store.openMap(RecordType.REMOTE_RANGES, StoredRanges.class);
        storedUnusedFiles = store.openMap(RecordType.UNUSED_REMOTE_FILE, UnusedFile.class);
        storedRanges.forEachValue(this::loadRanges);
        storedUnusedFiles.forEachValue(this::indexUnusedFile);
        tablets.addDeleteListener(this::releasePartition);
    }

    /// Returns the size of all complete files, except the unused inherited ones.
    public long getSizeBytes() {
        return sizeBytes;
    }

    /// Counts the files that are being written, or await their deletion.
    public int countUnusedFiles() {
        return unusedFiles.size();
    }

    NavigableMap<Long, UnusedFile> getUnusedFiles() {
        return Collections.unmodifiableNavigableMap(unusedFiles);
    }

    NavigableMap<TabletId, EntryStamp> getMoveStamps() {
        return Collections.unmodifiableNavigableMap(moveStamps);
    }

    int countResourceFiles(long resourceId) {
        return resourceIds.count(resourceId);
    }

    /// Counts the table's files with a purge index below `purgeIndex`, except the unused inherited ones.
    int countFilesBeforePurge(TableId tableId, long purgeIndex) {
        SortedMultiset<Long> indexes = purgeIndexesByTable.get(tableId);
        return indexes == null
                ? 0
                : indexes.headMultiset(purgeIndex, BoundType.OPEN).size();
    }

    int countInheritedFiles(TableId tableId) {
        return inheritedCounts.count(tableId);
    }

    void putUnusedFile(UnusedFile unused) {
        removeUnusedFile(unused.file().fileId());
        storedUnusedFiles.putValue(unused.file().fileId(), unused);
        indexUnusedFile(unused);
    }

    /// Has no effect on a file that is known to be unused.
    void inheritFile(TableId tableId, RemoteRange file) {
        if (storedUnusedFiles.findValue(file.fileId()).isEmpty()) {
            putUnusedFile(new UnusedFile(file, tableId, UnusedFile.State.INHERITED, null, store.getStamp()));
        }
    }

    void removeUnusedFile(long fileId) {
        UnusedFile removed = unusedFiles.remove(fileId);
        if (removed != null) {
            storedUnusedFiles.deleteValue(fileId);
            countFile(removed.tableId(), removed.file(), /* isAdded= */ false);
        }
    }

    /// Gives `range` the versions of `replaced`, which are ranges of `tablet`, and any later ones.
    void replaceRanges(TabletState tablet, List<RemoteRange> replaced, RemoteRange range) {
        TableId tableId = tablet.getTableDescriptor().id();
        if (range.lastVersion() > tablet.getLastMovedVersion()) {
            moveStamps.put(tablet.getId(), store.getStamp());
        }
        for (RemoteRange old : replaced) {
            countFile(tableId, old, /* isAdded= */ false);
            if (old.fileId() != range.fileId()) {
                putUnusedFile(new UnusedFile(old, tableId, UnusedFile.State.REPLACED, null, store.getStamp()));
            }
        }
        countFile(tableId, range, /* isAdded= */ true);
        tablets.setRemoteRanges(
                tablet,
                Stream.concat(
                                tablet.getRemoteRanges().stream().filter(old -> !replaced.contains(old)),
                                Stream.of(range))
                        .sorted(Comparator.comparingLong(RemoteRange::firstVersion))
                        .toList());
        storeRanges(tablet);
    }

    /// Records that the replicas delete all their moved rows. The caller tells them.
    void discardMovedRows(TabletState tablet) {
        moveStamps.remove(tablet.getId());
        tablet.raiseDiscardedVersion(tablet.getLastMovedVersion());
        storeRanges(tablet);
    }

    private void storeRanges(TabletState tablet) {
        storedRanges.putValue(
                tablet.getId().value(),
                new StoredRanges(
                        tablet.getId(),
                        tablet.getRemoteRanges(),
                        tablet.getDiscardedVersion(),
                        moveStamps.get(tablet.getId())));
    }

    private void loadRanges(StoredRanges stored) {
        TabletState tablet = tablets.findTablet(stored.tabletId()).orElseThrow();
        tablets.loadRemoteRanges(tablet, stored.ranges());
        tablet.raiseDiscardedVersion(stored.discardedVersion());
        stored.ranges().forEach(range -> countFile(tablet.getTableDescriptor().id(), range, /* isAdded= */ true));
        if (stored.moveStamp() != null) {
            moveStamps.put(stored.tabletId(), stored.moveStamp());
        }
    }

    private void releasePartition(PartitionState partition) {
        if (!partition.hasRemoteRanges()) {
            return;
        }
        TableId tableId = partition.getTable().getId();
        for (TabletState tablet : partition.listAllTablets()) {
            moveStamps.remove(tablet.getId());
            if (!tablet.getRemoteRanges().isEmpty()) {
                storedRanges.deleteValue(tablet.getId().value());
            }
            for (RemoteRange range : tablet.getRemoteRanges()) {
                countFile(tableId, range, /* isAdded= */ false);
                putUnusedFile(new UnusedFile(range, tableId, UnusedFile.State.OBSOLETE, null, store.getStamp()));
            }
        }
    }

    private void indexUnusedFile(UnusedFile unused) {
        if (unused.state() == UnusedFile.State.INHERITED) {
            inheritedCounts.add(unused.tableId());
        } else {
            unusedFiles.put(unused.file().fileId(), unused);
            countFile(unused.tableId(), unused.file(), /* isAdded= */ true);
        }
    }

    private void countFile(TableId tableId, RemoteRange file, boolean isAdded) {
        SortedMultiset<Long> purgeIndexes = purgeIndexesByTable.computeIfAbsent(tableId, _ -> TreeMultiset.create());
        if (isAdded) {
            purgeIndexes.add(file.purgeIndex());
            resourceIds.add(file.resourceId());
            sizeBytes += file.sizeBytes();
        } else {
            purgeIndexes.remove(file.purgeIndex());
            resourceIds.remove(file.resourceId());
            sizeBytes -= file.sizeBytes();
        }
        if (purgeIndexes.isEmpty()) {
            purgeIndexesByTable.remove(tableId);
        }
    }
}
