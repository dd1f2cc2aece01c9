package io.cinder.sql.expression;

import io.cinder.core.codec.TypeId;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.Values;
import io.cinder.sql.statement.SqlText;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// A typed scalar expression. Immutable and encodable. [ExpressionBinder] creates calls, and [Evaluator] runs them.
public sealed interface Expression {
    DataType type();

    /// A column of the input batch.
    @TypeId(1)
    record Reference(int columnIndex, DataType type) implements Expression {
        @Override
        public String toString() {
            return "#" + columnIndex;
        }
    }

    /// @param text the value in the form of [Values#formatValue], or null for NULL
    @TypeId(2)
    record Constant(@Nullable String text, DataType type) implements Expression {
        public static final Constant NULL = new Constant(null, TypeRules.NULL_TYPE);
        public static final Constant TRUE = of(true, DataType.BOOLEAN);

        public static Constant of(@Nullable Object value, DataType type) {
            return new Constant(value == null ? null : Values.formatValue(value), type);
        }

        public static Constant of(@Nullable Object value) {
            return value == null ? NULL : of(value, TypeRules.inferType(value));
        }

        public @Nullable Object getValue() {
            return text == null ? null : Values.parseValue(type, text);
        }

        @Override
        public String toString() {
            return SqlText.formatLiteral(getValue());
        }
    }

    /// A function or operator, whose arguments already have the types that it requires.
    @TypeId(3)
    record Call(String function, List<Expression> arguments, DataType type) implements Expression {
        /// Returns whether the arguments after the first are evaluated only for some rows.
        public boolean hasBranches() {
            return function.equals("case") || function.equals("coalesce");
        }

        public boolean isConnective() {
            return function.equals("and") || function.equals("or");
        }

        @Override
        public String toString() {
            return arguments.stream().map(Object::toString).collect(Collectors.joining(", ", function + "(", ")"));
        }
    }

    /// Returns a reference to each column of a batch with the given types.
    static List<Expression> createReferences(List<DataType> types) {
        return IntStream.range(0, types.size())
                .<Expression>mapToObj(index -> new Reference(index, types.get(index)))
                .toList();
    }

    static List<DataType> getTypes(List<Expression> expressions) {
        List<DataType> types = new ArrayList<>(expressions.size());
        for (Expression expression : expressions) {
            types.add(expression.type());
        }
        return Collections.unmodifiableList(types);
    }

    default Expression replaceReferences(Function<Reference, Expression> replacement) {
        return switch (this) {
            case Reference reference -> replacement.apply(reference);
            case Constant constant -> constant;
            case Call call -> {
                var arguments = new Expression[call.arguments().size()];
                for (int index = 0; index < arguments.length; index++) {
                    arguments[index] = call.arguments().get(index).replaceReferences(replacement);
                }
                yield new Call(call.function(), List.of(arguments), call.type());
            }
        };
    }

    /// Returns the index of the column of each reference, with repetitions.
    default IntStream streamColumnIndexes() {
        return switch (this) {
            case Reference reference -> IntStream.of(reference.columnIndex());
            case Constant _ -> IntStream.empty();
            case Call call -> call.arguments().stream().flatMapToInt(Expression::streamColumnIndexes);
        };
    }

    /// Returns the highest number of nested expressions, which is 1 for a reference or a constant.
    default int computeDepth() {
        int argumentDepth = 0;
        if (this instanceof Call call) {
            for (Expression argument : call.arguments()) {
                argumentDepth = Math.max(argumentDepth, argument.computeDepth());
            }
        }
        return 1 + argumentDepth;
    }

    /// Returns conditions that are all true exactly if this one is.
    default List<Expression> splitConjuncts() {
        if (this instanceof Call call && call.function().equals("and")) {
            return call.arguments().stream()
                    .flatMap(argument -> argument.splitConjuncts().stream())
                    .toList();
        }
        return equals(Constant.TRUE) ? List.of() : List.of(this);
    }
}
