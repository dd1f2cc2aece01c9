package io.cinder.coordinator.ddl;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.correction.RowRemovals;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.publish.PublishFeed;
import io.cinder.coordinator.replication.PartitionAllocator;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.KeyTableRules;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.PhysicalType;
import io.cinder.core.schema.SchemaEditor;
import io.cinder.core.schema.TableComments;
import io.cinder.core.schema.TableSchema;
import io.cinder.core.schema.Values;
import io.cinder.protocol.ddl.AlterColumns;
import io.cinder.protocol.ddl.SetBucketCount;
import io.cinder.protocol.ddl.SetTableProperties;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.metadata.ColumnOrder;
import io.cinder.protocol.metadata.MaterializedView;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.publish.PublishEvent;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/// Applies `ALTER TABLE`. Only metadata changes: segments identify columns by ID, and a column that a segment lacks
/// reads as its default. So rows of any earlier schema stay valid, those of running loads included.
public final class SchemaChanges {
    private final CatalogState catalog;
    private final NodeRegistry nodes;
    private final PublishFeed feed;
    private final PartitionAllocator allocator;
    private final RowRemovals removals;

    public SchemaChanges(
            CatalogState catalog,
            NodeRegistry nodes,
            PublishFeed feed,
            PartitionAllocator allocator,
            RowRemovals removals) {
        this.removals = removals;
        this.catalog = catalog;
        this.nodes = nodes;
        this.feed = feed;
        this.allocator = allocator;
    }

    public void registerHandlers(HandlerRegistry handlers) {
        handlers.addPrecondition(SetTableProperties.class, this::checkReplicaIncrease);
        handlers.addDdlCommand(AlterColumns.class, this::alterColumns);
        handlers.addDdlCommand(SetTableProperties.class, this::setProperties);
        handlers.addDdlCommand(SetBucketCount.class, this::setBucketCount);
    }

    private void checkReplicaIncrease(SetTableProperties command) {
        catalog.findTable(command.tableId())
                .filter(table -> command.replicaCount()
                        > table.getDescriptor().definition().replicaCount())
                .ifPresent(table -> allocator.checkReplicaIncrease(
                        table, command.replicaCount(), catalog.streamTables().filter(other -> !other.equals(table))));
    }

    private void setProperties(SetTableProperties command) {
        TableState table = catalog.getTable(command.tableId());
        TableDefinition current = table.getDescriptor().definition();
        Map<String, String> properties = new TreeMap<>(current.properties());
        properties.putAll(command.properties());
        command.properties().keySet().forEach(key -> properties.remove(key, ""));
        int replicaCount = command.replicaCount() == 0 ? current.replicaCount() : command.replicaCount();
        var changed = new TableDefinition(current.name(), current.schema(), replicaCount, properties);
        CatalogLimits.checkDefinition(changed);
        if (replicaCount > current.replicaCount()) {
            long addedCount = table.copyPartitions().stream()
                            .mapToLong(partition -> partition.listAllTablets().size())
                            .sum()
                    * (replicaCount - current.replicaCount());
            allocator.checkCapacity(changed, (int)
                    Math.ceilDiv(addedCount, replicaCount * current.schema().bucketCount()));
        }
        catalog.replaceDefinition(table, changed);
        for (MaterializedView view : table.getDescriptor().materializedViews()) {
            catalog.replaceDescriptor(catalog.getTable(view.id()), view.describeTable(table.getDescriptor()));
        }
    }

    private void setBucketCount(SetBucketCount command) {
        TableState table = catalog.getTable(command.tableId());
        TableDefinition current = table.getDescriptor().definition();
        if (!current.schema().hasSharedTablets()) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "Cannot change the bucket count of table '%s', which has a key or shared_tablets=false; %s, then use SWAP WITH"
                            .formatted(
                                    current.name(),
                                    current.schema().isKeyTable()
                                            ? "create a table with the same key and sequence column, copy the rows with INSERT ... SELECT, which omits the sequence values of deleted keys"
                                            : "copy it with CREATE TABLE AS"));
        }
        TableDefinition changed = current.withBucketCount(command.bucketCount());
        CatalogLimits.checkDefinition(changed);
        replaceSchema(table, changed);
    }

    private void alterColumns(AlterColumns command) {
        TableState table = catalog.getTable(command.tableId());
        TableDefinition current = table.getDescriptor().definition();
        var editor = new SchemaEditor(current.schema());
        Map<String, String> properties = new TreeMap<>(current.properties());
        for (AlterColumns.Change change : command.changes()) {
            switch (change) {
                case AlterColumns.Add add
                when add.ifNotExists() && editor.findColumn(add.column().name()).isPresent() -> {}
                case AlterColumns.Drop drop
                when drop.ifExists() && editor.findColumn(drop.columnName()).isEmpty() -> {}
                case AlterColumns.Add add -> addColumn(editor, add, properties);
                case AlterColumns.Widen widen -> widenColumn(table, editor, widen, properties);
                case AlterColumns.Rename rename -> renameColumn(editor, rename);
                case AlterColumns.Drop drop -> {
                    Column column = getColumn(editor, drop.columnName());
                    removals.checkColumnDroppable(table.getId(), column);
                    checkNotKey(current.schema(), column, "drop");
                    properties.remove(TableComments.getColumnKey(column.id()));
                    editor.dropColumn(column.id());
                }
            }
        }

        var edited = new TableDefinition(current.name(), editor.buildSchema(), current.replicaCount(), properties);
        if (!command.changes().isEmpty()
                && edited.schema().version() == current.schema().version()) {
            return;
        }
        KeyTableRules.checkSchema(edited.schema());
        // A new name moves no column.
        TableDefinition altered =
                Feature.INPUT_CONTRACTS.isEnabled(catalog.getCatalog().featureLevel())
                                && !command.changes().stream().allMatch(AlterColumns.Rename.class::isInstance)
                        ? ColumnOrder.recordChange(current, edited)
                        : edited;
        table.getDescriptor().materializedViews().forEach(view -> view.checkSourceColumns(altered.schema()));
        new ViewCommands(catalog).runColumnChange(List.of(table.getDescriptor()), () -> replaceSchema(table, altered));
    }

    private void replaceSchema(TableState table, TableDefinition definition) {
        catalog.replaceDefinition(table, definition);
        var event = new PublishEvent.TableAltered(table.getDescriptor());
        nodes.getNodes().forEach(node -> feed.addEvent(node.descriptor().getId(), event));
    }

    private static void addColumn(SchemaEditor editor, AlterColumns.Add add, Map<String, String> properties) {
        Column column = add.column();
        if (editor.findColumn(column.name()).isPresent()) {
            throw new CinderException(ErrorCode.ALREADY_EXISTS, "Column '%s' already exists".formatted(column.name()));
        }
        if (!column.nullable() && column.defaultValue() == null) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Column '%s' is NOT NULL, so the existing rows need a DEFAULT".formatted(column.name()));
        }
        int columnId = editor.addColumn(column);
        if (add.comment() != null) {
            properties.put(TableComments.getColumnKey(columnId), add.comment());
        }
    }

    private static void renameColumn(SchemaEditor editor, AlterColumns.Rename rename) {
        Column current = getColumn(editor, rename.columnName());
        if (editor.findColumn(rename.newName())
                .filter(other -> other.id() != current.id())
                .isPresent()) {
            throw new CinderException(
                    ErrorCode.ALREADY_EXISTS, "Column '%s' already exists".formatted(rename.newName()));
        }
        editor.replaceColumn(new Column(
                current.id(),
                rename.newName(),
                current.type(),
                current.nullable(),
                current.defaultValue(),
                current.predecessor()));
    }

    /// Segments store no types, so they stay valid if the new type gives their values the same meaning. Otherwise the
    /// column gets a new ID, and so a reader with the earlier schema fails rather than misread converted values.
    private void widenColumn(
            TableState table, SchemaEditor editor, AlterColumns.Widen widen, Map<String, String> properties) {
        Column stated = widen.column();
        Column current = getColumn(editor, stated.name());
        boolean convertsValues = !stated.type().includesStoredValues(current.type());
        if (convertsValues && !stated.type().includesNumbers(current.type())) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "Cannot change column '%s' from %s to %s: %s"
                            .formatted(
                                    current.name(),
                                    current.type(),
                                    stated.type(),
                                    current.type().isNested()
                                            ? "an element can only get a wider type of the same kind and scale"
                                            : "the new type must be a string, integer, DECIMAL or DATETIME that holds all values of the old one"));
        }
        boolean isNullable = widen.hasAttributes() ? stated.nullable() : current.nullable();
        String defaultValue = convertsValues && current.defaultValue() != null
                ? Values.formatValue(new BigDecimal(current.defaultValue())
                        .setScale(stated.type().scale()))
                : current.defaultValue();
        if ((current.nullable() && !isNullable)
                || (widen.hasAttributes() && !Objects.equals(defaultValue, stated.defaultValue()))) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "Cannot make column '%s' NOT NULL or change its DEFAULT: repeat the DEFAULT, or omit it and the nullability"
                            .formatted(current.name()));
        }
        if (isNullable != current.nullable()
                || current.type().getPhysicalType() != PhysicalType.STRING
                || current.type().isNested()) {
            Feature.COLUMN_CHANGES.checkEnabled(catalog.getCatalog().featureLevel());
            // A stored condition is also evaluated for later rows, with the types that it was planned for.
            if (isNullable != current.nullable() || !current.type().equals(stated.type())) {
                removals.checkColumnDroppable(table.getId(), current);
            }
        }
        if (widen.comment() != null) {
            properties.put(TableComments.getColumnKey(current.id()), widen.comment());
        }
        var widened = new Column(
                current.id(), current.name(), stated.type(), isNullable, defaultValue, current.predecessor());
        if (!convertsValues) {
            editor.replaceColumn(widened);
            return;
        }
        checkNotKey(table.getDescriptor().getSchema(), current, "convert the stored values of");
        String comment = properties.remove(TableComments.getColumnKey(current.id()));
        properties.compute(TableComments.getColumnKey(editor.succeedColumn(widened)), (_, _) -> comment);
    }

    private static Column getColumn(SchemaEditor editor, String name) {
        return editor.findColumn(name)
                .orElseThrow(
                        () -> new CinderException(ErrorCode.INVALID_ARGUMENT, "Unknown column '%s'".formatted(name)));
    }

    private static void checkNotKey(TableSchema schema, Column column, String action) {
        int columnId = column.id();
        Partitioning partitioning = schema.partitioning();
        if (schema.sortColumnIds().contains(columnId)
                || schema.hashColumnIds().contains(columnId)
                || (partitioning != null && partitioning.columnId() == columnId)) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "Cannot %s column '%s': the table is sorted, distributed or partitioned by it"
                            .formatted(action, column.name()));
        }
        if (schema.findSequenceColumn()
                .filter(sequence -> sequence.id() == columnId)
                .isPresent()) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "Cannot %s column '%s': it is the sequence column".formatted(action, column.name()));
        }
    }
}
