package io.cinder.sql.expression;

import io.cinder.core.schema.DataType;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// A function that returns NULL if any argument is NULL.
///
/// @param parameterTypes maps the arguments to the types to which they are cast; the last type repeats
/// @param resultType derives the type to which each result is cast from the original arguments
/// @param bodyFactory creates the implementation for one evaluator, which may therefore keep state
record ScalarFunction(
        int minArgumentCount,
        int maxArgumentCount,
        Function<List<Expression>, List<DataType>> parameterTypes,
        Function<List<Expression>, DataType> resultType,
        Supplier<Body> bodyFactory) {

    @FunctionalInterface
    interface Body {
        @Nullable
        Object computeValue(Arguments arguments);
    }

    static ScalarFunction of(DataType resultType, List<DataType> parameterTypes, Body body) {
        return new ScalarFunction(
                parameterTypes.size(), parameterTypes.size(), _ -> parameterTypes, _ -> resultType, () -> body);
    }

    ScalarFunction withArgumentCount(int min, int max) {
        return new ScalarFunction(min, max, parameterTypes, resultType, bodyFactory);
    }

    ScalarFunction withResultType(Function<List<Expression>, DataType> derivation) {
        return new ScalarFunction(minArgumentCount, maxArgumentCount, parameterTypes, derivation, bodyFactory);
    }
}
