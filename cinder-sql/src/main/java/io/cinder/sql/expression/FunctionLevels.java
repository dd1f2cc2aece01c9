package io.cinder.sql.expression;

import java.util.stream.Stream;

/// Finds the calls that release 0.1.0 cannot evaluate.
public final class FunctionLevels {
    private FunctionLevels() {}

    /// Returns a name for each such call, for an error message.
    public static Stream<String> findLevel2Features(Expression expression) {
        if (!(expression instanceof Expression.Call call)) {
            return Stream.empty();
        }
        Stream<String> features = switch (call.function()) {
            case "regexp_replace", "timediff", "makedate" -> Stream.of("Function '%s'".formatted(call.function()));
            case "date_format", "str_to_date" ->
                call.arguments().get(1) instanceof Expression.Constant pattern
                                && pattern.text() != null
                                && DatePatterns.hasSpecifier(pattern.text(), "XV")
                        ? Stream.of("A date pattern with %X or %V")
                        : Stream.empty();
            default -> Stream.empty();
        };
        return Stream.concat(features, call.arguments().stream().flatMap(FunctionLevels::findLevel2Features));
    }
}
