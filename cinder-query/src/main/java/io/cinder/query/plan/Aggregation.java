package io.cinder.query.plan;

import io.cinder.core.schema.DataType;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.TypeRules;
import java.util.List;

/// A call of an aggregate function. The planner reduces all other aggregates to these.
///
/// @param arguments one expression, whose NULLs are skipped. `COUNT` has any number, and `CONCAT` adds its order keys
/// @param parameter the separator of `CONCAT`, or the fraction of a percentile; otherwise NULL
/// @param orderKeys the order of the values of `CONCAT`, by index in `arguments`
public record Aggregation(
        Kind kind,
        List<Expression> arguments,
        boolean distinct,
        Expression.Constant parameter,
        List<OrderKey> orderKeys,
        Phase phase) {
    public enum Kind {
        COUNT,
        SUM,
        MIN,
        MAX,
        /// Unused. The schemas of earlier releases list it.
        SINGLE_VALUE,
        CONCAT,
        APPROXIMATE_COUNT_DISTINCT,
        PERCENTILE,
        /// The arguments are a value and a key, which is NULL if the value is.
        MAX_BY,
        MIN_BY,

        /// Exact, and interpolated between two values. A second argument is the number of rows with the value.
        PERCENTILE_CONT,

        /// Likewise, but the first value whose cumulative share of the rows reaches the fraction.
        PERCENTILE_DISC
    }

    public enum Phase {
        /// From values to the result.
        COMPLETE,
        /// From values to a state.
        PARTIAL,
        /// From states to the result.
        FINAL,

        /// From states to a state, where that differs from the result. Only views need it.
        COMBINING
    }

    public static Aggregation of(Kind kind, List<Expression> arguments, boolean distinct) {
        return new Aggregation(kind, arguments, distinct, Expression.Constant.NULL, List.of(), Phase.COMPLETE);
    }

    public DataType getType() {
        return switch (kind) {
            case COUNT -> DataType.BIGINT;
            case SUM -> TypeRules.getSumType(arguments.getFirst().type());
            case MIN, MAX, MIN_BY, MAX_BY, SINGLE_VALUE, PERCENTILE_CONT, PERCENTILE_DISC ->
                arguments.getFirst().type();
            case CONCAT -> DataType.STRING;
            case APPROXIMATE_COUNT_DISTINCT ->
                phase == Phase.PARTIAL || phase == Phase.COMBINING ? DataType.STRING : DataType.BIGINT;
            case PERCENTILE -> phase == Phase.PARTIAL ? DataType.STRING : DataType.DOUBLE;
        };
    }

    /// Returns whether the same rows in another order can give another result.
    public boolean dependsOnRowOrder() {
        return switch (kind) {
            case COUNT, MIN, MAX, MIN_BY, MAX_BY, SINGLE_VALUE, PERCENTILE_CONT, PERCENTILE_DISC -> false;
            case SUM -> !TypeRules.isExact(getType());
            case CONCAT, APPROXIMATE_COUNT_DISTINCT, PERCENTILE -> true;
        };
    }

    /// Returns the call that reduces this call's input to states, which may already be states.
    Aggregation toPartialCall() {
        if (!readsStates()) {
            return withInput(arguments, Phase.PARTIAL);
        }
        return hasSketch() ? withInput(arguments, Phase.COMBINING) : this;
    }

    public boolean readsStates() {
        return phase == Phase.FINAL || phase == Phase.COMBINING;
    }

    /// Returns the calls whose partial results are the arguments of this call's final phase.
    List<Aggregation> listPartialCalls() {
        return switch (kind) {
            case MAX_BY -> List.of(this, of(Kind.MAX, List.of(arguments.getLast()), false));
            case MIN_BY -> List.of(this, of(Kind.MIN, List.of(arguments.getLast()), false));
            case PERCENTILE_CONT, PERCENTILE_DISC -> List.of(of(Kind.COUNT, arguments, false));
            default -> List.of(this);
        };
    }

    boolean isExactPercentile() {
        return kind == Kind.PERCENTILE_CONT || kind == Kind.PERCENTILE_DISC;
    }

    public boolean hasSketch() {
        return kind == Kind.APPROXIMATE_COUNT_DISTINCT || kind == Kind.PERCENTILE;
    }

    /// Returns whether replicas can reduce their rows for this call.
    boolean isDistributable() {
        return distinct || kind != Kind.CONCAT;
    }

    public Aggregation withInput(List<Expression> newArguments, Phase newPhase) {
        return new Aggregation(kind, newArguments, distinct, parameter, orderKeys, newPhase);
    }

    @Override
    public String toString() {
        return (readsStates() ? "MERGE " : "") + kind + (distinct ? " DISTINCT" : "") + arguments;
    }
}
