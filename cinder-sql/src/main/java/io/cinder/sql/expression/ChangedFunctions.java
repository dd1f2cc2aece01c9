package io.cinder.sql.expression;

import io.cinder.core.schema.DataType;
import java.util.Optional;

/// The calls whose results differ between releases. During an upgrade, a query must have the meaning that its planner's
/// release gives it, whichever replicas answer.
///
/// From feature level 2, a `DELETE` stores calls, whose results must never change. So a *corrected* function has a name
/// of its own, which needs level 3, and the original name keeps its results.
public final class ChangedFunctions {
    /// Gives `42`. Only a planner of release 0.1.0 requests this conversion as `cast`, which still gives `42.0`.
    static final String FLOAT_TO_TEXT = "float to text";

    static final String CORRECTED_SUFFIX = "#2";

    private ChangedFunctions() {}

    static String getCorrectedName(String function) {
        return function + CORRECTED_SUFFIX;
    }

    /// Returns the SQL name of a corrected function that `expression` calls, or of a call that fails in release 0.2.0.
    public static Optional<String> findCorrectedFunction(Expression expression) {
        if (!(expression instanceof Expression.Call call)) {
            return Optional.empty();
        }
        if (isNumericListOnBoolean(call)) {
            return Optional.of("in");
        }
        String name = call.function();
        Optional<String> found = name.endsWith(CORRECTED_SUFFIX)
                ? Optional.of(name.substring(0, name.length() - CORRECTED_SUFFIX.length()))
                : Optional.empty();
        for (int index = 0; found.isEmpty() && index < call.arguments().size(); index++) {
            found = findCorrectedFunction(call.arguments().get(index));
        }
        return found;
    }

    /// Release 0.2.0 cannot compile `flag IN (0, 2)`, which is an OR of equalities.
    private static boolean isNumericListOnBoolean(Expression.Call call) {
        return call.function().equals("or")
                && call.arguments().stream().allMatch(ChangedFunctions::isEqualityOfBoolean)
                && call.arguments().stream()
                                .map(equality ->
                                        ((Expression.Call) equality).arguments().getFirst())
                                .distinct()
                                .count()
                        == 1
                && call.arguments().stream()
                        .anyMatch(equality -> !((Expression.Call) equality)
                                .arguments()
                                .getLast()
                                .type()
                                .equals(DataType.BOOLEAN));
    }

    private static boolean isEqualityOfBoolean(Expression expression) {
        return expression instanceof Expression.Call call
                && call.function().equals("=")
                && call.arguments().getFirst().type().equals(DataType.BOOLEAN)
                && call.arguments().getLast() instanceof Expression.Constant;
    }

    /// Returns whether a replica of release 0.1.0 could fail or compute another value for `expression`, which calls no
    /// corrected function.
    public static boolean containsChangedCall(Expression expression) {
        return expression instanceof Expression.Call call
                && (isChangedCall(call) || call.arguments().stream().anyMatch(ChangedFunctions::containsChangedCall));
    }

    static boolean isFloatToText(DataType source, DataType target) {
        return TypeRules.isFloatingPoint(source) && TypeRules.isString(target);
    }

    private static boolean isChangedCall(Expression.Call call) {
        return switch (call.function()) {
            case FLOAT_TO_TEXT, "regexp_replace", "timediff", "makedate" -> true;
            // A constant pattern is untranslated only if it has replaced a column of a subquery.
            case "date_format" ->
                !(call.arguments().getLast() instanceof Expression.Constant pattern)
                        || (pattern.text() != null
                                && (!pattern.text().contains("%") || DatePatterns.hasSpecifier(pattern.text(), "XV")));
            case "is null", "case", "coalesce" -> false;
            default -> Comparison.findComparison(call.function()).isEmpty() && mayUseNonFiniteValue(call);
        };
    }

    /// Release 0.1.0 stores NaN and infinities, and compares them, but refuses them in other functions.
    private static boolean mayUseNonFiniteValue(Expression.Call call) {
        return Expression.getTypes(call.arguments()).stream()
                .anyMatch(type -> TypeRules.isFloatingPoint(type)
                        || (TypeRules.isString(type) && TypeRules.isFloatingPoint(call.type())));
    }
}
