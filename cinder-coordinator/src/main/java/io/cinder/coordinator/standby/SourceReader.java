package io.cinder.coordinator.standby;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.cinder.coordinator.catalog.BucketSetState;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.label.LabelBackups;
import io.cinder.coordinator.label.LabelLog;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.ViewDefinition;
import io.cinder.protocol.backup.ReadBackupLabels;
import io.cinder.protocol.metadata.DatabaseDescriptor;
import io.cinder.protocol.metadata.MaterializedView;
import io.cinder.protocol.metadata.RewrittenRange;
import io.cinder.protocol.metadata.ViewDescriptor;
import io.cinder.protocol.routine.RoutineLoadBackup;
import io.cinder.protocol.routine.RoutineLoadJob;
import io.cinder.protocol.standby.LocateRows;
import io.cinder.protocol.standby.ReadChanges;
import io.cinder.protocol.standby.ReadSourceLabels;
import io.cinder.protocol.standby.SourcePosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;

/// Answers the reads of a standby. It changes nothing, and is confined to the event loop.
record SourceReader(StandbyContext context, SourceDatabases sources) {
    void registerHandlers(HandlerRegistry handlers) {
        handlers.addRead(ReadChanges.class, this::readChanges);
        handlers.addRead(LocateRows.class, this::locateRows);
        handlers.addRead(ReadSourceLabels.class, this::readLabels);
    }

    private ReadChanges.Changes readChanges(ReadChanges request) {
        CatalogState catalog = context.catalog();
        SourcePosition since = request.since();
        DatabaseDescriptor database =
                since == null ? catalog.getCatalog().getDatabase(request.databaseName()) : getUnchangedDatabase(since);
        SourceDatabases.Source source = sources.getSource(database);
        long sinceIndex = since == null ? 0 : since.getLogIndex();
        boolean hasCatalogChange = catalog.getVersion() > sinceIndex;
        LabelLog labelLog = context.labels().getLog();
        boolean hasLabelLog =
                since != null && since.term() == source.term() && labelLog.hasEntriesAfter(since.labelNumber());
        List<TableState> tables = catalog.streamTables()
                .filter(table -> table.getDescriptor().databaseId().equals(database.id()))
                .toList();
        if (hasCatalogChange) {
            tables.forEach(this::checkSupported);
        }
        var collector = new ChangeCollector(context, sources, request);
        List<ReadChanges.TableSummary> summaries = new ArrayList<>();
        for (TableState table : tables) {
            boolean isIncremental = collector.addTable(table);
            summaries.add(new ReadChanges.TableSummary(
                    table.getId(),
                    table.getRemovalCount(),
                    !hasLabelLog || (!isIncremental && !isCreatedAfter(table, sinceIndex))));
        }
        return new ReadChanges.Changes(
                new SourcePosition(
                        requireNonNull(context.leaderHistory().getNewestPosition()),
                        context.store().getStamp().epochMillis(),
                        database.id(),
                        source.term(),
                        labelLog.getLastNumber(),
                        context.labels().getBackups().getKeyDatabaseIds(database.id())),
                summaries,
                collector.listChanges(),
                hasCatalogChange ? listViews(database.id()) : null,
                hasCatalogChange ? listMaterializedViewNames(tables) : null,
                exportJobs(source, tables),
                collector.getProgressByTable());
    }

    private DatabaseDescriptor getUnchangedDatabase(SourcePosition seen) {
        DatabaseDescriptor database = sources.getDatabase(seen);
        if (!sources.hasPosition(seen.position())) {
            throw new CinderException(
                    ErrorCode.IDENTITY_MISMATCH,
                    "The source's coordinators were recovered, and may have lost commits that the standby has; promote the standby with FORCE, or drop it and create it again");
        }
        return database;
    }

    private void checkSupported(TableState table) {
        String name = table.getDescriptor().getName();
        if (context.labels().getBackups().getSuccessions().hasSuccessor(table.getId())) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "A standby cannot follow table '%s', whose labels a restored copy has replaced; drop that table in the source"
                            .formatted(name));
        }
    }

    private boolean isCreatedAfter(TableState table, long logIndex) {
        return table.findCreation()
                        .filter(creation -> creation.logIndex() > logIndex)
                        .isPresent()
                && !context.labels().getBackups().isRestored(table.getId());
    }

    private List<ViewDefinition> listViews(DatabaseId databaseId) {
        return context.catalog().getCatalog().views().stream()
                .filter(view -> view.databaseId().equals(databaseId))
                .map(ViewDescriptor::definition)
                .toList();
    }

    private static List<String> listMaterializedViewNames(List<TableState> tables) {
        return tables.stream()
                .flatMap(table -> table.getDescriptor().materializedViews().stream())
                .map(MaterializedView::name)
                .toList();
    }

    /// The jobs that the fence has paused still count as running.
    private List<ReadChanges.TableJobs> exportJobs(SourceDatabases.Source source, List<TableState> tables) {
        Set<Long> pausedIds =
                source.fence() == null ? Set.of() : Set.copyOf(source.fence().pausedJobIds());
        Set<TableId> tableIds = context.routineLoads().collectTablesWithOffsets();
        List<ReadChanges.TableJobs> result = new ArrayList<>();
        for (TableState table : tables) {
            if (tableIds.contains(table.getId())) {
                RoutineLoadBackup exported = context.routineLoads().exportJobs(table.getId());
                List<RoutineLoadJob> jobs = exported.jobs().stream()
                        .map(job -> pausedIds.contains(job.getId())
                                ? job.withState(RoutineLoadJob.State.RUNNING, "", job.changeEpochMillis())
                                : job)
                        .toList();
                result.add(new ReadChanges.TableJobs(table.getId(), new RoutineLoadBackup(jobs, exported.offsets())));
            }
        }
        return result;
    }

    private LocateRows.Response locateRows(LocateRows request) {
        return new LocateRows.Response(request.partitions().stream()
                .map(partition -> locatePartition(request.source(), partition))
                .toList());
    }

    private LocateRows.PartitionRows locatePartition(SourcePosition source, LocateRows.Partition request) {
        ReadChanges.PartitionChange change = request.change();
        PartitionState partition = context.tablets()
                .findTablet(change.firstTabletId())
                .filter(tablet -> tablet.getTableDescriptor().databaseId().equals(source.databaseId()))
                .orElseThrow(() -> new CinderException(
                        ErrorCode.TRANSACTION_ABORTED, "The source has erased a partition during the round"))
                .getPartition();
        List<LocateRows.Rows> rows = new ArrayList<>();
        for (int index = 0; index < change.indexes().length; index++) {
            TabletState tablet = partition.getTablets().get(change.indexes()[index]);
            long afterVersion = Math.max(request.afterVersions()[index], tablet.getRewrittenVersion());
            if (afterVersion < change.versions()[index]) {
                rows.add(describeRows(
                        source, index, tablet, new long[] {afterVersion + 1, change.versions()[index] + 1}));
            }
        }
        int rewrittenCount = 0;
        for (BucketSetState set : partition.getBucketSets()) {
            long[] versionRanges = selectRewrittenVersions(set, request);
            for (TabletState tablet : versionRanges.length == 0 ? List.<TabletState>of() : set.getTablets()) {
                rows.add(describeRows(source, rewrittenCount++ % change.indexes().length, tablet, versionRanges));
            }
        }
        return new LocateRows.PartitionRows(rows);
    }

    /// Returns the ranges of the set's own versions that hold requested versions of load tablets.
    private static long[] selectRewrittenVersions(BucketSetState set, LocateRows.Partition request) {
        RangeSet<Long> versions = TreeRangeSet.create();
        for (BucketSetState.CommittedRange committed : set.getRanges()) {
            RewrittenRange range = committed.range();
            int index = Arrays.binarySearch(request.change().indexes(), range.sourceIndex());
            if (index >= 0) {
                long first = Math.max(range.firstVersion(), request.afterVersions()[index] + 1);
                long last = Math.min(range.lastVersion(), request.change().versions()[index]);
                if (first <= last) {
                    versions.add(Range.closedOpen(first + range.getVersionShift(), last + range.getVersionShift() + 1));
                }
            }
        }
        return versions.asRanges().stream()
                .flatMapToLong(range -> LongStream.of(range.lowerEndpoint(), range.upperEndpoint()))
                .toArray();
    }

    private LocateRows.Rows describeRows(
            SourcePosition source, int changeIndex, TabletState tablet, long[] versionRanges) {
        List<NodeRecord> holders = Lists.transform(tablet.getPlacement().getCurrentNodeIds(), context.nodes()::getNode);
        // Any node reads remote rows, and a dead one may be back before the coordinators know it.
        List<NodeRecord> alive = holders.stream().filter(NodeRecord::isAlive).toList();
        return new LocateRows.Rows(
                changeIndex,
                tablet.getId(),
                versionRanges,
                tablet.getRemoteRanges(),
                (alive.isEmpty() ? holders : alive)
                        .stream().map(node -> node.descriptor().address()).toList(),
                tablet.getTableDescriptor().getSchema().isKeyTable()
                        ? new LocateRows.KeyScope(
                                context.removals()
                                        .getRemovalsAt(
                                                tablet.getTableDescriptor().id(), source.getLogIndex()),
                                tablet.getBucketAt(source.getLogIndex()))
                        : null);
    }

    private ReadBackupLabels.Page readLabels(ReadSourceLabels request) {
        SourcePosition source = request.source();
        if (sources.getSource(getUnchangedDatabase(source)).term() != source.term()) {
            throw new CinderException(ErrorCode.TRANSACTION_ABORTED, "The source was enabled again during the round");
        }
        Map<TableId, LabelBackups.TableAtSnapshot> tables = new HashMap<>();
        for (ReadChanges.TableSummary summary : request.tables()) {
            // The labels of a dropped table may be deleted, and a purge may have erased rows of the snapshot.
            if (context.catalog()
                    .findTable(summary.id())
                    .filter(table -> table.getPurgeIndex() <= source.getLogIndex())
                    .isEmpty()) {
                throw new CinderException(
                        ErrorCode.TRANSACTION_ABORTED, "The source has dropped or purged a table during the round");
            }
            tables.put(
                    summary.id(),
                    new LabelBackups.TableAtSnapshot(
                            summary.removalCount(),
                            context.removals().getRevertsAfter(summary.id(), source.getLogIndex()),
                            this::findPartitionKey,
                            context.history()::getCommitKind));
        }
        LabelBackups backups = context.labels().getBackups();
        if (request.fromKey() != null) {
            return backups.readPage(request.fromKey().bytes(), source.getLogIndex(), tables);
        }
        long throughNumber = Math.min(source.labelNumber(), request.afterNumber() + ReadSourceLabels.LOG_PAGE_SIZE);
        List<byte[]> keys =
                context.labels().getLog().readKeys(source.databaseId(), request.afterNumber(), throughNumber);
        return new ReadBackupLabels.Page(backups.readLabels(keys, source.getLogIndex(), tables), new byte[0]);
    }

    private Optional<Long> findPartitionKey(TabletId tabletId) {
        return context.tablets()
                .findTablet(tabletId)
                .map(TabletState::getPartition)
                .filter(partition -> !partition.isDropped())
                .map(PartitionState::getKey);
    }
}
