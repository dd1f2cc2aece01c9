package io.cinder.coordinator.standby;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.ddl.CatalogLimits;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.SizeLimit;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.codec.TypeId;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.metadata.DatabaseDescriptor;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.standby.FenceSource;
import io.cinder.protocol.standby.ListStandbys;
import io.cinder.protocol.standby.ReadChanges;
import io.cinder.protocol.standby.RoundCommands;
import io.cinder.protocol.standby.RoundId;
import io.cinder.protocol.standby.RunRound;
import io.cinder.protocol.standby.Standby;
import io.cinder.protocol.standby.StandbyCommand;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.LoadSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// The standby databases of this cluster, from their creation to their promotion. Confined to the event loop.
public final class Standbys {
    /// Each has a round running at most times.
    private static final SizeLimit STANDBY_COUNT = new SizeLimit("The count of standbys", 64, "drop one");

    private static final int MAX_ERROR_LENGTH = 1_000;

    /// Starts the round after `previous`.
    @TypeId(2085)
    record BeginRound(RoundId previous, NodeIncarnation driver) implements Command<Empty> {}

    /// Ends a round that has not committed, or records why the source is not fenced yet.
    @TypeId(2086)
    record RecordFailure(RoundId round, String error) implements Command<Empty> {}

    /// Drains the next label page of an ended round, and completes a promotion after the last.
    @TypeId(2087)
    record DrainLabels(RoundId round) implements Command<Empty> {}

    /// Records that the source of a forced promotion is read-only.
    @TypeId(2088)
    record ConfirmFence(RoundId round) implements Command<Empty> {}

    private final StandbyContext context;
    private final CatalogState catalog;
    private final SourceDatabases sources;
    private final FollowedTables tables;
    private final StagedLabels labels;
    private final TablePreparer preparer;
    private final RoundCommitter committer;
    private final StoredMap<Standby> storedStandbys;
    private final Map<DatabaseId, Standby> standbys = new TreeMap<>();

    public Standbys(StandbyContext context) {
        this.context = context;
        catalog = context.catalog();
        sources = new SourceDatabases(context);
        tables = new FollowedTables(context);
        labels = new StagedLabels(context, tables);
        preparer = new TablePreparer(context, tables);
        committer = new RoundCommitter(context, tables, preparer);
        storedStandbys = context.store().openMap(RecordType.STANDBY, Standby.class);
        storedStandbys.forEachValue(this::indexStandby);
    }

    public void registerHandlers(HandlerRegistry handlers) {
        new SourceReader(context, sources).registerHandlers(handlers);
        new WriteGuard(context, standbys::containsKey).registerChecks(handlers);
        registerStatements(handlers);
        registerRoundCommands(handlers);
        handlers.addLeaderTask(term -> new RoundScheduler(term, context.nodes(), this));
        handlers.addGauge(
                "standby_sync_time_seconds",
                "The Unix time through which all standby databases have the commits of their sources; 0 without one",
                () -> streamStandbys(Standby.Phase.FOLLOWING)
                                .mapToLong(Standby::getSyncEpochMillis)
                                .min()
                                .orElse(0)
                        / 1000);
        handlers.addGauge(
                "unfenced_sources",
                "Promoted databases whose former sources may still take loads",
                () -> streamStandbys(Standby.Phase.FENCING).count());
    }

    private void registerStatements(HandlerRegistry handlers) {
        handlers.addRead(ListStandbys.class, _ -> listStatuses());
        handlers.addCommand(FenceSource.class, sources::fenceSource);
        handlers.addDdlCommand(StandbyCommand.SetSource.class, command -> {
            Feature.STANDBYS.checkEnabled(context.store().getFeatureLevel());
            sources.setEnabled(command);
        });
        handlers.addDdlCommand(StandbyCommand.CreateStandby.class, this::createStandby);
        handlers.addDdlCommand(
                StandbyCommand.AlterStandby.class,
                command -> putStandby(getStandby(command.databaseName()).withAddresses(command.addresses())));
        handlers.addDdlCommand(StandbyCommand.DropStandby.class, this::dropStandby);
        handlers.addDdlCommand(StandbyCommand.PromoteStandby.class, this::promoteStandby);
    }

    private void registerRoundCommands(HandlerRegistry handlers) {
        handlers.addInternalCommand(
                BeginRound.class,
                command -> findStandby(command.previous())
                        .filter(this::canBeginRound)
                        .ifPresent(standby -> putStandby(standby.beginRound(
                                command.driver(), context.store().getStamp().epochMillis()))));
        handlers.addInternalCommand(
                RecordFailure.class,
                command -> findStandby(command.round())
                        .filter(standby -> standby.round().driver() != null || standby.phase() == Standby.Phase.FENCING)
                        .ifPresent(standby ->
                                abortRound(standby, Ascii.truncate(command.error(), MAX_ERROR_LENGTH, "..."))));
        handlers.addInternalCommand(
                DrainLabels.class,
                command -> findStandby(command.round())
                        .filter(standby -> standby.round().driver() == null)
                        .ifPresent(this::drainLabels));
        handlers.addInternalCommand(
                ConfirmFence.class,
                command -> findStandby(command.round())
                        .filter(standby -> standby.phase() == Standby.Phase.FENCING)
                        .ifPresent(this::removeStandby));
        handlers.addCommand(
                RoundCommands.PrepareTable.class,
                command -> preparer.prepareTable(getRunning(command.round()), command));
        handlers.addCommand(RoundCommands.CommitHiddenRows.class, command -> {
            committer.commitHiddenRows(getRunning(command.round()), command.copies());
            return Empty.INSTANCE;
        });
        handlers.addCommand(RoundCommands.StageLabels.class, command -> {
            labels.addPage(getRunning(command.round()).databaseId(), command.pageIndex(), command.labels());
            return Empty.INSTANCE;
        });
        handlers.addCommand(RoundCommands.RecordProgress.class, command -> {
            Standby standby = getRunning(command.round());
            command.progressByTable()
                    .forEach((sourceId, progress) -> tables.findTable(
                                    standby.databaseId(), sourceId, /* isHidden= */ true)
                            .ifPresent(table -> tables.putTable(table.withProgress(progress))));
            abortRound(standby, "");
            return Empty.INSTANCE;
        });
        handlers.addCommand(RoundCommands.CommitRound.class, this::commitRound);
        handlers.addPrecondition(BeginTransaction.class, begin -> {
            // Nothing would abort the transaction of an ended round.
            if (begin.source() == LoadSource.STANDBY
                    && standbys.values().stream()
                            .noneMatch(standby -> standby.round().driver() != null
                                    && standby.getRoundId().toUserName().equals(begin.userName()))) {
                throw createEndedRoundError();
            }
        });
    }

    private Stream<Standby> streamStandbys(Standby.Phase phase) {
        return standbys.values().stream().filter(standby -> standby.phase() == phase);
    }

    Collection<Standby> getStandbys() {
        return Collections.unmodifiableCollection(standbys.values());
    }

    boolean hasLabelPages(Standby standby) {
        return labels.hasPages(standby.databaseId());
    }

    boolean canBeginRound(Standby standby) {
        return standby.phase() == Standby.Phase.FOLLOWING
                && standby.round().driver() == null
                && !hasLabelPages(standby);
    }

    RunRound describeRound(Standby standby, int pageTabletCount) {
        Standby.Cursor cursor = standby.cursor();
        return new RunRound(
                standby,
                new ReadChanges(
                        catalog.findDatabase(standby.databaseId()).orElseThrow().name(),
                        cursor == null ? null : cursor.source(),
                        tables.listTables(standby.databaseId()).stream()
                                .map(table -> new ReadChanges.KnownTable(
                                        table.sourceId(),
                                        table.copyPosition(),
                                        catalog.getTable(table.id())
                                                .getDescriptor()
                                                .getSchema()
                                                .bucketCount(),
                                        table.progress()))
                                .toList(),
                        pageTabletCount));
    }

    private void createStandby(StandbyCommand.CreateStandby command) {
        Feature.STANDBYS.checkEnabled(context.store().getFeatureLevel());
        STANDBY_COUNT.checkValue(standbys.size() + 1L);
        String name = command.databaseName();
        Optional<DatabaseDescriptor> existing = catalog.getCatalog().findDatabase(name);
        if (existing.isEmpty()) {
            CatalogLimits.checkNewDatabase(catalog.getCatalog(), name);
            catalog.addDatabase(name);
        } else if (sources.isFenced(existing.get().id())
                && !standbys.containsKey(existing.get().id())) {
            sources.removeSource(existing.get().id());
        } else {
            throw new CinderException(
                    ErrorCode.ALREADY_EXISTS,
                    "Database '%s' already exists; only one that SHOW STANDBY lists as FENCED can become a standby"
                            .formatted(name));
        }
        putStandby(new Standby(
                catalog.getCatalog().getDatabase(name).id(),
                command.requestId(),
                command.addresses(),
                command.replicaCount(),
                Standby.Phase.FOLLOWING,
                // The numbers exceed those of any earlier standby of the database.
                new Standby.Round(context.store().getLogIndex(), null, 0),
                null,
                "",
                "",
                context.store().getStamp().epochMillis()));
    }

    private void dropStandby(StandbyCommand.DropStandby command) {
        Standby standby = getStandby(command.databaseName());
        if (standby.phase() == Standby.Phase.FENCING) {
            removeStandby(standby);
        } else if (standby.phase() == Standby.Phase.FOLLOWING) {
            stopFollowing(standby, Standby.Phase.STOPPING, command.userName());
        }
    }

    private void promoteStandby(StandbyCommand.PromoteStandby command) {
        DatabaseId databaseId =
                catalog.getCatalog().getDatabase(command.databaseName()).id();
        StandbyCommand.Fence fence = command.fence();
        if (fence == null && sources.isFenced(databaseId)) {
            sources.removeFence(databaseId);
            return;
        }
        Standby standby = getStandby(command.databaseName());
        if (standby.phase() != Standby.Phase.FOLLOWING) {
            return;
        }
        Standby.Cursor cursor = standby.cursor();
        if (cursor == null) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Standby '%s' has not finished its first copy".formatted(command.databaseName()));
        }
        if (fence != null && !fence.isReachedBy(standby)) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Standby '%s' lacks the last commits of its source".formatted(command.databaseName()));
        }
        stopFollowing(standby, fence == null ? Standby.Phase.FORCING : Standby.Phase.PROMOTING, command.userName());
    }

    private void stopFollowing(Standby standby, Standby.Phase phase, String userName) {
        Standby stopped = abortRound(standby, "").withPhase(phase, userName);
        putStandby(stopped);
        drainLabels(stopped);
    }

    private Empty commitRound(RoundCommands.CommitRound command) {
        Standby standby = getRunning(command.round());
        committer.commitRound(standby, command);
        ReadChanges.Changes changes = command.changes();
        List<String> omittedViewNames = Objects.requireNonNullElse(
                changes.omittedViewNames(),
                standby.cursor() == null ? List.of() : standby.cursor().omittedViewNames());
        Standby advanced = standby.endRound(
                new Standby.Cursor(
                        changes.source(),
                        standby.round().number(),
                        standby.round().startEpochMillis(),
                        omittedViewNames),
                "");
        putStandby(advanced);
        // Those of failed attempts and of tablets without rows remain.
        abortTransactions(standby);
        labels.markCommitted(standby.databaseId());
        drainLabels(advanced);
        return Empty.INSTANCE;
    }

    private Standby abortRound(Standby standby, String error) {
        abortTransactions(standby);
        tables.discardStagedPartitions(standby.databaseId());
        Standby ended = standby.endRound(standby.cursor(), error);
        putStandby(ended);
        return ended;
    }

    private void abortTransactions(Standby standby) {
        String userName = standby.getRoundId().toUserName();
        context.transactions().getTransactions().stream()
                .filter(open -> open.request().source() == LoadSource.STANDBY
                        && open.request().userName().equals(userName))
                .toList()
                .forEach(open -> context.transactions().abortTransaction(open, "The round of the standby has ended"));
    }

    private void drainLabels(Standby standby) {
        labels.drainPage(standby.databaseId());
        if (standby.isEnding() && !hasLabelPages(standby)) {
            finishFollowing(standby);
        }
    }

    /// Turns the followed tables into ordinary ones.
    private void finishFollowing(Standby standby) {
        DatabaseId databaseId = standby.databaseId();
        tables.listTables(databaseId).stream()
                .filter(FollowedTables.Table::isHidden)
                .forEach(tables::discardHiddenTable);
        List<FollowedTables.Table> followed = tables.listTables(databaseId);
        Map<TableId, TableId> idsBySource =
                followed.stream().collect(Collectors.toMap(FollowedTables.Table::sourceId, FollowedTables.Table::id));
        List<Long> runningJobIds = new ArrayList<>();
        for (FollowedTables.Table table : followed) {
            runningJobIds.addAll(context.routineLoads()
                    .addPausedJobs(
                            catalog.getTable(table.id()).getDescriptor(),
                            table.routineLoads(),
                            standby.ownerName(),
                            idsBySource,
                            "The job was copied from the source of a standby"));
            context.labels()
                    .getBackups()
                    .advanceSnapshotTime(
                            table.id(),
                            requireNonNull(standby.cursor()).source().epochMillis());
            tables.removeRecord(table);
        }
        committer.bindViews(databaseId);
        if (standby.phase() == Standby.Phase.FORCING) {
            putStandby(standby.withPhase(Standby.Phase.FENCING, standby.ownerName()));
        } else {
            removeStandby(standby);
        }
        if (standby.phase() == Standby.Phase.STOPPING) {
            sources.startTerm(
                    databaseId, new SourceDatabases.Fence(context.store().getLogIndex(), standby.id(), runningJobIds));
        } else {
            sources.startTerm(databaseId, null);
            context.routineLoads().resumeJobs(runningJobIds);
        }
    }

    private ListStandbys.Response listStatuses() {
        return new ListStandbys.Response(catalog.getCatalog().databases().stream()
                .filter(database -> standbys.containsKey(database.id())
                        || sources.findSource(database.id()).isPresent())
                .sorted(Comparator.comparing(DatabaseDescriptor::name))
                .map(database -> new ListStandbys.Status(
                        database.name(),
                        standbys.get(database.id()),
                        !catalog.isReadOnly(database.id()),
                        listUnpurgedTableNames(database.id())))
                .toList());
    }

    private List<String> listUnpurgedTableNames(DatabaseId databaseId) {
        return tables.listTables(databaseId).stream()
                .filter(table ->
                        table.purgeDueIndex() > catalog.getTable(table.id()).getPurgeIndex())
                .map(table -> catalog.getTable(table.id()).getDescriptor().getName())
                .toList();
    }

    private Standby getStandby(String databaseName) {
        return Optional.ofNullable(standbys.get(
                        catalog.getCatalog().getDatabase(databaseName).id()))
                .orElseThrow(() -> new CinderException(
                        ErrorCode.INVALID_ARGUMENT, "Database '%s' is no standby".formatted(databaseName)));
    }

    private Optional<Standby> findStandby(RoundId round) {
        return Optional.ofNullable(standbys.get(round.databaseId()))
                .filter(standby -> standby.getRoundId().equals(round));
    }

    private Standby getRunning(RoundId round) {
        return findStandby(round)
                .filter(standby -> standby.round().driver() != null)
                .orElseThrow(Standbys::createEndedRoundError);
    }

    private static CinderException createEndedRoundError() {
        return new CinderException(ErrorCode.TRANSACTION_ABORTED, "The round of the standby has ended");
    }

    private void putStandby(Standby standby) {
        storedStandbys.putValue(standby.databaseId().value(), standby);
        indexStandby(standby);
    }

    private void indexStandby(Standby standby) {
        standbys.put(standby.databaseId(), standby);
        if (standby.phase() != Standby.Phase.FENCING) {
            catalog.setReadOnlyReason(standby.databaseId(), "it is a standby");
        }
    }

    private void removeStandby(Standby standby) {
        standbys.remove(standby.databaseId());
        storedStandbys.deleteValue(standby.databaseId().value());
    }
}
