package io.cinder.sql.planner;

import static java.util.Objects.requireNonNull;

import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TypeKind;
import io.cinder.sql.expression.Expression.Constant;
import io.cinder.sql.expression.NestedForms;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Derives the types that do not depend on the literals of a query: those of table columns, of casts, and of their
/// elements and fields.
final class ColumnTypes {

    private ColumnTypes() {}

    static Scalar createCast(Scalar value, DataType type) {
        return Scalar.createCall(SyntaxNodes.CAST, value, new Scalar.Literal(Constant.of(null, type)));
    }

    /// Returns nothing if the column is computed in another way, or belongs to an outer query.
    static Optional<DataType> findType(Relation relation, int columnId) {
        return switch (relation) {
            case Relation.Scan scan ->
                Optional.ofNullable(scan.columnIndexes().get(columnId))
                        .map(index -> scan.table().columns().get(index).type());
            case Relation.Project project ->
                findValueType(project.input(), project.outputs().get(columnId));
            case Relation.Aggregate step ->
                findValueType(step.input(), step.keys().get(columnId));
            case Relation.Unnest step
            when step.arrays().containsKey(columnId) ->
                findValueType(step.input(), step.arrays().get(columnId))
                        .map(type -> type.kind() == TypeKind.ARRAY ? type.getElementType() : type);
            case Relation.SetOperation _ -> Optional.empty();
            default ->
                relation.getInputs().stream()
                        .filter(input -> input.getColumnIds().contains(columnId))
                        .findFirst()
                        .flatMap(input -> findType(input, columnId));
        };
    }

    private static Optional<DataType> findValueType(Relation input, @Nullable Scalar value) {
        if (value instanceof Scalar.Call(String function, List<Scalar> arguments)
                && function.equals(SyntaxNodes.CAST)
                && arguments.getLast() instanceof Scalar.Literal(Constant target)) {
            return Optional.of(target.type());
        }
        if (value instanceof Scalar.Call(String function, List<Scalar> arguments)
                && function.equals(NestedForms.FIELD)
                && arguments.getLast() instanceof Scalar.Literal(Constant name)) {
            String fieldName = requireNonNull(name.text());
            return findValueType(input, arguments.getFirst())
                    .filter(struct -> struct.findFieldIndex(fieldName) >= 0)
                    .map(struct -> struct.fields()
                            .get(struct.findFieldIndex(fieldName))
                            .type());
        }
        return value instanceof Scalar.ColumnReference(int columnId) ? findType(input, columnId) : Optional.empty();
    }
}
