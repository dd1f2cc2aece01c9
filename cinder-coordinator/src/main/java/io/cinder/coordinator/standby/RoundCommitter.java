package io.cinder.coordinator.standby;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.PhysicalType;
import io.cinder.core.schema.ViewDefinition;
import io.cinder.protocol.backup.RestoredTransactionIds;
import io.cinder.protocol.ddl.DropCause;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.metadata.ViewDescriptor;
import io.cinder.protocol.standby.ReadChanges;
import io.cinder.protocol.standby.RoundCommands;
import io.cinder.protocol.standby.Standby;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.TabletManifest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// Commits the rows and the changes of a round. Confined to the event loop.
///
/// Each method checks everything before its first change, so a standby never shows a part of a round.
record RoundCommitter(StandbyContext context, FollowedTables tables, TablePreparer preparer) {
    /// The history has an element for each version. A larger round ends the earlier snapshots of its tables instead.
    private static final long MAX_RECORDED_VERSION_COUNT = 50_000;

    void commitHiddenRows(Standby standby, List<RoundCommands.PartitionCopy> copies) {
        commitCopies(copies, checkCopies(standby, copies, /* isHidden= */ true));
    }

    void commitRound(Standby standby, RoundCommands.CommitRound command) {
        ReadChanges.Changes changes = command.changes();
        List<PartitionState> targets = checkCopies(standby, command.copies(), /* isHidden= */ false);
        Map<TableId, FollowedTables.Table> changed = new LinkedHashMap<>();
        for (ReadChanges.TableChange change : changes.changedTables()) {
            boolean isHidden = change.mode() != ReadChanges.CopyMode.INCREMENTAL;
            FollowedTables.Table table = tables.getTable(standby.databaseId(), change.id(), isHidden);
            if (!isHidden) {
                checkRemovals(context.catalog().getTable(table.id()), change);
            }
            changed.put(change.id(), table);
        }

        // Names are freed before they are taken, and replicas learn of a schema before its rows.
        removeObsoleteTables(standby.databaseId(), changes, changed);
        if (changes.views() != null) {
            retainViews(standby.databaseId(), changes.views());
        }
        renameTables(changes, changed);
        for (ReadChanges.TableChange change : changes.changedTables()) {
            TableState table = context.catalog()
                    .getTable(requireNonNull(changed.get(change.id())).id());
            if (table.isStaged()) {
                context.catalog().activateStagedTable(table, standby.databaseId());
                context.labels()
                        .getBackups()
                        .addFollowedTable(
                                table,
                                changes.source().labelDatabaseIds(),
                                changes.source().epochMillis());
            }
            preparer.replaceDefinition(table, TablePreparer.adaptDefinition(standby, change.definition()));
        }
        commitCopies(command.copies(), targets);
        recordVersions(command.copies());
        if (changed.values().stream().anyMatch(FollowedTables.Table::isHidden)) {
            context.labels().getBackups().removeDeletedTables();
        }
        changes.changedTables().forEach(change -> applyRemovals(requireNonNull(changed.get(change.id())), change));
        if (changes.views() != null) {
            addViews(standby.databaseId(), changes.views());
        }
        for (ReadChanges.TableJobs jobs : changes.jobs()) {
            tables.findTable(standby.databaseId(), jobs.tableId(), /* isHidden= */ false)
                    .filter(table -> !table.routineLoads().equals(jobs.routineLoads()))
                    .ifPresent(table -> tables.putTable(table.withRoutineLoads(jobs.routineLoads())));
        }
    }

    /// Gives the views of the database the current users of their definers' names.
    void bindViews(DatabaseId databaseId) {
        List<ViewDefinition> views =
                listViews(databaseId).stream().map(ViewDescriptor::definition).toList();
        retainViews(databaseId, views);
        addViews(databaseId, views);
    }

    /// Returns the partition of each copy.
    private List<PartitionState> checkCopies(
            Standby standby, List<RoundCommands.PartitionCopy> copies, boolean isHidden) {
        List<PartitionState> targets = new ArrayList<>();
        for (RoundCommands.PartitionCopy copy : copies) {
            FollowedTables.Table table = tables.getTable(standby.databaseId(), copy.sourceTableId(), isHidden);
            targets.add(tables.findTarget(table, copy.change())
                    .orElseThrow(() -> createAbortError("it lacks a partition")));
            if (!copy.commits().stream().allMatch(context.committer()::canCommit)) {
                throw createAbortError("a node of the standby restarted, or a replica moved");
            }
        }
        return targets;
    }

    private static CinderException createAbortError(String reason) {
        return new CinderException(ErrorCode.TRANSACTION_ABORTED, "The round cannot commit: " + reason);
    }

    /// The source has released the removals of its purges, but the standby keeps them until its own.
    private void checkRemovals(TableState table, ReadChanges.TableChange change) {
        Map<Integer, Column> columns =
                Maps.uniqueIndex(change.definition().schema().columns(), Column::id);
        for (Column column : table.getDescriptor().getSchema().columns()) {
            Column changed = columns.get(column.id());
            boolean isPlainString = column.type().getPhysicalType() == PhysicalType.STRING
                    && !column.type().isNested();
            if (changed == null
                    || changed.nullable() != column.nullable()
                    || !(isPlainString || changed.type().equals(column.type()))) {
                context.removals().checkColumnDroppable(table.getId(), column);
            }
        }
        // The limit only has to end the growth, so one round may exceed it.
        change.removals().stream()
                .limit(2)
                .forEach(removal -> context.removals().checkCapacity(table, removal.removal()));
    }

    private void commitCopies(List<RoundCommands.PartitionCopy> copies, List<PartitionState> targets) {
        for (int copyIndex = 0; copyIndex < copies.size(); copyIndex++) {
            RoundCommands.PartitionCopy copy = copies.get(copyIndex);
            for (CommitTransaction commit : copy.commits()) {
                CommitTransaction.Response response = context.committer().commitTransaction(commit);
                checkState(
                        response instanceof CommitTransaction.Committed, "A checked commit has response=%s", response);
            }
            ReadChanges.PartitionChange change = copy.change();
            PartitionState target = targets.get(copyIndex);
            long[] versions = Arrays.copyOf(
                    tables.findPartition(target).orElseThrow().sourceVersions(),
                    change.stripes().tabletCount());
            for (int index = 0; index < change.indexes().length; index++) {
                versions[change.indexes()[index]] = change.versions()[index];
            }
            tables.putPartition(target, new FollowedTables.Partition(change.id(), versions));
        }
    }

    /// A commit records one version of each tablet, and earlier snapshots need the further ones too.
    private void recordVersions(List<RoundCommands.PartitionCopy> copies) {
        List<TabletManifest> parts = copies.stream()
                .flatMap(copy -> copy.commits().stream())
                .flatMap(commit -> commit.tablets().stream())
                .toList();
        boolean keepsHistory = parts.stream()
                        .mapToLong(part -> part.restoredVersion() - part.baseVersion())
                        .sum()
                <= MAX_RECORDED_VERSION_COUNT;
        Set<TableState> endedTables = new LinkedHashSet<>();
        for (TabletManifest part : parts) {
            TabletState tablet = context.tablets().findTablet(part.tabletId()).orElseThrow();
            if (keepsHistory) {
                context.versionHistory()
                        .addChange(
                                Collections.nCopies((int) (part.restoredVersion() - part.baseVersion() - 1), tablet));
            } else {
                endedTables.add(tablet.getPartition().getTable());
            }
        }
        endedTables.forEach(context.catalog()::endHistory);
    }

    /// Only the tables that the database had before it became a standby enter the recycle bin. A followed one lacks the
    /// changes between the last round and its drop.
    private void removeObsoleteTables(
            DatabaseId databaseId, ReadChanges.Changes changes, Map<TableId, FollowedTables.Table> changed) {
        Set<TableId> sourceIds = Set.copyOf(Lists.transform(changes.tables(), ReadChanges.TableSummary::id));
        Set<TableId> keptIds = new HashSet<>();
        Set<TableId> followedIds = new HashSet<>();
        for (FollowedTables.Table table : tables.listTables(databaseId)) {
            FollowedTables.Table current = changed.get(table.sourceId());
            if (current != null
                    ? current.id().equals(table.id())
                    : !table.isHidden() && sourceIds.contains(table.sourceId())) {
                keptIds.add(table.id());
            } else if (table.isHidden()) {
                tables.discardHiddenTable(table);
            } else {
                tables.removeRecord(table);
                followedIds.add(table.id());
            }
        }
        context.catalog()
                .streamTables()
                .filter(table ->
                        table.getDescriptor().databaseId().equals(databaseId) && !keptIds.contains(table.getId()))
                .toList()
                .forEach(table -> context.recycleBin()
                        .dropTable(table, DropCause.DROP_TABLE, followedIds.contains(table.getId())));
    }

    private void renameTables(ReadChanges.Changes changes, Map<TableId, FollowedTables.Table> changed) {
        Map<TableState, String> names = new LinkedHashMap<>();
        for (ReadChanges.TableChange change : changes.changedTables()) {
            TableState table = context.catalog()
                    .getTable(requireNonNull(changed.get(change.id())).id());
            if (!table.getDescriptor().getName().equals(change.definition().name())) {
                names.put(table, change.definition().name());
            }
        }
        if (!names.isEmpty()) {
            context.catalog().setTableNames(names);
        }
    }

    /// Replaces and drops partitions, and adds reverts and deletes.
    private void applyRemovals(FollowedTables.Table followed, ReadChanges.TableChange change) {
        TableState table = context.catalog().getTable(followed.id());
        for (PartitionState staged : tables.listStagedPartitions(followed)) {
            table.findPartition(staged.getKey()).ifPresent(this::dropPartition);
            context.recycleBin().overwritePartition(staged);
        }
        if (change.partitionKeys() != null) {
            Set<Long> keys = Set.copyOf(change.partitionKeys());
            table.copyPartitions().stream()
                    .filter(partition -> !keys.contains(partition.getKey()))
                    .forEach(this::dropPartition);
        }
        for (ReadChanges.Removal source : change.removals()) {
            var removal = new RowRemoval(
                    RestoredTransactionIds.mapIds(source.removal().transactions()),
                    source.removal().predicate());
            List<TabletId> excludedIds = source.excludedKeys().stream()
                    .flatMap(key -> table.findPartition(key).stream())
                    .flatMap(partition -> partition.listAllTablets().stream())
                    .map(TabletState::getId)
                    .toList();
            context.removals().addRemoval(table, removal.excludeTablets(excludedIds));
        }
        if (!followed.isHidden()
                && change.removals().stream()
                        .anyMatch(removal -> !removal.removal().isRevert())) {
            context.catalog().getDeletedLoads().addUncountedDelete(table);
        }
        if (followed.isHidden() || !followed.stagedIds().isEmpty() || change.isPurged()) {
            FollowedTables.Table visible = followed.withCopy(null, Map.of());
            tables.putTable(
                    change.isPurged()
                            ? visible.withPurgeDueIndex(context.store().getLogIndex())
                            : visible);
        }
    }

    /// Bypasses the recycle bin, like the drop of a followed table.
    private void dropPartition(PartitionState partition) {
        if (partition.hasCommits()) {
            context.recycleBin().dropPartition(partition, DropCause.DROP_PARTITION, /* force= */ true);
        } else {
            context.tablets().dropUnusedPartition(partition);
        }
    }

    private List<ViewDescriptor> listViews(DatabaseId databaseId) {
        return context.catalog().getViews().listViews().stream()
                .filter(view -> view.databaseId().equals(databaseId))
                .toList();
    }

    private void retainViews(DatabaseId databaseId, List<ViewDefinition> views) {
        Set<ViewDescriptor> retained = Set.copyOf(Lists.transform(views, view -> bindView(databaseId, view)));
        List<ViewDescriptor> obsolete = listViews(databaseId).stream()
                .filter(view -> !retained.contains(view))
                .toList();
        obsolete.forEach(context.catalog().getViews()::removeView);
        if (!obsolete.isEmpty()) {
            context.catalog().advanceVersion();
        }
    }

    private void addViews(DatabaseId databaseId, List<ViewDefinition> views) {
        Set<ViewDescriptor> existing = Set.copyOf(listViews(databaseId));
        List<ViewDescriptor> added = views.stream()
                .map(view -> bindView(databaseId, view))
                .filter(view -> !existing.contains(view))
                .toList();
        added.forEach(context.catalog().getViews()::addView);
        if (!added.isEmpty()) {
            context.catalog().advanceVersion();
        }
    }

    private ViewDescriptor bindView(DatabaseId databaseId, ViewDefinition view) {
        return new ViewDescriptor(
                databaseId, view.withDefinerCreationIndex(context.users().getCreationIndex(view.definer())));
    }
}
