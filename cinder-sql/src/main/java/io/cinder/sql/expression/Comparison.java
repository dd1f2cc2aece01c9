package io.cinder.sql.expression;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/// A comparison operator, as the set of orders (less, equal, greater) for which it is true.
public enum Comparison {
    LESS("<", 0b001),
    EQUAL("=", 0b010),
    LESS_OR_EQUAL("<=", 0b011),
    GREATER(">", 0b100),
    NOT_EQUAL("<>", 0b101),
    GREATER_OR_EQUAL(">=", 0b110);

    private static final Map<String, Comparison> BY_SYMBOL = Maps.uniqueIndex(List.of(values()), Comparison::getSymbol);

    private final String symbol;
    private final int orderMask;

    Comparison(String symbol, int orderMask) {
        this.symbol = symbol;
        this.orderMask = orderMask;
    }

    public static Optional<Comparison> findComparison(String function) {
        return Optional.ofNullable(BY_SYMBOL.get(function));
    }

    String getSymbol() {
        return symbol;
    }

    /// Returns 1 if the operator is true for `order`, the result of a comparator, and otherwise 0.
    int testOrder(int order) {
        return (orderMask >> (Integer.signum(order) + 1)) & 1;
    }

    Comparison swapOperands() {
        return switch (this) {
            case LESS -> GREATER;
            case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
            case GREATER -> LESS;
            case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
            case EQUAL, NOT_EQUAL -> this;
        };
    }
}
