package io.cinder.sql.expression;

import io.cinder.core.schema.DataType;
import java.util.List;
import java.util.Locale;

/// Converts text that is compared with a BOOLEAN. A cast to BOOLEAN would make every number but 0 equal `TRUE`.
public final class BooleanText {
    /// Returns 1 for `true`, 0 for `false`, and otherwise the number in the text.
    public static final String TO_NUMBER = ChangedFunctions.getCorrectedName("compare_text_with_boolean");

    private BooleanText() {}

    static void registerFunctions(FunctionLibrary.Registry registry) {
        registry.addFunction(
                TO_NUMBER, DataType.DOUBLE, List.of(DataType.STRING), row -> switch (((String) row.values()[0])
                        .toLowerCase(Locale.ROOT)) {
                    case "true" -> 1.0;
                    case "false" -> 0.0;
                    default -> Casts.castValue(row.values()[0], DataType.DOUBLE);
                });
    }

    static Expression convertOperand(Expression text) {
        Expression number = ConstantFolder.foldCall(new Expression.Call(TO_NUMBER, List.of(text), DataType.DOUBLE));
        // A BOOLEAN constant leaves the other operand without a cast, so that the comparison can prune.
        return number instanceof Expression.Constant constant
                        && constant.getValue() instanceof Double value
                        && (value == 0 || value == 1)
                ? Expression.Constant.of(value == 1)
                : number;
    }
}
