package io.cinder.sql.planner;

import io.cinder.sql.expression.RoundingGuard;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/// Applies [RoundingGuard] to each `FROM_UNIXTIME` whose fraction reaches a stored value. A time that is only
/// formatted, cast, truncated or compared may round. This precedes binding, which would fold a constant argument.
final class StoredTimes {
    /// The functions that return one of their arguments.
    private static final Set<String> SELECTING_FUNCTIONS =
            Set.of("case", "if", "coalesce", "ifnull", "nvl", "nullif", "least", "greatest");

    /// The other functions whose result keeps the fraction of a DATETIME argument.
    private static final Set<String> PRESERVING_FUNCTIONS = Set.of("convert_tz", "timestamp", "timestampadd");

    /// The operators that change the unit or the epoch of a clock value.
    private static final Set<String> ARITHMETIC_OPERATORS = Set.of("+", "-", "*", "/");

    private StoredTimes() {}

    static Scalar addGuards(Scalar value) {
        if (!(value instanceof Scalar.Call(String function, List<Scalar> arguments))) {
            return value;
        }
        if (function.equals("from_unixtime") && arguments.size() == 1) {
            return value.mapOperands(
                    seconds -> Scalar.createCall(RoundingGuard.GUARD_SECONDS, seconds, createClockTest(seconds)));
        }
        return SELECTING_FUNCTIONS.contains(function) || PRESERVING_FUNCTIONS.contains(function)
                ? value.mapOperands(StoredTimes::addGuards)
                : value;
    }

    /// Returns the test of whether an operand of `number` is the value of a DOUBLE clock, in any unit.
    private static Scalar createClockTest(Scalar number) {
        String function = number instanceof Scalar.Call call ? call.function() : "";
        if (!SELECTING_FUNCTIONS.contains(function) && !ARITHMETIC_OPERATORS.contains(function)) {
            boolean isLiteral = number instanceof Scalar.Parameter || number instanceof Scalar.Literal;
            return Scalar.createCall(
                    RoundingGuard.IS_CLOCK_VALUE, number, isLiteral ? Scalar.Literal.TRUE : Scalar.Literal.FALSE);
        }
        List<Scalar> operands = number.getOperands();
        List<Scalar> branches = new ArrayList<>();
        if (function.equals("case") || function.equals("if")) {
            for (int index = 0; index < operands.size(); index++) {
                boolean isResult = index % 2 == 1 || index == operands.size() - 1;
                branches.add(isResult ? createClockTest(operands.get(index)) : operands.get(index));
            }
        } else {
            operands.forEach(operand -> branches.addAll(List.of(createClockTest(operand), Scalar.Literal.TRUE)));
            branches.add(Scalar.Literal.FALSE);
        }
        return new Scalar.Call("case", branches);
    }
}
