package io.cinder.load.routine;

import com.google.common.collect.Maps;
import io.cinder.sql.statement.SqlComments;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/// Keeps the meaning of a job's stored expressions. Release 0.2.0 stored executable comments and ignored them. So a
/// statement stores them expanded, and those in a stored job have no effect.
public final class JobExpressions {
    private static final Set<String> PROPERTY_NAMES = Set.of("columns", "preceding_filter", "where", "delete");

    private JobExpressions() {}

    /// Returns the form in which a job stores the properties of a statement.
    public static Map<String, String> expandComments(Map<String, String> properties) {
        return transformExpressions(properties, SqlComments::expandComments);
    }

    static Map<String, String> disableComments(Map<String, String> storedProperties) {
        return transformExpressions(storedProperties, SqlComments::disableExecutableComments);
    }

    private static Map<String, String> transformExpressions(
            Map<String, String> properties, UnaryOperator<String> function) {
        return Maps.transformEntries(
                properties, (name, value) -> PROPERTY_NAMES.contains(name) ? function.apply(value) : value);
    }
}
