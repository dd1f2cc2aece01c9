package io.cinder.coordinator.view;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.RecycleBin;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.correction.RowRemovals;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.coordinator.replication.PartitionAllocator;
import io.cinder.core.error.CinderException;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.ddl.DropCause;
import io.cinder.protocol.metadata.TabletVersionRanges;
import io.cinder.protocol.metadata.ViewCoverage;
import io.cinder.protocol.view.ViewRepair;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/// The partitions of materialized views, whose [ViewCoverage] only this class changes. Confined to the event loop.
///
/// A view partition exists only while its base partition is in the base table. Queries read a base partition without
/// one, so dropping a view partition is always correct, and the [ViewRepairPlanner] then builds it again.
public final class ViewPartitions {
    private record Stored(TableId viewId, long partitionKey, ViewCoverage coverage) {}

    private record RemovalKey(TableId viewId, long appliedNumber, long partitionKey) {
        static RemovalKey of(PartitionState partition) {
            return new RemovalKey(
                    partition.getTable().getId(), getCoverage(partition).appliedRemovalNumber(), partition.getKey());
        }
    }

    /// Queries mostly read the newest partitions, which therefore come first and then lack the fewest removals.
    private static final Comparator<RemovalKey> REPAIR_ORDER = Comparator.comparingLong(RemovalKey::appliedNumber)
            .thenComparingLong(RemovalKey::partitionKey)
            .reversed();

    private final CatalogState catalog;
    private final TabletDirectory tablets;
    private final RecycleBin recycleBin;
    private final PartitionAllocator allocator;
    private final RowRemovals removals;
    private final StoredMap<Stored> storedCoverages;
    private final NavigableMap<PartitionId, PartitionState> partitionsWithGaps = new TreeMap<>();

    /// A removal changes nothing here: the partitions that have not applied it are a range of this map.
    private final NavigableMap<RemovalKey, PartitionState> partitionsByAppliedRemoval =
            new TreeMap<>(Comparator.comparing(RemovalKey::viewId).thenComparing(REPAIR_ORDER));

    public ViewPartitions(
            StateStore store,
            CatalogState catalog,
            TabletDirectory tablets,
            RecycleBin recycleBin,
            PartitionAllocator allocator,
            RowRemovals removals) {
        this.catalog = catalog;
        this.tablets = tablets;
        this.recycleBin = recycleBin;
        this.allocator = allocator;
        this.removals = removals;
        storedCoverages = store.openMap(RecordType.VIEW_COVERAGE, Stored.class);
        storedCoverages.forEachValue(stored -> indexCoverage(
                catalog.getTable(stored.viewId())
                        .findPartition(stored.partitionKey())
                        .orElseThrow(),
                stored.coverage()));
        allocator.addCreationListener(
                base -> listViews(base.getTable()).forEach(view -> tryCreatePartition(view, base)));
        tablets.addDropListener(this::handleDrop);
    }

    /// Returns the versions of the base tablets that `coverage` includes, without the tablets that have none.
    static List<TabletVersionRanges> listCoveredVersions(PartitionState base, ViewCoverage coverage) {
        Map<TabletId, TabletVersionRanges> gaps = coverage.indexGaps();
        return listVersions(base).stream()
                .map(all -> gaps.containsKey(all.tabletId()) ? all.subtract(gaps.get(all.tabletId())) : all)
                .filter(covered -> !covered.isEmpty())
                .toList();
    }

    static ViewCoverage getCoverage(PartitionState partition) {
        return requireNonNull(partition.getViewCoverage());
    }

    /// Drops all partitions of the views of `table`.
    public void dropPartitions(TableState table) {
        listViews(table).forEach(view -> view.copyPartitions().forEach(this::dropPartition));
    }

    /// Returns them newest first.
    Collection<PartitionState> getPartitionsWithGaps() {
        return Collections.unmodifiableCollection(
                partitionsWithGaps.descendingMap().values());
    }

    /// Returns the partitions of `views` with pending removals, lazily and in the order of their repairs.
    Iterable<PartitionState> findPartitionsWithRemovals(List<TableState> views) {
        return Iterables.mergeSorted(
                views.stream()
                        .map(view -> partitionsByAppliedRemoval
                                .subMap(
                                        new RemovalKey(view.getId(), getLastRemovalNumber(view), Long.MIN_VALUE),
                                        false,
                                        new RemovalKey(view.getId(), -1, 0),
                                        false)
                                .values())
                        .toList(),
                Comparator.comparing(RemovalKey::of, REPAIR_ORDER));
    }

    long getLastRemovalNumber(TableState view) {
        return catalog.findBaseTable(view)
                .map(table -> removals.getLastSequenceNumber(table.getId()))
                .orElse(0L);
    }

    Optional<PartitionState> findPartition(ViewRepair repair) {
        return catalog.findTable(repair.viewId())
                .flatMap(view -> view.findPartition(repair.partitionKey()))
                .filter(partition -> partition.getId().equals(repair.partitionId()));
    }

    PartitionState getBasePartition(PartitionState partition) {
        return catalog.findBaseTable(partition.getTable())
                .flatMap(table -> table.findPartition(partition.getKey()))
                .orElseThrow();
    }

    /// Returns the partitions of `table` whose base partitions have changed after `logIndex`, if it stores a view.
    Stream<PartitionState> streamPartitionsWithChangedBase(TableState table, long logIndex) {
        return catalog.findBaseTable(table).stream()
                .flatMap(base -> base.streamPartitionsChangedAfter(logIndex))
                .flatMap(base -> table.findPartition(base.getKey()).stream());
    }

    /// Returns the hidden tables of the views of `table`.
    List<TableState> listViews(TableState table) {
        return table.getDescriptor().materializedViews().stream()
                .map(view -> catalog.getTable(view.id()))
                .toList();
    }

    /// Creates an empty partition, for which all versions of `base` are gaps, unless the cluster has no room for it.
    void tryCreatePartition(TableState view, PartitionState base) {
        if (hasCapacity(view)) {
            long removalNumber = removals.getLastSequenceNumber();
            updateCoverage(
                    // A load sends one request to each node, for all views together.
                    allocator.createColocatedPartition(view, base.getKey(), listViewPartitions(base)),
                    ViewCoverage.createEmpty(base.getId(), removalNumber).addGaps(listVersions(base)));
        }
    }

    boolean hasCapacity(TableState view) {
        try {
            allocator.checkCapacity(view.getDescriptor().definition(), 1);
            return true;
        } catch (CinderException _) {
            return false;
        }
    }

    void dropPartition(PartitionState partition) {
        recycleBin.dropPartition(partition, DropCause.DROP_PARTITION, /* force= */ true);
    }

    void updateCoverage(PartitionState partition, ViewCoverage coverage) {
        storedCoverages.putValue(
                partition.getId().value(), new Stored(partition.getTable().getId(), partition.getKey(), coverage));
        indexCoverage(partition, coverage);
        tablets.markDescriptorChanged(partition);
    }

    private static List<TabletVersionRanges> listVersions(PartitionState base) {
        return base.getTablets().stream()
                .map(tablet -> TabletVersionRanges.ofRange(tablet.getId(), 1, tablet.getVersion()))
                .toList();
    }

    /// A staged partition has none, although a current one has its key.
    List<PartitionState> listViewPartitions(PartitionState base) {
        return listViews(base.getTable()).stream()
                .flatMap(view -> view.findPartition(base.getKey()).stream())
                .filter(partition -> getCoverage(partition).basePartitionId().equals(base.getId()))
                .toList();
    }

    private void indexCoverage(PartitionState partition, ViewCoverage coverage) {
        removeFromIndexes(partition);
        partition.setViewCoverage(coverage);
        partitionsByAppliedRemoval.put(RemovalKey.of(partition), partition);
        if (!coverage.gaps().isEmpty()) {
            partitionsWithGaps.put(partition.getId(), partition);
        }
    }

    private void removeFromIndexes(PartitionState partition) {
        if (partition.getViewCoverage() != null) {
            partitionsByAppliedRemoval.remove(RemovalKey.of(partition), partition);
            partitionsWithGaps.remove(partition.getId());
        }
    }

    private void handleDrop(PartitionState partition) {
        if (partition.getViewCoverage() != null) {
            removeFromIndexes(partition);
            partition.setViewCoverage(null);
            storedCoverages.deleteValue(partition.getId().value());
        }
        listViewPartitions(partition).forEach(this::dropPartition);
    }
}
