package io.cinder.format.parquet;

import com.google.common.collect.Lists;
import dev.hardwood.metadata.ConvertedType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.SchemaNode;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.json.JsonCanonicalizer;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TypeKind;
import java.util.List;

/// The meaning of a part of a Parquet schema, whichever of the encodings in `LogicalTypes.md` it has.
///
/// @param definitionLevel below it, the value is NULL
/// @param repetitionLevel that of the second and later items of a list or map
/// @param children the element, the key and any value, or the fields
/// @param leaves all leaf columns below this part
/// @param target the type that the value gets; `JSON` where the column's type says nothing about it
record FieldShape(
        Kind kind,
        String name,
        int definitionLevel,
        int repetitionLevel,
        List<FieldShape> children,
        List<ColumnSchema> leaves,
        DataType target) {
    enum Kind {
        LEAF,
        LIST,
        MAP,
        STRUCT
    }

    static FieldShape of(SchemaNode field, DataType target) {
        return describeField(field, target, 0);
    }

    /// A repeated field outside a list or map is a list without NULLs.
    private static FieldShape describeField(SchemaNode field, DataType target, int depth) {
        if (field.repetitionType() != RepetitionType.REPEATED) {
            return describeValue(field, target, depth);
        }
        return createCollection(
                Kind.LIST, field.name(), field, List.of(describeValue(field, getItemType(target), depth + 1)), target);
    }

    /// Ignores the repetition of `field` itself.
    private static FieldShape describeValue(SchemaNode field, DataType target, int depth) {
        CheckedInput.checkLimit("a nesting depth", depth, JsonCanonicalizer.MAX_DEPTH);
        if (!(field instanceof SchemaNode.GroupNode group)) {
            List<ColumnSchema> leaves = List.of(((SchemaNode.PrimitiveNode) field).column());
            return new FieldShape(Kind.LEAF, field.name(), field.maxDefinitionLevel(), 0, List.of(), leaves, target);
        }
        if (group.isStruct() && !group.children().isEmpty()) {
            List<FieldShape> fields = group.children().stream()
                    .map(child -> describeField(child, getMemberType(target, child.name()), depth + 1))
                    .toList();
            return new FieldShape(
                    Kind.STRUCT, group.name(), group.maxDefinitionLevel(), 0, fields, listLeaves(fields), target);
        }
        if (group.children().size() != 1 || group.children().getFirst().repetitionType() != RepetitionType.REPEATED) {
            throw createRefusal(group);
        }
        SchemaNode repeated = group.children().getFirst();
        if (group.isList()) {
            FieldShape element = describeValue(group.getListElement(), getItemType(target), depth + 1);
            return createCollection(Kind.LIST, group.name(), repeated, List.of(element), target);
        }
        // Some writers have used MAP_KEY_VALUE in place of MAP.
        if (!(group.isMap() || group.convertedType() == ConvertedType.MAP_KEY_VALUE)
                || !(repeated instanceof SchemaNode.GroupNode entry)
                || entry.children().isEmpty()
                || entry.children().size() > 2) {
            throw createRefusal(group);
        }
        DataType keyType = target.kind() == TypeKind.MAP ? target.getKeyType() : DataType.JSON;
        List<FieldShape> parts =
                Lists.newArrayList(describeField(entry.children().getFirst(), keyType, depth + 1));
        if (parts.getFirst().kind() != Kind.LEAF) {
            throw createRefusal(group);
        }
        entry.children().stream()
                .skip(1)
                .forEach(value -> parts.add(describeField(value, getItemType(target), depth + 1)));
        return createCollection(Kind.MAP, group.name(), repeated, parts, target);
    }

    private static FieldShape createCollection(
            Kind kind, String name, SchemaNode repeated, List<FieldShape> children, DataType target) {
        return new FieldShape(
                kind,
                name,
                repeated.maxDefinitionLevel() - 1,
                repeated.maxRepetitionLevel(),
                children,
                listLeaves(children),
                target);
    }

    private static List<ColumnSchema> listLeaves(List<FieldShape> children) {
        return children.stream().flatMap(child -> child.leaves().stream()).toList();
    }

    private static DataType getItemType(DataType type) {
        return type.kind() == TypeKind.ARRAY || type.kind() == TypeKind.MAP ? type.getElementType() : DataType.JSON;
    }

    private static DataType getMemberType(DataType type, String name) {
        int index = type.findFieldIndex(name);
        return index < 0 ? getItemType(type) : type.fields().get(index).type();
    }

    private static CinderException createRefusal(SchemaNode.GroupNode group) {
        return new CinderException(
                ErrorCode.UNSUPPORTED,
                "Parquet group %s%s is not supported: expected a list, a map with scalar keys, or a struct"
                        .formatted(group.name(), group.isVariant() ? " of type VARIANT" : ""));
    }
}
