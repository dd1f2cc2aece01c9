package io.cinder.query.plan;

import io.cinder.core.schema.DataType;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.TypeRules;
import java.util.List;

/// A call of an aggregate function. The planner reduces all other aggregates to these.
///
/// @param arguments one expression, or any number for `COUNT`; a row counts if none of them is NULL
public record Aggregation(Kind kind, List<Expression> arguments, boolean distinct) {
    public enum Kind {
        COUNT,
        SUM,
        MIN,
        MAX,
        /// The sum of partial counts, which is 0 and not NULL if there are none.
        MERGE_COUNTS,
        /// The result of a scalar subquery. A second row is an error.
        SINGLE_VALUE
    }

    public static Aggregation of(Kind kind, Expression... arguments) {
        return new Aggregation(kind, List.of(arguments), false);
    }

    public DataType getType() {
        return switch (kind) {
            case COUNT, MERGE_COUNTS -> DataType.BIGINT;
            case SUM -> TypeRules.getSumType(arguments.getFirst().type());
            case MIN, MAX, SINGLE_VALUE -> arguments.getFirst().type();
        };
    }

    @Override
    public String toString() {
        return kind + (distinct ? " DISTINCT" : "") + arguments;
    }
}
