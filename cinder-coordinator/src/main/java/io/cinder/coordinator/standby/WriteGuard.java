package io.cinder.coordinator.standby;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.backup.SubmitBackup;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.correction.DeleteRows;
import io.cinder.protocol.correction.RevertLoads;
import io.cinder.protocol.ddl.AlterColumns;
import io.cinder.protocol.ddl.CreateTable;
import io.cinder.protocol.ddl.CreateView;
import io.cinder.protocol.ddl.DropDatabase;
import io.cinder.protocol.ddl.DropPartition;
import io.cinder.protocol.ddl.DropTable;
import io.cinder.protocol.ddl.DropView;
import io.cinder.protocol.ddl.RecoverEntry;
import io.cinder.protocol.ddl.RenameTable;
import io.cinder.protocol.ddl.SetBucketCount;
import io.cinder.protocol.ddl.SetTableProperties;
import io.cinder.protocol.ddl.TruncateTable;
import io.cinder.protocol.routine.CreateRoutineLoad;
import io.cinder.protocol.routine.RoutineLoadJob;
import io.cinder.protocol.routine.SetRoutineLoadState;
import io.cinder.protocol.twophase.BeginTwoPhase;
import io.cinder.protocol.view.CreateMaterializedView;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/// Refuses the commands that would change a standby or a fenced source. Confined to the event loop.
///
/// Loads are refused at their begin, by `TransactionCommands`, and the commit checks again.
record WriteGuard(StandbyContext context, Predicate<DatabaseId> isStandby) {
    void registerChecks(HandlerRegistry handlers) {
        CatalogState catalog = context.catalog();
        context.committer()
                .addCondition((transaction, _) -> catalog.isReadOnly(transaction.databaseId())
                                && transaction.request().source().changesRows()
                        ? Optional.of("The database has become read-only")
                        : Optional.empty());
        guardDatabase(handlers, CreateTable.class, CreateTable::databaseName);
        guardDatabase(handlers, DropTable.class, DropTable::databaseName);
        guardDatabase(handlers, RenameTable.class, RenameTable::databaseName);
        guardDatabase(handlers, TruncateTable.class, TruncateTable::databaseName);
        guardDatabase(handlers, DropPartition.class, DropPartition::databaseName);
        guardDatabase(handlers, CreateView.class, CreateView::databaseName);
        guardDatabase(handlers, DropView.class, DropView::databaseName);

        guardTable(handlers, AlterColumns.class, AlterColumns::tableId);
        guardTable(handlers, SetTableProperties.class, SetTableProperties::tableId);
        guardTable(handlers, SetBucketCount.class, SetBucketCount::tableId);
        guardTable(handlers, DeleteRows.class, DeleteRows::tableId);
        guardTable(handlers, CreateRoutineLoad.class, CreateRoutineLoad::tableId);
        guardTable(handlers, CreateMaterializedView.class, CreateMaterializedView::tableId);
        handlers.addPrecondition(
                RevertLoads.class, command -> command.loads().forEach(load -> checkTable(load.tableId())));
        handlers.addPrecondition(
                BeginTwoPhase.class,
                command -> Optional.ofNullable(command.databaseId()).ifPresent(catalog::checkWritable));
        handlers.addPrecondition(
                SetRoutineLoadState.class,
                command -> context.routineLoads()
                        .findJob(command.jobId())
                        .filter(_ -> command.state() == RoutineLoadJob.State.RUNNING)
                        .ifPresent(job -> checkTable(job.tableId())));
        handlers.addPrecondition(
                RecoverEntry.class,
                command -> Optional.ofNullable(context.recycleBin().getEntries().get(command.entryId()))
                        .filter(entry -> entry.table() != null)
                        .ifPresent(
                                entry -> catalog.checkWritable(entry.database().id())));
        handlers.addPrecondition(SubmitBackup.class, command -> {
            if (command.tableIds().stream()
                    .flatMap(id -> catalog.findTable(id).stream())
                    .map(table -> table.getDescriptor().databaseId())
                    .anyMatch(id -> isStandby.test(id) && catalog.isReadOnly(id))) {
                throw new CinderException(
                        ErrorCode.UNSUPPORTED,
                        "The backup of a standby would lack its Kafka offsets and its last labels; back up the source");
            }
        });
        handlers.addPrecondition(DropDatabase.class, command -> {
            if (catalog.getCatalog()
                    .findDatabase(command.name())
                    .filter(database -> isStandby.test(database.id()))
                    .isPresent()) {
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "Database '%s' is a standby; run DROP STANDBY first".formatted(command.name()));
            }
        });
    }

    private <C extends Command<?>> void guardDatabase(
            HandlerRegistry handlers, Class<C> type, Function<C, String> getName) {
        handlers.addPrecondition(
                type,
                command -> context.catalog()
                        .getCatalog()
                        .findDatabase(getName.apply(command))
                        .ifPresent(database -> context.catalog().checkWritable(database.id())));
    }

    private <C extends Command<?>> void guardTable(
            HandlerRegistry handlers, Class<C> type, Function<C, TableId> getId) {
        handlers.addPrecondition(type, command -> checkTable(getId.apply(command)));
    }

    private void checkTable(TableId tableId) {
        context.catalog()
                .findTable(tableId)
                .ifPresent(table ->
                        context.catalog().checkWritable(table.getDescriptor().databaseId()));
    }
}
