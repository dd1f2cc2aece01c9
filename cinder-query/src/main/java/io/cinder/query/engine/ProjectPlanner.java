package io.cinder.query.engine;

import com.google.common.base.Enums;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.query.plan.DistinctList;
import io.cinder.query.plan.OrderKey;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.Pushdown;
import io.cinder.query.plan.WindowCall;
import io.cinder.query.plan.WindowCall.Kind;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.Expression.Constant;
import io.cinder.sql.expression.ExpressionBinder;
import io.cinder.sql.expression.TypeRules;
import io.cinder.sql.planner.Relation;
import io.cinder.sql.planner.Scalar;
import io.cinder.sql.planner.ScalarTranslator;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/// Translates one logical projection, sort or window. Each window function becomes a step that appends a column.
final class ProjectPlanner {
    private record Frame(
            List<OrderKey> partitionKeys, List<OrderKey> orderKeys, long start, long end, boolean includesPeers) {}

    private final ScalarTranslator expressions;
    private final ExpressionBinder binder;

    private PlanNode input;

    /// @param expressions over the columns of `input`
    ProjectPlanner(ScalarTranslator expressions, PlanNode input) {
        this.expressions = expressions;
        this.binder = expressions.binder();
        this.input = input;
    }

    PlanNode translateProject(Relation.Project project, Set<Integer> storedColumnIds) {
        ScalarTranslator exact = expressions.withMode(ExpressionBinder.Mode.EXACT);
        List<Expression> outputs = new ArrayList<>();
        project.outputs()
                .forEach((columnId, value) -> outputs.add(
                        (storedColumnIds.contains(columnId) ? exact : expressions).translateExpression(value)));
        return Pushdown.addProject(input, List.copyOf(outputs));
    }

    PlanNode translateWindow(Relation.Window window) {
        List<Expression> outputs = new ArrayList<>(input.createReferences());
        DistinctList<Expression> columns = DistinctList.copyOf(outputs);
        List<Scalar.WindowCall> calls = window.calls().values().stream()
                .map(Scalar.WindowCall.class::cast)
                .toList();
        List<Frame> frames =
                calls.stream().map(call -> translateFrame(call, columns)).toList();
        input = Pushdown.addProject(input, columns.listElements());
        Streams.forEachPair(calls.stream(), frames.stream(), (call, frame) -> outputs.add(translateCall(call, frame)));
        return Pushdown.addProject(input, List.copyOf(outputs));
    }

    PlanNode translateSort(Relation.Sort sort) {
        List<OrderKey> keys = translateSortKeys(sort.keys(), DistinctList.copyOf(input.createReferences()));
        return Pushdown.addSort(input, keys, sort.offset(), sort.limit());
    }

    /// @param columns the columns of the input; gets the computed keys
    private Frame translateFrame(Scalar.WindowCall call, DistinctList<Expression> columns) {
        return new Frame(
                translateSortKeys(
                        Lists.transform(call.partitionKeys(), key -> new Scalar.SortKey(key, false, true)), columns),
                translateSortKeys(call.orderKeys(), columns),
                Math.clamp(call.frame().start(), -WindowCall.UNBOUNDED, WindowCall.UNBOUNDED),
                Math.clamp(call.frame().end(), -WindowCall.UNBOUNDED, WindowCall.UNBOUNDED),
                call.frame().includesPeers());
    }

    private List<OrderKey> translateSortKeys(List<Scalar.SortKey> keys, DistinctList<Expression> columns) {
        return keys.stream()
                .map(key -> new OrderKey(
                        columns.addElement(checkComparable(
                                expressions.translateExpression(key.value()), "ORDER BY or PARTITION BY")),
                        key.isDescending(),
                        key.nullsFirst()))
                .toList();
    }

    static Expression checkComparable(Expression value, String use) {
        TypeRules.checkComparable(value.type(), use);
        return value;
    }

    private Expression translateCall(Scalar.WindowCall call, Frame frame) {
        expressions.checkActive().run();
        String name = call.function().toUpperCase(Locale.ROOT);
        List<Expression> arguments = expressions.translateExpressions(call.arguments());
        if (name.equals("LAG") || name.equals("LEAD")) {
            return translateShift(arguments, name.equals("LAG") ? -1 : 1, frame);
        }
        Expression argument = arguments.isEmpty() ? Constant.TRUE : arguments.getFirst();
        return switch (name) {
            case "AVG" ->
                binder.bindAverage(
                        argument.type(), addWindow(Kind.SUM, argument, frame), addWindow(Kind.COUNT, argument, frame));
            case "ANY_VALUE" -> addWindow(Kind.MIN, argument, frame);
            case "MIN", "MAX" -> addWindow(Kind.valueOf(name), checkComparable(argument, name), frame);
            case "NTILE" -> {
                if (getRowCount(argument) == 0) {
                    throw new CinderException(ErrorCode.INVALID_QUERY, "NTILE requires a positive bucket count");
                }
                yield addWindow(Kind.NTILE, argument, frame);
            }
            default ->
                addWindow(
                        Enums.getIfPresent(Kind.class, name)
                                .toJavaUtil()
                                .orElseThrow(() -> new CinderException(
                                        ErrorCode.UNSUPPORTED, name.replace("$", "") + " cannot have an OVER clause")),
                        argument,
                        frame);
        };
    }

    /// LAG and LEAD read a frame of one row, and return their default if that frame is empty.
    private Expression translateShift(List<Expression> arguments, int direction, Frame frame) {
        long offset = direction * (arguments.size() == 1 ? 1 : getRowCount(arguments.get(1)));
        var row = new Frame(frame.partitionKeys(), frame.orderKeys(), offset, offset, false);
        Expression value = addWindow(Kind.FIRST_VALUE, arguments.getFirst(), row);
        return arguments.size() < 3
                ? value
                : binder.bindCall("if", addWindow(Kind.FIRST_VALUE, Constant.TRUE, row), value, arguments.get(2));
    }

    private Expression addWindow(Kind kind, Expression argument, Frame frame) {
        DataType type = switch (kind) {
            case ROW_NUMBER, RANK, DENSE_RANK, NTILE, COUNT -> DataType.BIGINT;
            case SUM -> TypeRules.getSumType(argument.type());
            case FIRST_VALUE, LAST_VALUE, MIN, MAX -> argument.type();
        };
        input = new PlanNode.Window(
                input,
                new WindowCall(
                        kind,
                        argument,
                        type,
                        frame.partitionKeys(),
                        frame.orderKeys(),
                        frame.start(),
                        frame.end(),
                        frame.includesPeers()));
        return input.createReferences().getLast();
    }

    private static long getRowCount(Expression offset) {
        if (offset instanceof Constant constant && constant.getValue() instanceof Long rowCount && rowCount >= 0) {
            return Math.min(rowCount, WindowCall.UNBOUNDED);
        }
        throw new CinderException(
                ErrorCode.INVALID_QUERY,
                "Window argument=%s is not a constant, non-negative integer".formatted(offset));
    }
}
