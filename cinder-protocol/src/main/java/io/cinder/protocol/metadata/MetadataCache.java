package io.cinder.protocol.metadata;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.membership.NodeDescriptor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// An immutable copy of the catalog and the nodes at `logIndex`, and of each table as it was last read.
record MetadataCache(
        long logIndex,
        Catalog catalog,
        long nodesVersion,
        ImmutableMap<NodeId, NodeDescriptor> nodes,
        Map<TableId, TableSnapshot> tables) {
    static final MetadataCache EMPTY = new MetadataCache(0, Catalog.EMPTY, 0, ImmutableMap.of(), Map.of());

    ReadSnapshot createRequest(Collection<TableId> tableIds) {
        var knownTables = new ArrayList<ReadSnapshot.KnownTable>();
        for (TableId tableId : tableIds) {
            TableSnapshot table = tables.get(tableId);
            knownTables.add(new ReadSnapshot.KnownTable(tableId, table == null ? 0 : table.logIndex()));
        }
        return new ReadSnapshot(catalog.version(), nodesVersion, knownTables);
    }

    /// Returns the cache that results from the response to [#createRequest].
    MetadataCache applyResponse(ReadSnapshot.Response response) {
        checkState(
                response.logIndex() >= logIndex,
                "A linearizable read returned logIndex=%s after logIndex=%s",
                response.logIndex(),
                logIndex);
        Catalog newCatalog =
                response.catalog() == null ? catalog : mergeCatalog(response.catalog(), response.catalogDelta());
        var newTables = new HashMap<>(tables);
        if (response.catalog() != null) {
            newTables
                    .keySet()
                    .retainAll(newCatalog.tables().stream()
                            .flatMap(table -> Stream.concat(
                                    Stream.of(table.id()),
                                    table.materializedViews().stream().map(MaterializedView::id)))
                            .collect(Collectors.toSet()));
        }
        for (ReadSnapshot.TableDelta delta : response.tables()) {
            TableSnapshot known = tables.get(delta.tableId());
            // A copy from after the last change of the catalog has the current descriptor.
            TableDescriptor descriptor =
                    known != null && response.catalog() == null && known.logIndex() >= catalog.version()
                            ? known.descriptor()
                            : newCatalog.findStoredTable(delta.tableId()).orElseThrow();
            newTables.put(
                    delta.tableId(),
                    new TableSnapshot(
                            descriptor,
                            response.logIndex(),
                            delta.layoutVersion(),
                            mergePartitions(delta),
                            mergeRemovals(delta),
                            delta.lastRemovalNumber()));
        }
        return new MetadataCache(
                response.logIndex(),
                newCatalog,
                response.nodesVersion(),
                mergeNodes(response.changedNodes()),
                newTables);
    }

    /// Returns the snapshot of tables that were all part of the last read.
    ClusterSnapshot getSnapshot(List<TableId> tableIds) {
        var selectedTables = new LinkedHashMap<TableId, TableSnapshot>();
        for (TableId tableId : tableIds) {
            TableSnapshot table = tables.get(tableId);
            if (table != null) {
                selectedTables.put(tableId, table);
            }
        }
        return new ClusterSnapshot(logIndex, catalog, selectedTables);
    }

    /// A running query keeps its catalog, so each version may add only the definitions that have changed.
    private Catalog mergeCatalog(Catalog received, ReadSnapshot.@Nullable CatalogDelta delta) {
        return new Catalog(
                received.version(),
                received.databases(),
                delta == null
                        ? reuseEqualElements(catalog.tables(), received.tables())
                        : mergeTables(received.tables(), delta.tableIds()),
                received.featureLevel(),
                delta != null && delta.omitsViews()
                        ? catalog.views()
                        : reuseEqualElements(catalog.views(), received.views()));
    }

    private List<TableDescriptor> mergeTables(List<TableDescriptor> changedTables, long[] tableIds) {
        Map<Long, TableDescriptor> tablesById = HashMap.newHashMap(tableIds.length);
        Iterables.concat(catalog.tables(), changedTables)
                .forEach(table -> tablesById.put(table.id().value(), table));
        return Arrays.stream(tableIds)
                .mapToObj(id -> requireNonNull(tablesById.get(id)))
                .toList();
    }

    private static <T> List<T> reuseEqualElements(List<T> known, List<T> received) {
        Map<T, T> knownByValue = HashMap.newHashMap(known.size());
        known.forEach(element -> knownByValue.put(element, element));
        return received.stream()
                .map(element -> knownByValue.getOrDefault(element, element))
                .toList();
    }

    private ImmutableMap<NodeId, NodeDescriptor> mergeNodes(List<NodeDescriptor> changedNodes) {
        if (changedNodes.isEmpty()) {
            return nodes;
        }
        var merged = new TreeMap<>(nodes);
        changedNodes.forEach(node -> merged.put(node.getId(), node));
        return ImmutableMap.copyOf(merged);
    }

    private List<RowRemoval> mergeRemovals(ReadSnapshot.TableDelta delta) {
        TableSnapshot base = tables.get(delta.tableId());
        return Objects.requireNonNullElse(delta.removals(), base == null ? List.of() : base.removals());
    }

    private NavigableMap<Long, PartitionSnapshot> mergePartitions(ReadSnapshot.TableDelta delta) {
        TableSnapshot base = tables.get(delta.tableId());
        NavigableMap<Long, PartitionSnapshot> known =
                base == null ? Collections.emptyNavigableMap() : base.partitions();
        List<PartitionId> remainingIds = delta.remainingPartitionIds();
        if (remainingIds == null
                && delta.changedPartitions().isEmpty()
                && delta.viewCommits().isEmpty()) {
            return known;
        }
        var merged = new TreeMap<>(known);
        if (remainingIds != null) {
            var remaining = new HashSet<>(remainingIds);
            merged.values()
                    .removeIf(partition ->
                            !remaining.contains(partition.descriptor().id()));
        }
        for (ReadSnapshot.PartitionDelta change : delta.changedPartitions()) {
            PartitionDescriptor descriptor = Objects.requireNonNullElseGet(
                    change.descriptor(),
                    () -> requireNonNull(known.get(change.key())).descriptor());
            long[] versions = change.tabletVersions();
            if (change.changes() != null) {
                descriptor = mergePlacements(descriptor, change.changes());
                versions = mergeVersions(requireNonNull(known.get(change.key())).tabletVersions(), change.changes());
            }
            merged.put(
                    change.key(),
                    new PartitionSnapshot(descriptor, versions, change.hasSharedTablets(), change.rowCount()));
        }
        // A partition without new commits drops its earlier ones with its next change, such as its last flush.
        for (RecentViewCommits commits : delta.viewCommits()) {
            PartitionSnapshot earlier = known.get(commits.partitionKey());
            merged.put(
                    commits.partitionKey(),
                    requireNonNull(merged.get(commits.partitionKey()))
                            .withRecentCommits(
                                    commits.prependCommits(earlier == null ? null : earlier.recentCommits())));
        }
        return Collections.unmodifiableNavigableMap(merged);
    }

    private static PartitionDescriptor mergePlacements(PartitionDescriptor known, ReadSnapshot.TabletChanges changes) {
        if (changes.placements().isEmpty()) {
            return known;
        }
        var tablets = new ArrayList<>(known.tablets());
        for (int index = 0; index < changes.placementIndexes().length; index++) {
            tablets.set(changes.placementIndexes()[index], changes.placements().get(index));
        }
        return new PartitionDescriptor(
                known.id(),
                known.key(),
                List.copyOf(tablets),
                known.bucketCount(),
                known.viewCoverage(),
                known.bucketSets());
    }

    private static long[] mergeVersions(long[] known, ReadSnapshot.TabletChanges changes) {
        long[] versions = known.clone();
        for (int index = 0; index < changes.versionIndexes().length; index++) {
            versions[changes.versionIndexes()[index]] = changes.versions()[index];
        }
        return versions;
    }
}
