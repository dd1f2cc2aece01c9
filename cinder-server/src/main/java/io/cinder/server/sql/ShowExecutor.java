package io.cinder.server.sql;

import io.cinder.core.schema.DataType;
import io.cinder.protocol.membership.GetClusterStatus;
import io.cinder.protocol.membership.GetClusterStatus.NodeStatus;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.DatabaseDescriptor;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.node.NodeContext;
import io.cinder.query.QueryEngine;
import io.cinder.sql.statement.RowFilter;
import io.cinder.sql.statement.ShowStatement;
import java.util.List;

/// Runs the `SHOW` statements for the catalog and the nodes. A user sees the objects on which it has a privilege.
public final class ShowExecutor implements StatementExecutor<ShowStatement> {
    private static final ResultTable<String> DATABASES = new ResultTable<String>().addText("Database", name -> name);

    private static final ResultTable<TableDefinition> CREATE_TABLE = new ResultTable<TableDefinition>()
            .addText("Table", TableDefinition::name)
            .addText("Create Table", TableProperties::formatCreateStatement);

    private static final ResultTable<MeasuredTable> TABLE_STATUS = new ResultTable<MeasuredTable>()
            .addText("Name", MeasuredTable::getName)
            .addText("Engine", _ -> InformationSchema.ENGINE)
            .addColumn("Rows", DataType.BIGINT, MeasuredTable::getRowCount)
            .addColumn("Data_length", DataType.BIGINT, MeasuredTable::getSizeBytes)
            .addNulls(DataType.BIGINT, "Index_length", "Auto_increment")
            .addText("Collation", _ -> InformationSchema.COLLATION)
            .addText("Comment", MeasuredTable::getComment);

    private static final ResultTable<MeasuredTable> DATA = new ResultTable<MeasuredTable>()
            .addText("TableName", MeasuredTable::getName)
            .addColumn("Size", DataType.BIGINT, MeasuredTable::getReplicatedBytes)
            .addColumn("ReplicaCount", DataType.BIGINT, MeasuredTable::getReplicaCount)
            .addColumn("RowCount", DataType.BIGINT, MeasuredTable::getRowCount)
            .addColumn("DataSize", DataType.BIGINT, MeasuredTable::getSizeBytes)
            .addText("DbName", MeasuredTable::getDatabaseName);

    private static final ResultTable<VisibleColumn> INDEXES = new ResultTable<VisibleColumn>()
            .addText("Table", column -> column.table().getName())
            .addNumber("Non_unique", column -> column.isInKeyTable() ? 0 : 1)
            .addText("Key_name", VisibleColumn::getIndexName)
            .addNumber("Seq_in_index", VisibleColumn::sortPosition)
            .addText("Column_name", VisibleColumn::getName)
            .addText("Collation", _ -> "A")
            .addNulls(DataType.BIGINT, "Cardinality", "Sub_part");

    /// StarRocks clients poll this. A change is complete when its statement returns, so each table lists its last one.
    private static final ResultTable<VisibleTable> COLUMN_CHANGES = new ResultTable<VisibleTable>()
            .addNumber("JobId", table -> table.descriptor().getSchema().version())
            .addText("TableName", VisibleTable::getName)
            .addText("State", _ -> "FINISHED")
            .addText("Msg", _ -> "");

    private static final ResultTable<NodeStatus> BACKENDS = new ResultTable<NodeStatus>()
            .addText("Name", node -> node.descriptor().name())
            .addNumber("BackendId", node -> node.descriptor().getId().value())
            .addText("Host", node -> node.descriptor().address().host())
            .addNumber("BePort", node -> node.descriptor().address().port())
            .addNumber("HttpPort", node -> node.descriptor().httpPort())
            .addText("Rack", node -> node.descriptor().rack())
            .addText("Alive", NodeStatus::responsive)
            .addText("State", node -> node.descriptor().state())
            .addText("Membership", node -> node.descriptor().membership())
            .addNumber("TabletNum", NodeStatus::replicaCount)
            .addNumber("LaggingTabletNum", NodeStatus::laggingReplicaCount)
            .addNumber("MaxSegmentNum", NodeStatus::maxSegmentCount)
            .addNumber("AvailCapacity", NodeStatus::usableBytes)
            .addNumber("TotalCapacity", NodeStatus::capacityBytes);

    private static final ResultTable<String> ENGINES = new ResultTable<String>()
            .addText("Engine", name -> name)
            .addText("Support", _ -> "DEFAULT")
            .addText("Comment", _ -> "Replicated column segments")
            .addText("Transactions", _ -> "NO")
            .addText("XA", _ -> "NO")
            .addText("Savepoints", _ -> "NO");
    private static final ResultTable<String> CHARACTER_SETS = new ResultTable<String>()
            .addText("Charset", name -> name)
            .addText("Description", _ -> "UTF-8 Unicode")
            .addText("Default collation", _ -> InformationSchema.COLLATION)
            .addNumber("Maxlen", _ -> 4);
    private static final ResultTable<String> COLLATIONS = new ResultTable<String>()
            .addText("Collation", name -> name)
            .addText("Charset", _ -> InformationSchema.CHARACTER_SET)
            .addNumber("Id", _ -> InformationSchema.COLLATION_ID)
            .addText("Default", _ -> "Yes")
            .addText("Compiled", _ -> "Yes")
            .addNumber("Sortlen", _ -> 1);

    private final NodeContext node;
    private final QueryEngine engine;

    public ShowExecutor(NodeContext node, QueryEngine engine) {
        this.engine = engine;
        this.node = node;
    }

    @Override
    public StatementResult executeStatement(ShowStatement statement, StatementContext context) {
        RowFilter filter = statement.filter();
        return switch (statement) {
            case ShowStatement.Databases _ ->
                DATABASES.createResult(
                        InformationSchema.listDatabaseNames(context.readCatalog(), context.getAccount()), filter);
            case ShowStatement.Tables show -> showTables(show, context);
            case ShowStatement.TableStatus show ->
                TABLE_STATUS.createResult(
                        measureTables(listTables(context.resolveDatabaseName(show.databaseName()), context), context),
                        filter);
            case ShowStatement.Data show ->
                DATA.createResult(measureTables(selectTables(show, context), context), filter);
            case ShowStatement.Columns show -> showColumns(show, context);
            case ShowStatement.Indexes show ->
                INDEXES.createResult(
                        VisibleRelation.readRelation(show.table(), context).listSortColumns(), filter);
            case ShowStatement.CreateTable show ->
                switch (VisibleRelation.readRelation(show.table(), context)) {
                    case VisibleTable table ->
                        CREATE_TABLE.createResult(List.of(table.descriptor().definition()), filter);
                    case VisibleView view -> ViewExecutor.showCreateView(view, context);
                };
            case ShowStatement.Partitions show ->
                new LayoutListing(show.table(), context).showPartitions(createMeter(context), filter);
            case ShowStatement.Tablets show ->
                new LayoutListing(show.table(), context).showTablets(node.metadata(), filter);
            case ShowStatement.ColumnChanges show ->
                COLUMN_CHANGES.createResult(listAlteredTables(show, context), filter);
            case ShowStatement.Engines _ -> ENGINES.createResult(List.of(InformationSchema.ENGINE), filter);
            case ShowStatement.CharacterSets _ ->
                CHARACTER_SETS.createResult(List.of(InformationSchema.CHARACTER_SET), filter);
            case ShowStatement.Collations _ -> COLLATIONS.createResult(List.of(InformationSchema.COLLATION), filter);
            case ShowStatement.Backends _ ->
                BACKENDS.createResult(
                        context.callCoordinator(new GetClusterStatus()).nodes(), filter);
        };
    }

    private static List<VisibleTable> listAlteredTables(ShowStatement.ColumnChanges show, StatementContext context) {
        DatabaseDescriptor database = context.readDatabase(show.databaseName());
        return VisibleTable.listTables(context.readCatalog(), context.getAccount()).stream()
                .filter(table -> table.descriptor().databaseId().equals(database.id())
                        && table.descriptor().getSchema().version() > 1)
                .toList();
    }

    private static StatementResult showTables(ShowStatement.Tables show, StatementContext context) {
        String databaseName = context.resolveDatabaseName(show.databaseName());
        var result = new ResultTable<VisibleRelation>().addText("Tables_in_" + databaseName, VisibleRelation::getName);
        if (show.full()) {
            result.addText("Table_type", VisibleRelation::getTableType);
        }
        return result.createResult(listTables(databaseName, context), show.filter());
    }

    private static StatementResult showColumns(ShowStatement.Columns show, StatementContext context) {
        var result = new ResultTable<VisibleColumn>()
                .addText("Field", VisibleColumn::getName)
                .addText("Type", VisibleColumn::getColumnType);
        if (show.full()) {
            result.addText("Collation", VisibleColumn::getCollation);
        }
        result.addText("Null", VisibleColumn::getNullability)
                .addText("Key", VisibleColumn::getKeyKind)
                .addText("Default", VisibleColumn::getDefaultValue)
                .addText("Extra", _ -> "");
        if (show.full()) {
            result.addText("Privileges", _ -> "").addText("Comment", VisibleColumn::comment);
        }
        return result.createResult(
                VisibleRelation.readRelation(show.table(), context).listColumns(), show.filter());
    }

    private List<MeasuredTable> measureTables(List<? extends VisibleRelation> tables, StatementContext context) {
        return createMeter(context).measureTables(tables);
    }

    private TableMeter createMeter(StatementContext context) {
        return new TableMeter(node, engine, QueryExecutor.createListingSession(context));
    }

    private static List<? extends VisibleRelation> selectTables(ShowStatement.Data show, StatementContext context) {
        if (show.table() != null) {
            return List.of(VisibleRelation.readRelation(show.table(), context));
        }
        String databaseName = context.getDatabaseName();
        return databaseName == null
                ? VisibleTable.listTables(context.readCatalog(), context.getAccount())
                : listTables(databaseName, context).stream()
                        .filter(VisibleTable.class::isInstance)
                        .toList();
    }

    private static List<VisibleRelation> listTables(String databaseName, StatementContext context) {
        if (databaseName.equalsIgnoreCase(InformationSchema.NAME)) {
            return List.of();
        }
        context.getAccount().checkAnyPrivilege(databaseName);
        Catalog catalog = context.readCatalog();
        String storedName = catalog.getDatabase(databaseName).name();
        return VisibleRelation.listRelations(catalog, context.getAccount()).stream()
                .filter(table -> table.databaseName().equals(storedName))
                .toList();
    }
}
