package io.cinder.sql.planner;

import static io.cinder.sql.planner.PlanContext.createError;

import com.google.common.collect.Range;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.sql.planner.Scalar.AggregateCall;
import io.cinder.sql.planner.Scalar.Frame;
import io.cinder.sql.planner.Scalar.Literal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlWindow;
import org.jspecify.annotations.Nullable;

/// Binds `call OVER window`.
record WindowBinder(PlanContext context, Scope scope) {

    /// The argument counts of the functions that are no aggregates.
    private static final Map<String, Range<Integer>> WINDOW_FUNCTIONS = Map.of(
            "row_number", Range.singleton(0),
            "rank", Range.singleton(0),
            "dense_rank", Range.singleton(0),
            "ntile", Range.singleton(1),
            "first_value", Range.singleton(1),
            "last_value", Range.singleton(1),
            "lag", Range.closed(1, 3),
            "lead", Range.closed(1, 3));

    static boolean requiresWindow(String function) {
        return WINDOW_FUNCTIONS.containsKey(function);
    }

    /// Adds the call to its query, and returns its column.
    Scalar bindWindowCall(SqlCall over) {
        SelectCalls calls = scope.calls();
        if (calls == null) {
            throw createError("A window function is allowed only in the select list and ORDER BY");
        }
        AggregateCall call = bindFunction(over.operand(0));
        List<SqlWindow> windows = listDefinitions(over.operand(1), calls.getNamedWindows());
        var binder = new ScalarBinder(context, scope);
        return calls.addWindow(new Scalar.WindowCall(
                call.function(),
                call.hasFilter() ? List.of(filterArgument(call)) : call.arguments(),
                binder.bindExpressions(getKeys(windows, SqlWindow::getPartitionList, "PARTITION BY")),
                getKeys(windows, SqlWindow::getOrderList, "ORDER BY").stream()
                        .map(key -> ScalarBinder.bindSortKey(key, binder::bindExpression))
                        .toList(),
                windows.stream()
                        .filter(window -> window.getLowerBound() != null || window.getUpperBound() != null)
                        .findFirst()
                        .map(WindowBinder::bindFrame)
                        .orElse(Frame.DEFAULT)));
    }

    private AggregateCall bindFunction(SqlNode node) {
        if (!(node instanceof SqlCall function)
                || !(AggregateBinder.isAggregate(function) || requiresWindow(ScalarBinder.getFunctionName(function)))) {
            throw createError("OVER requires an aggregate or a window function");
        }
        AggregateCall call = new AggregateBinder(context, scope).bindCall(function);
        int argumentCount = call.arguments().size();
        if (call.isDistinct() || (!requiresWindow(call.function()) && argumentCount > 1)) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "With OVER, function '%s' supports neither DISTINCT nor several arguments"
                            .formatted(call.function().replace("$", "")));
        }
        if (!WINDOW_FUNCTIONS.getOrDefault(call.function(), Range.all()).contains(argumentCount)) {
            throw createError(
                    "Function '%s' does not accept argumentCount=%d".formatted(call.function(), argumentCount));
        }
        return call;
    }

    private static Scalar filterArgument(AggregateCall call) {
        Scalar argument =
                call.arguments().isEmpty() ? Literal.TRUE : call.arguments().getFirst();
        return Scalar.createCall("if", call.filter(), argument, Literal.NULL);
    }

    /// Returns a window, and then each named window that it extends.
    private static List<SqlWindow> listDefinitions(SqlNode windowOrName, List<SqlWindow> namedWindows) {
        List<SqlWindow> windows = new ArrayList<>();
        for (SqlNode next = windowOrName; next != null; next = windows.getLast().getRefName()) {
            if (windows.size() > namedWindows.size()) {
                throw createError("Window '%s' refers to itself".formatted(next));
            }
            windows.add(
                    next instanceof SqlIdentifier name
                            ? getNamedWindow(name.getSimple(), namedWindows)
                            : (SqlWindow) next);
        }
        return windows;
    }

    private static SqlWindow getNamedWindow(String name, List<SqlWindow> namedWindows) {
        List<SqlWindow> matches = namedWindows.stream()
                .filter(window -> name.equalsIgnoreCase(String.valueOf(window.getDeclName())))
                .toList();
        if (matches.size() != 1) {
            throw createError("Window '%s' %s".formatted(name, matches.isEmpty() ? "not found" : "is ambiguous"));
        }
        return matches.getFirst();
    }

    private static List<SqlNode> getKeys(
            List<SqlWindow> windows, Function<SqlWindow, List<SqlNode>> getClause, String clauseName) {
        List<List<SqlNode>> clauses =
                windows.stream().map(getClause).filter(keys -> !keys.isEmpty()).toList();
        if (clauses.size() > 1) {
            throw createError("A window cannot replace the %s of the window that it extends".formatted(clauseName));
        }
        return clauses.isEmpty() ? List.of() : clauses.getFirst();
    }

    private static Frame bindFrame(SqlWindow window) {
        SqlNode lower = window.getLowerBound();
        SqlNode upper = window.getUpperBound();
        if (!window.isRows() && (lower instanceof SqlCall || upper instanceof SqlCall)) {
            throw new CinderException(ErrorCode.UNSUPPORTED, "A RANGE frame with an offset is not supported; use ROWS");
        }
        var frame = new Frame(getOffset(lower), getOffset(upper), !window.isRows());
        if (frame.start() == Frame.UNBOUNDED
                || frame.end() == -Frame.UNBOUNDED
                || Long.signum(frame.start()) > Long.signum(frame.end())) {
            throw createError("A window frame cannot start after its end");
        }
        return frame;
    }

    private static long getOffset(@Nullable SqlNode bound) {
        if (bound == null || SqlWindow.isCurrentRow(bound)) {
            return 0;
        }
        if (bound instanceof SqlCall call) {
            return (call.getKind() == SqlKind.PRECEDING ? -1 : 1)
                    * call.<SqlLiteral>operand(0).longValue(true);
        }
        return SqlWindow.isUnboundedPreceding(bound) ? -Frame.UNBOUNDED : Frame.UNBOUNDED;
    }
}
