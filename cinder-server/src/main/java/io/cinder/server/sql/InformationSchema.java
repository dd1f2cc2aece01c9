package io.cinder.server.sql;

import static io.cinder.core.schema.DataType.BIGINT;
import static io.cinder.core.schema.DataType.DATETIME;
import static io.cinder.core.schema.DataType.STRING;

import io.cinder.core.runtime.Futures;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.DatabaseDescriptor;
import io.cinder.protocol.metadata.MaterializedView;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.user.UserAccount;
import io.cinder.query.QueryEngine;
import io.cinder.query.QuerySession;
import io.cinder.server.security.Authenticator;
import io.cinder.sql.planner.Keywords;
import io.cinder.sql.statement.SqlComments;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/// The catalog as MySQL's `information_schema`. A user sees the objects on which it has a privilege. Thread-safe.
public final class InformationSchema {
    public static final String NAME = "information_schema";
    static final String COLLATION = "utf8mb4_bin";
    static final int COLLATION_ID = 46;
    static final String ENGINE = "OLAP";

    static final String SORT_KEY_INDEX_NAME = "SORT_KEY";

    static final String CATALOG = "def";
    static final String CHARACTER_SET = "utf8mb4";

    private final QueryEngine engine;
    private final NodeContext node;
    private final Authenticator authenticator;

    public InformationSchema(QueryEngine engine, NodeContext node, Authenticator authenticator) {
        this.engine = engine;
        this.node = node;
        this.authenticator = authenticator;
    }

    public void registerTables() {
        registerTable("SCHEMATA", defineSchemata(), InformationSchema::listDatabaseNames);
        engine.registerSystemTable(new ListingTable<>(
                "TABLES",
                defineTables(),
                (session, filters) -> new TableMeter(node, engine, session)
                        .measureTables(listVisible(session, VisibleRelation::listRelations)).stream()
                                .filter(measured -> matchesFilters(measured.table(), filters))));
        registerTable("VIEWS", defineViews(), VisibleView::listViews);
        registerTable("MATERIALIZED_VIEWS", defineMaterializedViews(), InformationSchema::listMaterializedViews);
        registerColumnTable("COLUMNS", defineColumns(), VisibleRelation::listColumns);
        registerColumnTable("STATISTICS", defineStatistics(), VisibleRelation::listSortColumns);
        registerTable(
                "KEYWORDS",
                new ResultTable<String>().addText("WORD", word -> word).addNumber("RESERVED", _ -> 1),
                (_, _) -> Keywords.listReservedWords());
        registerTable("TABLE_PRIVILEGES", TablePrivilege.LISTING, TablePrivilege::listPrivileges);

        // JDBC metadata calls read these tables, which describe kinds of objects that Cinder does not have.
        registerEmptyTable(
                "KEY_COLUMN_USAGE",
                "CONSTRAINT_CATALOG CONSTRAINT_SCHEMA CONSTRAINT_NAME TABLE_CATALOG TABLE_SCHEMA TABLE_NAME "
                        + "COLUMN_NAME REFERENCED_TABLE_SCHEMA REFERENCED_TABLE_NAME REFERENCED_COLUMN_NAME",
                "ORDINAL_POSITION",
                "POSITION_IN_UNIQUE_CONSTRAINT");
        registerEmptyTable(
                "COLUMN_PRIVILEGES",
                "GRANTEE TABLE_CATALOG TABLE_SCHEMA TABLE_NAME COLUMN_NAME PRIVILEGE_TYPE IS_GRANTABLE");
        registerEmptyTable(
                "TABLE_CONSTRAINTS",
                "CONSTRAINT_CATALOG CONSTRAINT_SCHEMA CONSTRAINT_NAME TABLE_SCHEMA TABLE_NAME CONSTRAINT_TYPE");
        registerEmptyTable(
                "REFERENTIAL_CONSTRAINTS",
                "CONSTRAINT_CATALOG CONSTRAINT_SCHEMA CONSTRAINT_NAME UNIQUE_CONSTRAINT_SCHEMA "
                        + "UNIQUE_CONSTRAINT_NAME UPDATE_RULE DELETE_RULE TABLE_NAME REFERENCED_TABLE_NAME");

        registerEmptyTable(
                "ROUTINES", "SPECIFIC_NAME ROUTINE_CATALOG ROUTINE_SCHEMA ROUTINE_NAME ROUTINE_TYPE ROUTINE_COMMENT");
    }

    static List<String> listDatabaseNames(Catalog catalog, UserAccount account) {
        Stream<String> names =
                catalog.databases().stream().map(DatabaseDescriptor::name).filter(account::hasAnyPrivilege);
        return Stream.concat(Stream.of(NAME), names).sorted().toList();
    }

    private static ResultTable<String> defineSchemata() {
        return new ResultTable<String>()
                .addText("CATALOG_NAME", _ -> CATALOG)
                .addText("SCHEMA_NAME", name -> name)
                .addText("DEFAULT_CHARACTER_SET_NAME", _ -> CHARACTER_SET)
                .addText("DEFAULT_COLLATION_NAME", _ -> COLLATION)
                .addNulls(STRING, "SQL_PATH");
    }

    private static ResultTable<MeasuredTable> defineTables() {
        return new ResultTable<MeasuredTable>()
                .addText("TABLE_CATALOG", _ -> CATALOG)
                .addText("TABLE_SCHEMA", MeasuredTable::getDatabaseName)
                .addText("TABLE_NAME", MeasuredTable::getName)
                .addText("TABLE_TYPE", measured -> measured.table().getTableType())
                .addText("ENGINE", _ -> ENGINE)
                .addColumn("TABLE_ROWS", BIGINT, MeasuredTable::getRowCount)
                .addColumn("AVG_ROW_LENGTH", BIGINT, MeasuredTable::getMeanRowBytes)
                .addColumn("DATA_LENGTH", BIGINT, MeasuredTable::getSizeBytes)
                // Tools add this to DATA_LENGTH, which includes the indexes.
                .addNumber("INDEX_LENGTH", _ -> 0)
                .addNulls(BIGINT, "AUTO_INCREMENT")
                .addNulls(DATETIME, "CREATE_TIME", "UPDATE_TIME")
                .addText("TABLE_COLLATION", _ -> COLLATION)
                .addText("TABLE_COMMENT", MeasuredTable::getComment);
    }

    private static ResultTable<VisibleView> defineViews() {
        return new ResultTable<VisibleView>()
                .addText("TABLE_CATALOG", _ -> CATALOG)
                .addText("TABLE_SCHEMA", VisibleView::databaseName)
                .addText("TABLE_NAME", VisibleView::getName)
                .addText(
                        "VIEW_DEFINITION",
                        view -> SqlComments.disableExecutableComments(
                                view.definition().sql()))
                .addText("CHECK_OPTION", _ -> "NONE")
                .addText("IS_UPDATABLE", _ -> "NO")
                .addText("DEFINER", view -> view.definition().definer() + "@%")
                .addText("SECURITY_TYPE", _ -> "DEFINER");
    }

    private record VisibleMaterializedView(VisibleTable table, MaterializedView view) {}

    private static List<VisibleMaterializedView> listMaterializedViews(Catalog catalog, UserAccount account) {
        return VisibleTable.listTables(catalog, account).stream()
                .flatMap(table -> table.descriptor().materializedViews().stream()
                        .map(view -> new VisibleMaterializedView(table, view)))
                .toList();
    }

    /// The main columns of StarRocks' table, which dbt reads. `ROLLUP` is its name for a view that loads maintain.
    private static ResultTable<VisibleMaterializedView> defineMaterializedViews() {
        return new ResultTable<VisibleMaterializedView>()
                .addText("TABLE_SCHEMA", visible -> visible.table().databaseName())
                .addText("TABLE_NAME", visible -> visible.view().name())
                .addText("REFRESH_TYPE", _ -> "ROLLUP")
                .addText("IS_ACTIVE", _ -> "true")
                .addText(
                        "MATERIALIZED_VIEW_DEFINITION",
                        visible -> visible.view().sql());
    }

    private static ResultTable<VisibleColumn> defineColumnIdentity() {
        return new ResultTable<VisibleColumn>()
                .addText("TABLE_CATALOG", _ -> CATALOG)
                .addText("TABLE_SCHEMA", column -> column.table().databaseName())
                .addText("TABLE_NAME", column -> column.table().getName())
                .addText("COLUMN_NAME", VisibleColumn::getName);
    }

    private static ResultTable<VisibleColumn> defineColumns() {
        return defineColumnIdentity()
                .addNumber("ORDINAL_POSITION", VisibleColumn::position)
                .addText("COLUMN_DEFAULT", VisibleColumn::getDefaultValue)
                .addText("IS_NULLABLE", VisibleColumn::getNullability)
                .addText("DATA_TYPE", VisibleColumn::getTypeName)
                .addColumn("CHARACTER_MAXIMUM_LENGTH", BIGINT, VisibleColumn::getMaxLengthBytes)
                .addColumn("CHARACTER_OCTET_LENGTH", BIGINT, VisibleColumn::getMaxLengthBytes)
                .addColumn("NUMERIC_PRECISION", BIGINT, VisibleColumn::getNumericPrecision)
                .addColumn("NUMERIC_SCALE", BIGINT, VisibleColumn::getNumericScale)
                .addColumn("DATETIME_PRECISION", BIGINT, VisibleColumn::getDateTimePrecision)
                .addText("CHARACTER_SET_NAME", column -> column.isText() ? CHARACTER_SET : null)
                .addText("COLLATION_NAME", VisibleColumn::getCollation)
                .addText("COLUMN_TYPE", VisibleColumn::getColumnType)
                .addText("COLUMN_KEY", VisibleColumn::getKeyKind)
                .addText("EXTRA", _ -> "")
                .addText("PRIVILEGES", _ -> "")
                .addText("COLUMN_COMMENT", VisibleColumn::comment)
                .addText("GENERATION_EXPRESSION", _ -> "")
                // StarRocks adds these two, and its connectors read them.
                .addColumn(
                        "COLUMN_SIZE",
                        BIGINT,
                        column -> column.isText() ? column.getMaxLengthBytes() : column.getNumericPrecision())
                .addColumn("DECIMAL_DIGITS", BIGINT, VisibleColumn::getNumericScale);
    }

    /// The sort key appears as a non-unique index, or as the primary key of a key table.
    private static ResultTable<VisibleColumn> defineStatistics() {
        return defineColumnIdentity()
                .addNumber("NON_UNIQUE", column -> column.isInKeyTable() ? 0 : 1)
                .addText("INDEX_SCHEMA", column -> column.table().databaseName())
                .addText("INDEX_NAME", VisibleColumn::getIndexName)
                .addNumber("SEQ_IN_INDEX", VisibleColumn::sortPosition)
                .addText("COLLATION", _ -> "A")
                .addNulls(BIGINT, "CARDINALITY", "SUB_PART")
                .addText("INDEX_TYPE", _ -> "SORTED");
    }

    private void registerEmptyTable(String name, String textColumnNames, String... numberColumnNames) {
        var definition = new ResultTable<String>()
                .addNulls(STRING, textColumnNames.split(" "))
                .addNulls(BIGINT, numberColumnNames);
        engine.registerSystemTable(new ListingTable<>(name, definition, (_, _) -> Stream.empty()));
    }

    /// Keeps a query for one table from counting the rows of all others.
    private static boolean matchesFilters(VisibleRelation table, Map<String, Object> equalityFilters) {
        return Map.of("TABLE_SCHEMA", table.databaseName(), "TABLE_NAME", table.getName()).entrySet().stream()
                .allMatch(column -> !(equalityFilters.get(column.getKey()) instanceof String expected)
                        || expected.equals(column.getValue()));
    }

    private void registerColumnTable(
            String name,
            ResultTable<VisibleColumn> definition,
            Function<VisibleRelation, List<VisibleColumn>> selector) {
        // The stream holds the columns of one table at a time.
        engine.registerSystemTable(new ListingTable<>(
                name,
                definition,
                (session, _) -> listVisible(session, VisibleRelation::listRelations).stream()
                        .flatMap(relation -> selector.apply(relation).stream())));
    }

    private <T> void registerTable(
            String name, ResultTable<T> definition, BiFunction<Catalog, UserAccount, List<T>> lister) {
        engine.registerSystemTable(
                new ListingTable<>(name, definition, (session, _) -> listVisible(session, lister).stream()));
    }

    private <T> List<T> listVisible(QuerySession session, BiFunction<Catalog, UserAccount, List<T>> lister) {
        Catalog catalog = Futures.awaitResult(node.metadata().takeSnapshot(List.of(), session.timeout()))
                .catalog();
        return lister.apply(catalog, Futures.awaitResult(authenticator.getAccount(session.user())));
    }
}
