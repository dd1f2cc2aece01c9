package io.cinder.coordinator.ddl;

import com.google.common.collect.Maps;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.SizeLimit;
import io.cinder.core.schema.TableComments;
import io.cinder.core.schema.TypeKind;
import io.cinder.protocol.backup.SubmitRestore;
import io.cinder.protocol.ddl.AlterColumns;
import io.cinder.protocol.ddl.CreateTable;
import io.cinder.protocol.ddl.SetTableProperties;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.view.CreateMaterializedView;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Keeps the table definitions within the heap and within one frame. Confined to the event loop.
record DefinitionLimits(CatalogState catalog) {
    private static final SizeLimit COLUMN_COUNT =
            new SizeLimit("The table's column count", 10_000, "use several tables");
    private static final SizeLimit CHANGE_COUNT =
            new SizeLimit("The count of column changes", 10_000, "use several statements");
    private static final SizeLimit TABLE_BYTES =
            new SizeLimit("The size in bytes of the table's definition", 4 << 20, "shorten its comments and defaults");

    /// About a million columns. Each node reads the whole catalog after every change.
    private static final SizeLimit CATALOG_BYTES =
            new SizeLimit("The size in bytes of all table definitions", 32 << 20, "drop tables or columns");

    /// Also bounds what `RECOVER` can add to the catalog, so that statement needs no check.
    private static final SizeLimit RETAINED_BYTES = new SizeLimit(
            "The size in bytes of all current and dropped table definitions",
            64 << 20,
            "wait until dropped tables are removed, and use DROP TABLE FORCE");

    void registerPreconditions(HandlerRegistry handlers) {
        handlers.addPrecondition(CreateTable.class, this::checkNewTable);
        handlers.addPrecondition(
                CreateMaterializedView.class,
                command -> checkTableGrowth(
                        catalog.getTable(command.tableId()), command.view().computeSizeBytes()));
        handlers.addPrecondition(AlterColumns.class, this::checkColumnChanges);
        handlers.addPrecondition(SetTableProperties.class, this::checkProperties);
        handlers.addPrecondition(
                SubmitRestore.class,
                command -> checkCatalogGrowth(command.manifest().tables().stream()
                        .mapToLong(table -> table.definition().computeSizeBytes())
                        .sum()));
    }

    private void checkNewTable(CreateTable command) {
        TableDefinition definition = command.definition();
        if (!catalog.getCatalog().containsTableOrView(command.databaseName(), definition.name())) {
            COLUMN_COUNT.checkValue(definition.schema().columns().size());
            long sizeBytes = definition.computeSizeBytes();
            TABLE_BYTES.checkValue(sizeBytes);
            checkCatalogGrowth(sizeBytes);
        }
    }

    /// Counts no bytes as freed by the command's own drops.
    private void checkColumnChanges(AlterColumns command) {
        CHANGE_COUNT.checkValue(command.changes().size());
        TableState table = catalog.getTable(command.tableId());
        long addedColumnCount = 0;
        long addedBytes = 0;
        for (AlterColumns.Change change : command.changes()) {
            switch (change) {
                case AlterColumns.Add add -> {
                    addedColumnCount++;
                    addedBytes += TableDefinition.computeColumnBytes(add.column()) + computeCommentBytes(add.comment());
                }
                case AlterColumns.Widen widen ->
                    addedBytes += computeCommentBytes(widen.comment())
                            + (widen.column().type().kind() == TypeKind.DECIMAL
                                    ? TableDefinition.computeItemBytes(
                                            widen.column().name(),
                                            widen.column().defaultValue())
                                    : 0);
                case AlterColumns.Rename rename ->
                    addedBytes += TableDefinition.computeItemBytes(rename.newName(), null);
                case AlterColumns.Drop _ -> addedColumnCount--;
            }
        }
        COLUMN_COUNT.checkGrowth(table.getDescriptor().getSchema().columns().size(), addedColumnCount);
        checkTableGrowth(table, addedBytes);
    }

    private void checkProperties(SetTableProperties command) {
        TableState table = catalog.getTable(command.tableId());
        Map<String, String> replaced =
                Maps.filterKeys(table.getDescriptor().definition().properties(), command.properties()::containsKey);
        checkTableGrowth(
                table,
                TableDefinition.computePropertyBytes(command.properties())
                        - TableDefinition.computePropertyBytes(replaced));
    }

    private void checkTableGrowth(TableState table, long addedBytes) {
        TABLE_BYTES.checkGrowth(table.getDefinitionBytes(), addedBytes);
        checkCatalogGrowth(addedBytes);
    }

    private void checkCatalogGrowth(long addedBytes) {
        CATALOG_BYTES.checkGrowth(catalog.sumDefinitionBytes(), addedBytes);
        RETAINED_BYTES.checkGrowth(catalog.sumDefinitionBytesIncludingDropped(), addedBytes);
    }

    private static long computeCommentBytes(@Nullable String comment) {
        return comment == null ? 0 : TableDefinition.computeItemBytes(TableComments.TABLE_KEY, comment);
    }
}
