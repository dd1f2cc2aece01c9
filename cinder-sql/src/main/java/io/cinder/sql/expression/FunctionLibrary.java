package io.cinder.sql.expression;

import com.google.common.collect.ImmutableMap;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/// The scalar functions by lower-case name.
final class FunctionLibrary {
    private static final ImmutableMap<String, ScalarFunction> FUNCTIONS = createFunctions();

    private FunctionLibrary() {}

    @FunctionalInterface
    interface Registry {
        /// @param names synonyms, separated by spaces
        void addFunction(String names, ScalarFunction function);

        /// Adds the two versions of a function that [ChangedFunctions] describes.
        ///
        /// @param defineFunction gets whether the version is the corrected one
        default void addCorrectedFunction(String name, Function<Boolean, ScalarFunction> defineFunction) {
            addFunction(name, defineFunction.apply(false));
            addFunction(ChangedFunctions.getCorrectedName(name), defineFunction.apply(true));
        }

        /// Adds a function that only [NestedForms] call, with arguments and a result type of their choice.
        default void addInternalFunction(String name, Supplier<ScalarFunction.Body> bodyFactory) {
            addFunction(name, new ScalarFunction(0, 0, _ -> List.of(), _ -> DataType.JSON, bodyFactory));
        }

        default void addFunction(
                String names, DataType resultType, List<DataType> parameterTypes, ScalarFunction.Body body) {
            addFunction(names, ScalarFunction.of(resultType, parameterTypes, body));
        }
    }

    static Set<String> listNames() {
        return FUNCTIONS.keySet();
    }

    static ScalarFunction getFunction(String name) {
        ScalarFunction function = FUNCTIONS.get(name);
        if (function == null) {
            throw new CinderException(ErrorCode.INVALID_QUERY, "Unknown function '%s'".formatted(name));
        }
        return function;
    }

    private static ImmutableMap<String, ScalarFunction> createFunctions() {
        ImmutableMap.Builder<String, ScalarFunction> functions = ImmutableMap.builder();
        Registry registry =
                (names, function) -> Arrays.stream(names.split(" ")).forEach(name -> functions.put(name, function));
        NumericFunctions.registerFunctions(registry);
        StringFunctions.registerFunctions(registry);
        EncodingFunctions.registerFunctions(registry);
        DateFunctions.registerFunctions(registry);
        ScalarSubqueries.registerFunctions(registry);
        DoubleGuard.registerFunctions(registry);
        RoundingGuard.registerFunctions(registry);
        BooleanText.registerFunctions(registry);
        NestedForms.registerFunctions(registry);
        return functions.buildOrThrow();
    }
}
