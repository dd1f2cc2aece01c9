package io.cinder.coordinator.label;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.backup.SnapshotManifest;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/// Records which tables a restored copy has replaced, from feature level 3. Confined to the event loop.
///
/// A copy replaces its original table, and the other copies of that table, by taking the name that the table had in the
/// backup. While it has that name, it is the *successor* of their restored commits, and of those that they made before
/// they lost the name. Clients resend these to the copy.
///
/// Only the first replacement of a table by a copy counts. Later swaps of the two are ordinary ones, across which a
/// retry must not load its batch again.
public final class TableReplacements {
    /// The table from which a copy descends, through any number of backups under one name.
    ///
    /// @param name in lower case
    private record Origin(UUID clusterId, TableId tableId, String name) {}

    /// @param renameIndex the log index at which the replaced table lost the name
    private record Replacement(TableId tableId, long renameIndex) {}

    private record Copy(TableId id, Origin origin, List<Replacement> replacements) {
        /// Returns 0 unless this copy has replaced the table.
        long getRenameIndex(TableId tableId) {
            return replacements.stream()
                    .filter(replacement -> replacement.tableId().equals(tableId))
                    .mapToLong(Replacement::renameIndex)
                    .findFirst()
                    .orElse(0);
        }
    }

    private final StateStore store;
    private final CatalogState catalog;
    private final StoredMap<Copy> storedCopies;
    private final Map<TableId, Copy> copies = new TreeMap<>();

    TableReplacements(StateStore store, CatalogState catalog) {
        this.store = store;
        this.catalog = catalog;
        storedCopies = store.openMap(RecordType.TABLE_COPY, Copy.class);
        storedCopies.forEachValue(copy -> copies.put(copy.id(), copy));
        catalog.addRenameListener(this::recordReplacements);
    }

    /// Records tables that have just left staging.
    ///
    /// @param tableIds in the order of the tables of `manifest`
    public void addCopies(SnapshotManifest manifest, List<TableId> tableIds) {
        UUID clusterId = manifest.position().cluster().clusterId();
        for (int index = 0; index < tableIds.size(); index++) {
            SnapshotManifest.Table source = manifest.tables().get(index);
            String name = source.backupName();
            if (name != null) {
                var origin = new Origin(clusterId, source.id(), name.toLowerCase(Locale.ROOT));
                putCopy(new Copy(tableIds.get(index), resolveOrigin(origin), List.of()));
            }
        }
        for (TableId id : List.copyOf(copies.keySet())) {
            if (catalog.findRetainedTable(id).isEmpty()) {
                copies.remove(id);
                storedCopies.deleteValue(id.value());
            }
        }
        recordReplacements();
    }

    /// Returns the successor of a commit of `tableId`, which must not be dropped.
    public Optional<TableId> findSuccessor(TableId tableId, TransactionId transactionId, long commitIndex) {
        TableState table = catalog.getTable(tableId);
        return copies.values().stream()
                .filter(copy -> isReplacing(copy, table)
                        && (transactionId.value() < 0 || commitIndex <= copy.getRenameIndex(tableId)))
                .map(Copy::id)
                .findFirst();
    }

    /// Returns whether the restore of the table was submitted at feature level 3 or later.
    boolean isCopy(TableId tableId) {
        return copies.containsKey(tableId);
    }

    private void recordReplacements() {
        ListMultimap<Origin, Copy> copiesByOrigin = Multimaps.index(copies.values(), Copy::origin);
        for (Copy copy : copiesByOrigin.values()) {
            List<Replacement> added = Stream.concat(
                            Stream.of(copy.origin().tableId()),
                            copiesByOrigin.get(copy.origin()).stream().map(Copy::id))
                    .distinct()
                    .flatMap(id -> catalog.findTable(id).stream())
                    .filter(table -> isReplacing(copy, table) && copy.getRenameIndex(table.getId()) == 0)
                    .map(table -> new Replacement(
                            table.getId(),
                            table.getDescriptor()
                                    .definition()
                                    .getRenameIndex(copy.origin().name())))
                    .filter(replacement -> replacement.renameIndex() > 0)
                    .toList();
            if (!added.isEmpty()) {
                putCopy(new Copy(
                        copy.id(),
                        copy.origin(),
                        Stream.concat(copy.replacements().stream(), added.stream())
                                .toList()));
            }
        }
    }

    /// Returns whether `table` is the original or another copy, in whose database `copy` has the name of the backup.
    private boolean isReplacing(Copy copy, TableState table) {
        String name = copy.origin().name();
        return !copy.id().equals(table.getId())
                && resolveOrigin(new Origin(getClusterId(), table.getId(), name))
                        .equals(copy.origin())
                && catalog.findTable(copy.id())
                        .map(TableState::getDescriptor)
                        .filter(descriptor -> descriptor
                                        .databaseId()
                                        .equals(table.getDescriptor().databaseId())
                                && descriptor.getName().equalsIgnoreCase(name))
                        .isPresent();
    }

    /// Returns the origin of `table` if that is a copy of a backup with the same name, and otherwise `table`.
    private Origin resolveOrigin(Origin table) {
        Copy copy = table.clusterId().equals(getClusterId()) ? copies.get(table.tableId()) : null;
        return copy != null && copy.origin().name().equals(table.name()) ? copy.origin() : table;
    }

    private UUID getClusterId() {
        return store.findClusterIdentity().orElseThrow().clusterId();
    }

    private void putCopy(Copy copy) {
        copies.put(copy.id(), copy);
        storedCopies.putValue(copy.id().value(), copy);
    }
}
