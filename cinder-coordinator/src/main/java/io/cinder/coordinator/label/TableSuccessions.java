package io.cinder.coordinator.label;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.label.TableReplacements.Copy;
import io.cinder.coordinator.machine.EntryStamp;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.backup.SnapshotManifest;
import io.cinder.protocol.ddl.LabelChoice;
import io.cinder.protocol.membership.Feature;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Records which tables a restored copy has replaced. Confined to the event loop.
///
/// When a copy takes a name, its *predecessors* are the other tables that have had that name since its snapshot. The
/// same statements can roll a table back or rotate two tables, so the client must say which. With `REPLACE LABELS` the
/// copy becomes the *successor* of the commits that they made before they lost the name, and clients resend these to
/// it. With `KEEP LABELS` the commits still count, so that no retry loads its batch again. The same choice is needed
/// when a replaced table takes a name of its successor.
public final class TableSuccessions {
    /// @param name in lower case
    /// @param throughIndex the log index at which `tableId` lost the name
    private record Predecessor(TableId tableId, String name, long throughIndex) {}

    /// It outlasts its successor, because a backup of that replaces the same tables.
    private record Succession(TableId successorId, List<Predecessor> predecessors) {
        boolean hasPredecessor(TableId tableId) {
            return predecessors.stream()
                    .anyMatch(predecessor -> predecessor.tableId().equals(tableId));
        }
    }

    /// A table that takes `name`.
    ///
    /// @param holderIds the other tables that have had it
    private record Claim(TableId tableId, String name, Set<TableId> holderIds) {}

    private final StateStore store;
    private final CatalogState catalog;
    private final TableReplacements copies;
    private final BiFunction<TableId, TransactionId, Optional<String>> findSuccessorName;
    private final StoredMap<Succession> storedSuccessions;
    private final NavigableMap<TableId, Succession> successions = new TreeMap<>();

    /// @param findSuccessorName returns the name of the successor that a restored commit had at its backup
    TableSuccessions(
            StateStore store,
            CatalogState catalog,
            TableReplacements copies,
            BiFunction<TableId, TransactionId, Optional<String>> findSuccessorName) {
        this.store = store;
        this.catalog = catalog;
        this.copies = copies;
        this.findSuccessorName = findSuccessorName;
        storedSuccessions = store.openMap(RecordType.SUCCESSION, Succession.class);
        storedSuccessions.forEachValue(succession -> successions.put(succession.successorId(), succession));
    }

    /// Returns the tables for which a commit of `tableId` counts as absent, newest first. It must not be dropped.
    public Stream<TableId> streamSuccessors(TableId tableId, TransactionId transactionId, long commitIndex) {
        Stream<TableId> stated = successions.descendingMap().values().stream()
                .filter(succession -> succession.predecessors().stream()
                        .anyMatch(predecessor -> predecessor.tableId().equals(tableId)
                                && (commitIndex <= predecessor.throughIndex() || transactionId.value() < 0)))
                .map(Succession::successorId);
        return Streams.concat(
                        stated,
                        transactionId.value() < 0 ? streamSuccessorsOfRestored(tableId, transactionId) : Stream.empty(),
                        copies.findSuccessor(tableId, transactionId, commitIndex).stream())
                .filter(successorId -> !successorId.equals(tableId)
                        && catalog.findTable(successorId).isPresent());
    }

    /// Returns whether some commits of the table may count as absent for another one.
    public boolean hasSuccessor(TableId tableId) {
        return streamSuccessors(tableId, new TransactionId(1), 1).findAny().isPresent()
                || (copies.isCopy(tableId)
                        && streamSuccessors(tableId, new TransactionId(-1), 1)
                                .findAny()
                                .isPresent());
    }

    /// A restored commit keeps the successor that it had at its backup. Those of a copy that was restored under an
    /// alias, and has replaced nothing, do not count for the copy that is in use in its place.
    private Stream<TableId> streamSuccessorsOfRestored(TableId tableId, TransactionId transactionId) {
        TableState table = catalog.getTable(tableId);
        DatabaseId databaseId = table.getDescriptor().databaseId();
        Stream<TableId> recorded = findSuccessorName
                .apply(tableId, transactionId)
                .flatMap(name -> findCopy(databaseId, name))
                .filter(Copy::isExplicit)
                .map(Copy::id)
                .stream();
        Copy copy = copies.findCopy(tableId).orElse(null);
        if (copy == null
                || successions.containsKey(tableId)
                || findLastUse(table, copy.origin().name()).isPresent()) {
            return recorded;
        }
        Stream<Copy> sameOrigin = successions.keySet().stream()
                .flatMap(id -> copies.findCopy(id).stream())
                .filter(other -> other.origin().tableId().equals(copy.origin().tableId())
                        && other.origin().clusterId().equals(copy.origin().clusterId())
                        && catalog.findTable(other.id())
                                .filter(state -> isInDatabase(state, databaseId))
                                .isPresent());
        return Stream.concat(
                recorded,
                Stream.concat(findCopy(databaseId, copy.origin().name()).filter(Copy::isExplicit).stream(), sameOrigin)
                        .map(Copy::id));
    }

    private Optional<Copy> findCopy(DatabaseId databaseId, String name) {
        return catalog.findDatabase(databaseId)
                .flatMap(database -> catalog.getCatalog().findTable(database.name(), name))
                .flatMap(table -> copies.findCopy(table.id()));
    }

    /// Runs `rename`, which gives each table its name in `names`. Throws instead if that needs a `choice`.
    public void runRename(Map<TableState, String> names, @Nullable LabelChoice choice, Runnable rename) {
        List<Claim> claims = new ArrayList<>();
        names.forEach((table, name) -> {
            if (!table.getDescriptor().getName().equalsIgnoreCase(name)) {
                claims.add(createClaim(table, name));
            }
        });
        runClaims(claims, choice, rename);
    }

    /// Like [#runRename], for a table that has been in the recycle bin since `dropIndex`. A copy that has taken its
    /// name meanwhile needed no choice then.
    public void runRecovery(
            TableState table, String name, long dropIndex, @Nullable LabelChoice choice, Runnable recovery) {
        List<Claim> claims = new ArrayList<>();
        String formerName = table.getDescriptor().getName();
        findCopy(table.getDescriptor().databaseId(), formerName)
                .filter(copy -> dropIndex >= copy.minRenameIndex() && !replaces(copy.id(), table.getId()))
                .ifPresent(copy -> claims.add(new Claim(copy.id(), formerName, Set.of(table.getId()))));
        if (!formerName.equalsIgnoreCase(name)) {
            claims.add(createClaim(table, name));
        }
        runClaims(claims, choice, recovery);
    }

    /// Returns the predecessors of a copy that would get `name`. Throws if it has one and `choice` is null.
    public Set<TableId> checkRestore(
            String databaseName, String name, SnapshotManifest manifest, @Nullable LabelChoice choice) {
        if (!isEnabled()) {
            return Set.of();
        }
        Set<TableId> holderIds = catalog.getCatalog()
                .findDatabase(databaseName)
                .map(database -> findHolders(database.id(), name, copies.getFirstIndexAfter(manifest)))
                .orElse(Set.of());
        if (choice == null && !holderIds.isEmpty()) {
            throw createMissingChoiceError(name, holderIds);
        }
        return holderIds;
    }

    /// Records tables that have just left staging.
    ///
    /// @param tableIds in the order of the tables of `manifest`
    /// @param holderIds for each, the result of [#checkRestore]
    public void addCopies(
            SnapshotManifest manifest,
            List<TableId> tableIds,
            List<Set<TableId>> holderIds,
            @Nullable LabelChoice choice) {
        copies.addCopies(manifest, tableIds);
        if (choice != null && isEnabled()) {
            for (int index = 0; index < tableIds.size(); index++) {
                applyChoice(
                        new Claim(
                                tableIds.get(index),
                                manifest.tables().get(index).definition().name(),
                                holderIds.get(index)),
                        choice);
            }
        }
    }

    private void runClaims(List<Claim> claims, @Nullable LabelChoice choice, Runnable change) {
        List<Claim> contested = claims.stream()
                .filter(claim -> isEnabled() && !claim.holderIds().isEmpty())
                .toList();
        for (Claim claim : contested) {
            boolean isRollback = copies.isCopy(claim.tableId())
                    || claim.holderIds().stream().anyMatch(holderId -> replaces(holderId, claim.tableId()));
            if (choice == null && isRollback) {
                throw createMissingChoiceError(claim.name(), claim.holderIds());
            }
        }
        change.run();
        if (choice != null) {
            // In a swap, the second claim must not undo the replacement by the first.
            contested.stream()
                    .sorted(Comparator.comparing(claim -> choice.replacesName(claim.name())))
                    .forEachOrdered(claim -> applyChoice(claim, choice));
        }
    }

    private Claim createClaim(TableState table, String name) {
        long firstIndex = copies.findCopy(table.getId())
                .map(Copy::minRenameIndex)
                .orElseGet(() -> findLastUse(table, name).orElse(0L));
        Set<TableId> holderIds =
                isEnabled() ? findHolders(table.getDescriptor().databaseId(), name, firstIndex) : Set.of();
        return new Claim(table.getId(), name, Sets.difference(holderIds, Set.of(table.getId())));
    }

    /// Returns the tables that have had `name` at or after `firstIndex`, or were replaced under it.
    private Set<TableId> findHolders(DatabaseId databaseId, String name, long firstIndex) {
        Set<TableId> replacedIds = successions.values().stream()
                .flatMap(succession -> succession.predecessors().stream())
                .filter(predecessor -> predecessor.name().equalsIgnoreCase(name))
                .map(Predecessor::tableId)
                .collect(Collectors.toSet());
        return catalog.streamTables()
                .filter(table -> isInDatabase(table, databaseId))
                .filter(table -> replacedIds.contains(table.getId())
                        || findLastUse(table, name)
                                .filter(index -> index >= firstIndex)
                                .isPresent())
                .map(TableState::getId)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /// Returns the log index at which the table lost `name` in this cluster, or the maximum if it still has it.
    private static Optional<Long> findLastUse(TableState table, String name) {
        if (table.getDescriptor().getName().equalsIgnoreCase(name)) {
            return Optional.of(Long.MAX_VALUE);
        }
        long index = table.getDescriptor().definition().getRenameIndex(name.toLowerCase(Locale.ROOT));
        // A copy also has the former names of its original.
        return Optional.of(index)
                .filter(_ ->
                        index > table.findCreation().map(EntryStamp::logIndex).orElse(0L)
                                && table.isRenamedAfter(index - 1));
    }

    private void applyChoice(Claim claim, LabelChoice choice) {
        copies.markExplicit(claim.tableId());
        List<Predecessor> added = new ArrayList<>();
        for (TableId holderId : claim.holderIds()) {
            removePredecessors(holderId, Set.of(claim.tableId()));
            if (choice.replacesName(claim.name())) {
                added.add(new Predecessor(
                        holderId,
                        claim.name().toLowerCase(Locale.ROOT),
                        findLastUse(catalog.getTable(holderId), claim.name()).orElse(0L)));
            }
        }
        if (added.isEmpty()) {
            removePredecessors(claim.tableId(), claim.holderIds());
        }
        putPredecessors(
                claim.tableId(),
                Stream.concat(streamPredecessors(claim.tableId()), added.stream())
                        .distinct());
        for (TableId successorId : List.copyOf(successions.keySet())) {
            removePredecessors(successorId, Set.of());
        }
    }

    /// Also removes the tables that have been deleted.
    private void removePredecessors(TableId successorId, Set<TableId> tableIds) {
        putPredecessors(
                successorId,
                streamPredecessors(successorId)
                        .filter(predecessor -> !tableIds.contains(predecessor.tableId())
                                && catalog.findRetainedTable(predecessor.tableId())
                                        .isPresent()));
    }

    private Stream<Predecessor> streamPredecessors(TableId successorId) {
        Succession succession = successions.get(successorId);
        return succession == null ? Stream.empty() : succession.predecessors().stream();
    }

    private void putPredecessors(TableId successorId, Stream<Predecessor> predecessors) {
        var succession = new Succession(successorId, predecessors.toList());
        if (succession.predecessors().isEmpty()) {
            successions.remove(successorId);
            storedSuccessions.deleteValue(successorId.value());
        } else {
            successions.put(successorId, succession);
            storedSuccessions.putValue(successorId.value(), succession);
        }
    }

    private boolean replaces(TableId successorId, TableId tableId) {
        Succession succession = successions.get(successorId);
        return succession != null && succession.hasPredecessor(tableId);
    }

    private static boolean isInDatabase(TableState table, DatabaseId databaseId) {
        return table.getDescriptor().databaseId().equals(databaseId);
    }

    private boolean isEnabled() {
        return Feature.EXPLICIT_TABLE_REPLACEMENT.isEnabled(store.getFeatureLevel());
    }

    private static CinderException createMissingChoiceError(String name, Set<TableId> holderIds) {
        return new CinderException(
                ErrorCode.INVALID_ARGUMENT,
                ("The name '%s' would pass between a restored copy and tableIds=%s, so state what happens to labels: add "
                                + "REPLACE LABELS (in a swap, REPLACE LABELS OF name) if clients should resend the batches that the "
                                + "new table lacks, or KEEP LABELS if those still count as loaded")
                        .formatted(name, holderIds));
    }
}
