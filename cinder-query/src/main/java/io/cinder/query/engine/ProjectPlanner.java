package io.cinder.query.engine;

import com.google.common.base.Enums;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.query.plan.OrderKey;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.Pushdown;
import io.cinder.query.plan.WindowCall;
import io.cinder.query.plan.WindowCall.Kind;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.Expression.Constant;
import io.cinder.sql.expression.ExpressionBinder;
import io.cinder.sql.expression.TypeRules;
import io.cinder.sql.planner.RexTranslator;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.apache.calcite.rel.RelFieldCollation;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexWindow;
import org.apache.calcite.rex.RexWindowBound;
import org.apache.calcite.util.ImmutableBitSet;

/// Translates one logical projection. Each window function in it becomes a step that appends a column to the input.
final class ProjectPlanner extends RexShuttle {
    private record Frame(
            List<OrderKey> partitionKeys, List<OrderKey> orderKeys, long start, long end, boolean includesPeers) {}

    private final ExpressionBinder binder;
    private final List<Constant> constants;
    private PlanNode input;

    ProjectPlanner(ExpressionBinder binder, List<Constant> constants, PlanNode input) {
        this.binder = binder;
        this.constants = constants;
        this.input = input;
    }

    PlanNode translateProject(Project project, ImmutableBitSet storedColumns) {
        List<Expression> outputs = new ArrayList<>();
        for (RexNode node : project.getProjects()) {
            RexNode withoutWindows = node.accept(this);
            ExpressionBinder outputBinder =
                    storedColumns.get(outputs.size()) ? binder.withMode(ExpressionBinder.Mode.EXACT) : binder;
            outputs.add(
                    new RexTranslator(outputBinder, constants, input.getTypes()).translateExpression(withoutWindows));
        }
        return Pushdown.addProject(input, outputs);
    }

    @Override
    public RexNode visitOver(RexOver call) {
        RexWindow window = call.getWindow();
        var frame = new Frame(
                window.partitionKeys.stream()
                        .map(key -> new OrderKey(addColumn(translateExpression(key)), false, true))
                        .toList(),
                window.orderKeys.stream()
                        .map(key -> new OrderKey(
                                addColumn(translateExpression(key.left)),
                                key.getDirection().isDescending(),
                                key.getNullDirection() == RelFieldCollation.NullDirection.FIRST))
                        .toList(),
                getOffset(window, window.getLowerBound()),
                getOffset(window, window.getUpperBound()),
                !window.isRows());
        return new RexInputRef(addColumn(translateCall(call, frame)), call.getType());
    }

    private Expression translateCall(RexOver call, Frame frame) {
        String name = call.getOperator().getName().toUpperCase(Locale.ROOT);
        List<Expression> arguments =
                call.getOperands().stream().map(this::translateExpression).toList();
        if (name.equals("LAG") || name.equals("LEAD")) {
            return translateShift(arguments, name.equals("LAG") ? -1 : 1, frame);
        }
        if (call.isDistinct() || arguments.size() > 1) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "Window function '%s' supports neither DISTINCT nor several arguments".formatted(name));
        }
        Expression argument = arguments.isEmpty() ? Constant.TRUE : arguments.getFirst();
        return switch (name) {
            case "AVG" ->
                binder.bindAverage(
                        argument.type(), addWindow(Kind.SUM, argument, frame), addWindow(Kind.COUNT, argument, frame));
            case "ANY_VALUE" -> addWindow(Kind.MIN, argument, frame);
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
                                        ErrorCode.UNSUPPORTED, name + " cannot have an OVER clause")),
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

    private int addColumn(Expression expression) {
        if (expression instanceof Expression.Reference reference) {
            return reference.columnIndex();
        }
        input = Pushdown.addProject(
                input,
                Stream.concat(input.createReferences().stream(), Stream.of(expression))
                        .toList());
        return input.getTypes().size() - 1;
    }

    private long getOffset(RexWindow window, RexWindowBound bound) {
        RexNode offset = bound.getOffset();
        if (offset != null && !window.isRows()) {
            throw new CinderException(ErrorCode.UNSUPPORTED, "A RANGE frame with an offset is not supported; use ROWS");
        }
        long rowCount = offset == null ? 0 : getRowCount(translateExpression(offset));
        return (bound.isPreceding() ? -1 : 1) * (bound.isUnbounded() ? WindowCall.UNBOUNDED : rowCount);
    }

    private static long getRowCount(Expression offset) {
        if (offset instanceof Constant constant && constant.getValue() instanceof Long rowCount && rowCount >= 0) {
            return Math.min(rowCount, WindowCall.UNBOUNDED);
        }
        throw new CinderException(
                ErrorCode.INVALID_QUERY,
                "Window argument=%s is not a constant, non-negative integer".formatted(offset));
    }

    private Expression translateExpression(RexNode node) {
        return new RexTranslator(binder, constants, input.getTypes()).translateExpression(node);
    }
}
