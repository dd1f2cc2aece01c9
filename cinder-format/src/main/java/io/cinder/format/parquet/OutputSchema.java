package io.cinder.format.parquet;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.metadata.SchemaElement;
import dev.hardwood.schema.FileSchema;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TypeKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The Parquet form of each type in the files that Cinder writes.
final class OutputSchema {
    static final int WIDE_DECIMAL_BYTES = 16;

    /// The repeated groups of the standard forms of lists and maps.
    static final String LIST_GROUP_NAME = "list";

    static final String MAP_GROUP_NAME = "key_value";

    private static final int MAX_INT_DECIMAL_PRECISION = 9;

    private OutputSchema() {}

    static FileSchema createSchema(List<DataType.Field> columns) {
        List<SchemaElement> elements = new ArrayList<>();
        elements.add(createGroup("schema", RepetitionType.REQUIRED, columns.size(), null));
        columns.forEach(column -> addElements(column, RepetitionType.OPTIONAL, elements));
        return FileSchema.fromSchemaElements(elements);
    }

    static PhysicalType getPhysicalType(DataType type) {
        return switch (type.kind()) {
            case BOOLEAN -> PhysicalType.BOOLEAN;
            case TINYINT, SMALLINT, INT, DATE -> PhysicalType.INT32;
            case BIGINT, DATETIME -> PhysicalType.INT64;
            case FLOAT -> PhysicalType.FLOAT;
            case DOUBLE -> PhysicalType.DOUBLE;
            case DECIMAL ->
                type.precision() > DataType.MAX_LONG_DECIMAL_PRECISION
                        ? PhysicalType.FIXED_LEN_BYTE_ARRAY
                        : type.precision() > MAX_INT_DECIMAL_PRECISION ? PhysicalType.INT64 : PhysicalType.INT32;
            case CHAR, VARCHAR, STRING, JSON -> PhysicalType.BYTE_ARRAY;
            case ARRAY, MAP, STRUCT -> throw new IllegalArgumentException("No physical form for type=" + type);
        };
    }

    private static void addElements(DataType.Field field, RepetitionType repetition, List<SchemaElement> elements) {
        DataType type = field.type();
        List<DataType.Field> children = type.fields();
        LogicalType logical = findLogicalType(type);
        if (children.isEmpty()) {
            PhysicalType physical = getPhysicalType(type);
            Integer length = physical == PhysicalType.FIXED_LEN_BYTE_ARRAY ? WIDE_DECIMAL_BYTES : null;
            elements.add(new SchemaElement(
                    field.name(), physical, length, repetition, null, null, null, null, null, logical));
            return;
        }
        if (type.kind() == TypeKind.STRUCT) {
            elements.add(createGroup(field.name(), repetition, children.size(), null));
        } else {
            String groupName = type.kind() == TypeKind.MAP ? MAP_GROUP_NAME : LIST_GROUP_NAME;
            elements.add(createGroup(field.name(), repetition, 1, logical));
            elements.add(createGroup(groupName, RepetitionType.REPEATED, children.size(), null));
        }
        for (int index = 0; index < children.size(); index++) {
            boolean isKey = type.kind() == TypeKind.MAP && index == 0;
            addElements(children.get(index), isKey ? RepetitionType.REQUIRED : RepetitionType.OPTIONAL, elements);
        }
    }

    private static SchemaElement createGroup(
            String name, RepetitionType repetition, int childCount, @Nullable LogicalType logical) {
        return new SchemaElement(name, null, null, repetition, childCount, null, null, null, null, logical);
    }

    private static @Nullable LogicalType findLogicalType(DataType type) {
        return switch (type.kind()) {
            case BOOLEAN, INT, BIGINT, FLOAT, DOUBLE, STRUCT -> null;
            case TINYINT -> LogicalType.intType(Byte.SIZE, /* isSigned= */ true);
            case SMALLINT -> LogicalType.intType(Short.SIZE, /* isSigned= */ true);
            case DECIMAL -> LogicalType.decimal(type.precision(), type.scale());
            case DATE -> LogicalType.date();
            case DATETIME -> LogicalType.timestamp(/* isAdjustedToUTC= */ false, LogicalType.TimeUnit.MICROS);
            case CHAR, VARCHAR, STRING -> LogicalType.string();
            case JSON -> LogicalType.json();
            case ARRAY -> LogicalType.list();
            case MAP -> LogicalType.map();
        };
    }
}
