package io.cinder.server.sql;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.CurrentTimeDefault;
import io.cinder.core.schema.Partitioning;
import io.cinder.protocol.ddl.AlterColumns;
import io.cinder.protocol.ddl.CreateDatabase;
import io.cinder.protocol.ddl.CreateTable;
import io.cinder.protocol.ddl.DdlCommand;
import io.cinder.protocol.ddl.DropDatabase;
import io.cinder.protocol.ddl.DropPartition;
import io.cinder.protocol.ddl.DropTable;
import io.cinder.protocol.ddl.LabelChoice;
import io.cinder.protocol.ddl.RenameTable;
import io.cinder.protocol.ddl.SetBucketCount;
import io.cinder.protocol.ddl.SetTableProperties;
import io.cinder.protocol.ddl.TruncateTable;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.metadata.PartitionLiveNumber;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.user.Grant;
import io.cinder.protocol.user.Privilege;
import io.cinder.sql.statement.DdlStatement;
import io.cinder.sql.statement.LabelClause;
import io.cinder.sql.statement.PartitionNames;
import io.cinder.sql.statement.QualifiedName;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// Turns a DDL statement into one coordinator command. Each needs the ADMIN privilege on its object.
public final class DdlExecutor implements StatementExecutor<DdlStatement> {
    @Override
    public StatementResult executeStatement(DdlStatement statement, StatementContext context) {
        runCommand(statement, context);
        return statement instanceof DdlStatement.CreateTable create
                ? IgnoredHints.reportHints(create.ignoredHints(), context)
                : StatementResult.DONE;
    }

    /// Parses partition names again if another table has taken the name. That fails if no table has it.
    private static void runCommand(DdlStatement statement, StatementContext context) {
        while (true) {
            DdlCommand command = createCommand(statement, UUID.randomUUID(), context);
            try {
                context.callCoordinator(command);
                return;
            } catch (CinderException failure) {
                if (failure.getCode() != ErrorCode.TABLE_NOT_FOUND
                        || !(command instanceof DropPartition || command instanceof TruncateTable)) {
                    throw failure;
                }
            }
        }
    }

    private static DdlCommand createCommand(DdlStatement statement, UUID requestId, StatementContext context) {
        return switch (statement) {
            case DdlStatement.CreateDatabase create ->
                new CreateDatabase(requestId, authorizeDatabase(create.name(), context), create.ifNotExists());
            case DdlStatement.DropDatabase drop ->
                new DropDatabase(requestId, authorizeDatabase(drop.name(), context), drop.ifExists(), drop.force());
            case DdlStatement.CreateTable create ->
                new CreateTable(
                        requestId,
                        authorizeTable(create.table(), context),
                        TableProperties.createDefinition(
                                create,
                                context.takeSnapshot(List.of()).catalog().featureLevel()),
                        create.ifNotExists());
            case DdlStatement.CreateTableLike create ->
                new CreateTable(
                        requestId,
                        authorizeTable(create.table(), context),
                        copyDefinition(create, context),
                        create.ifNotExists());
            case DdlStatement.AlterColumns alter -> createColumnChanges(alter, requestId, context);
            case DdlStatement.SetProperties set -> createPropertyChanges(set, requestId, context);
            case DdlStatement.RenameTable rename -> createRename(rename, requestId, context);
            case DdlStatement.SetBucketCount set -> createBucketChange(set, requestId, context);
            case DdlStatement.DropTable drop ->
                new DropTable(
                        requestId,
                        authorizeTable(drop.table(), context),
                        drop.table().name(),
                        drop.ifExists(),
                        drop.force());
            case DdlStatement.TruncateTable truncate -> createTruncate(truncate, requestId, context);
            case DdlStatement.DropPartition drop -> createPartitionDrop(drop, requestId, context);
        };
    }

    /// Grants refer to names, so the user needs ADMIN on both.
    private static DdlCommand createRename(
            DdlStatement.RenameTable statement, UUID requestId, StatementContext context) {
        String databaseName = authorizeTable(statement.table(), context);
        QualifiedName newName = statement.newName();
        if (newName.databaseName() != null && !databaseName.equalsIgnoreCase(newName.databaseName())) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "Cannot move a table from database '%s' to '%s', because labels belong to a database"
                            .formatted(databaseName, newName.databaseName()));
        }
        authorizeTable(new QualifiedName(databaseName, newName.name()), context);
        return new RenameTable(
                requestId,
                databaseName,
                statement.table().name(),
                newName.name(),
                statement.swaps(),
                createLabelChoice(statement.labels(), context));
    }

    /// Throws at a feature level whose coordinators would ignore the clause.
    public static @Nullable LabelChoice createLabelChoice(@Nullable LabelClause clause, StatementContext context) {
        if (clause == null) {
            return null;
        }
        Feature.EXPLICIT_TABLE_REPLACEMENT.checkEnabled(context.readCatalog().featureLevel());
        return new LabelChoice(clause.replaces(), clause.replacedName());
    }

    private static DdlCommand createColumnChanges(
            DdlStatement.AlterColumns statement, UUID requestId, StatementContext context) {
        authorizeTable(statement.table(), context);
        TableDescriptor table = context.readTable(statement.table());
        ZoneId zone = table.definition().getTimeZone();
        List<AlterColumns.Change> changes = new ArrayList<>();
        for (DdlStatement.ColumnChange change : statement.changes()) {
            if ((change instanceof DdlStatement.AddColumn add
                            && add.column().type().isNested())
                    || (change instanceof DdlStatement.ModifyColumn modify
                            && modify.column().type().isNested())) {
                Feature.NESTED_TYPES.checkEnabled(context.readCatalog().featureLevel());
            }
            changes.add(
                    switch (change) {
                        case DdlStatement.AddColumn add ->
                            new AlterColumns.Add(
                                    ColumnDefaults.normalizeColumn(add.column(), zone),
                                    add.comment(),
                                    checkCondition(add.ifNotExists(), context));
                        case DdlStatement.ModifyColumn modify ->
                            new AlterColumns.Widen(
                                    CurrentTimeDefault.isUsedBy(modify.column())
                                            ? modify.column()
                                            : ColumnDefaults.normalizeColumn(modify.column(), zone),
                                    modify.hasAttributes(),
                                    modify.comment());
                        case DdlStatement.RenameColumn rename -> {
                            Feature.COLUMN_CHANGES.checkEnabled(
                                    context.readCatalog().featureLevel());
                            yield new AlterColumns.Rename(rename.name(), rename.newName());
                        }
                        case DdlStatement.DropColumn drop ->
                            new AlterColumns.Drop(drop.name(), checkCondition(drop.ifExists(), context));
                    });
        }
        return new AlterColumns(requestId, table.id(), changes);
    }

    /// Returns `isConditional`, or throws at a feature level whose coordinators would ignore it.
    private static boolean checkCondition(boolean isConditional, StatementContext context) {
        if (isConditional) {
            Feature.COLUMN_CHANGES.checkEnabled(context.readCatalog().featureLevel());
        }
        return isConditional;
    }

    private static DdlCommand createPropertyChanges(
            DdlStatement.SetProperties statement, UUID requestId, StatementContext context) {
        authorizeTable(statement.table(), context);
        Map<String, String> properties = new TreeMap<>(statement.properties());
        if (properties.containsKey(PartitionLiveNumber.PROPERTY)) {
            Feature.PARTITION_LIVE_NUMBER.checkEnabled(context.readCatalog().featureLevel());
        }
        int replicaCount = TableProperties.removeReplicaCount(properties).orElse(0);
        TableProperties.normalizeChanges(properties, context.readCatalog().featureLevel());
        return new SetTableProperties(
                requestId, context.readTable(statement.table()).id(), properties, replicaCount);
    }

    private static DdlCommand createBucketChange(
            DdlStatement.SetBucketCount statement, UUID requestId, StatementContext context) {
        authorizeTable(statement.table(), context);
        TableDescriptor table = context.readTable(statement.table());
        List<Integer> columnIds = statement.hashColumnNames().stream()
                .map(name -> table.getSchema().findColumn(name).map(Column::id).orElse(-1))
                .toList();
        if (!columnIds.equals(table.getSchema().hashColumnIds())) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "Cannot change the hash columns of table '%s', only its bucket count".formatted(table.getName()));
        }
        return new SetBucketCount(requestId, table.id(), statement.bucketCount());
    }

    static String authorizeDatabase(String databaseName, StatementContext context) {
        return authorizeTable(new QualifiedName(databaseName, Grant.ALL), context);
    }

    /// Checks that the user may change `table`, and returns the name of its database.
    public static String authorizeTable(QualifiedName table, StatementContext context) {
        String databaseName = context.resolveDatabaseName(table.databaseName());
        if (databaseName.equalsIgnoreCase(InformationSchema.NAME)) {
            throw new CinderException(ErrorCode.ACCESS_DENIED, "Access denied: information_schema is read-only");
        }
        context.getAccount().checkPrivilege(Privilege.ADMIN, databaseName, table.name());
        return databaseName;
    }

    private static TableDefinition copyDefinition(DdlStatement.CreateTableLike statement, StatementContext context) {
        return context.readTable(statement.source())
                .definition()
                .createCopy(statement.table().name());
    }

    private static DdlCommand createTruncate(
            DdlStatement.TruncateTable statement, UUID requestId, StatementContext context) {
        String databaseName = authorizeTable(statement.table(), context);
        TableDescriptor table = context.readTable(statement.table());
        List<Long> keys = resolvePartitionKeys(table, statement.partitionNames());
        return new TruncateTable(
                requestId, databaseName, statement.table().name(), keys, statement.force(), table.id());
    }

    private static DdlCommand createPartitionDrop(
            DdlStatement.DropPartition statement, UUID requestId, StatementContext context) {
        String databaseName = authorizeTable(statement.table(), context);
        TableDescriptor table = context.readTable(statement.table());
        long key =
                resolvePartitionKeys(table, List.of(statement.partitionName())).getFirst();
        return new DropPartition(
                requestId,
                databaseName,
                statement.table().name(),
                key,
                statement.ifExists(),
                statement.force(),
                table.id());
    }

    private static List<Long> resolvePartitionKeys(TableDescriptor table, List<String> names) {
        Partitioning partitioning = table.getSchema().partitioning();
        return names.stream()
                .map(name -> PartitionNames.parseName(partitioning, name))
                .toList();
    }
}
