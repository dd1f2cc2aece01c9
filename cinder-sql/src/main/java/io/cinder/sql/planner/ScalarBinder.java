package io.cinder.sql.planner;

import static io.cinder.sql.planner.PlanContext.createError;
import static io.cinder.sql.planner.Scalar.createCall;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Streams;
import io.cinder.core.schema.DataType;
import io.cinder.sql.expression.Casts;
import io.cinder.sql.expression.Expression.Constant;
import io.cinder.sql.planner.Scalar.Call;
import io.cinder.sql.planner.Scalar.Literal;
import io.cinder.sql.planner.Scalar.SortKey;
import io.cinder.sql.planner.Scalar.Subquery;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlBetweenOperator;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.fun.SqlLikeOperator;

/// Resolves the names in an expression, and reduces its syntax to calls.
record ScalarBinder(PlanContext context, Scope scope) {
    static final Literal ZERO = new Literal(Constant.of(0L, DataType.TINYINT));

    private static final ImmutableSet<SqlKind> ROW_COMPARISONS =
            ImmutableSet.of(SqlKind.EQUALS, SqlKind.NOT_EQUALS, SqlKind.IS_NOT_DISTINCT_FROM);

    Scalar bindExpression(SqlNode node) {
        return context.checkSize(bindNode(node));
    }

    List<Scalar> bindExpressions(List<SqlNode> nodes) {
        return nodes.stream().map(this::bindExpression).toList();
    }

    /// Binds `value [DESC] [NULLS {FIRST | LAST}]`. NULL sorts lowest by default.
    static SortKey bindSortKey(SqlNode node, Function<SqlNode, Scalar> bindValue) {
        SqlKind kind = node.getKind();
        if (kind == SqlKind.NULLS_FIRST || kind == SqlKind.NULLS_LAST) {
            SortKey key = bindSortKey(((SqlCall) node).operand(0), bindValue);
            return new SortKey(key.value(), key.isDescending(), kind == SqlKind.NULLS_FIRST);
        }
        boolean isDescending = kind == SqlKind.DESCENDING;
        return new SortKey(
                bindValue.apply(isDescending ? ((SqlCall) node).operand(0) : node), isDescending, !isDescending);
    }

    /// Returns the elements of `(a, b)`, or any other expression itself.
    static List<SqlNode> listRowElements(SqlNode node) {
        return node.getKind() == SqlKind.ROW ? ((SqlCall) node).getOperandList() : List.of(node);
    }

    static String getFunctionName(SqlCall call) {
        return call.getOperator().getName().toLowerCase(Locale.ROOT);
    }

    private Scalar bindNode(SqlNode node) {
        context.checkActive();
        return switch (node) {
            case SqlIdentifier name when name.isStar() -> throw createError("Only COUNT accepts * as its argument");
            case SqlIdentifier name -> scope.resolveName(name.names);
            case SqlLiteral literal -> bindLiteral(literal);
            case SqlCase branches -> bindCase(branches);
            default ->
                node.isA(SqlKind.QUERY)
                        ? bindSubquery(Subquery.Kind.SCALAR, List.of(), node)
                        : bindCall((SqlCall) node);
        };
    }

    private List<Scalar> bindNodes(List<SqlNode> nodes) {
        List<Scalar> values = new ArrayList<>();
        for (SqlNode node : nodes) {
            values.add(bindNode(node));
        }
        return values;
    }

    private static Scalar bindLiteral(SqlLiteral literal) {
        return switch (literal.getValue()) {
            case null -> Literal.NULL;
            case Boolean value -> value ? Literal.TRUE : Literal.FALSE;
            case Object number -> new Literal(Constant.of(Casts.parseNumber(number.toString())));
        };
    }

    private Scalar bindCase(SqlCase branches) {
        List<Scalar> arguments = new ArrayList<>();
        for (int index = 0; index < branches.getWhenOperands().size(); index++) {
            arguments.add(bindNode(branches.getWhenOperands().get(index)));
            arguments.add(bindNode(branches.getThenOperands().get(index)));
        }
        arguments.add(bindNode(requireNonNull(branches.getElseOperand())));
        return new Call("case", arguments);
    }

    private Scalar bindCall(SqlCall call) {
        List<SqlNode> operands = call.getOperandList();
        if (call.isA(ROW_COMPARISONS) && operands.getFirst().getKind() == SqlKind.ROW) {
            return bindRowComparison(call);
        }
        return switch (call.getKind()) {
            case EXISTS -> bindSubquery(Subquery.Kind.EXISTS, List.of(), operands.getFirst());
            case IN, NOT_IN -> negateIf(call.getKind() == SqlKind.NOT_IN, bindMembership(operands));
            case BETWEEN -> negateIf(((SqlBetweenOperator) call.getOperator()).isNegated(), bindBetween(operands));
            case LIKE ->
                negateIf(((SqlLikeOperator) call.getOperator()).isNegated(), new Call("like", bindNodes(operands)));
            case PLUS_PREFIX -> bindNode(operands.getFirst());
            case MINUS_PREFIX -> createCall("-", ZERO, bindNode(operands.getFirst()));
            case ROW -> {
                if (!call.getOperator().equals(SyntaxNodes.STRUCT_ROW)) {
                    throw createError(
                            "A list in parentheses can only be an operand of IN, or be compared with another by =, <> or <=>");
                }
                yield bindFunction(call);
            }
            case OVER -> new WindowBinder(context, scope).bindWindowCall(call);
            default ->
                AggregateBinder.isAggregate(call)
                        ? new AggregateBinder(context, scope).bindAggregate(call)
                        : bindFunction(call);
        };
    }

    private Scalar bindFunction(SqlCall call) {
        String name = getFunctionName(call);
        if (name.equals(SyntaxNodes.CONSTANT)) {
            return new Scalar.Parameter(call.<SqlLiteral>operand(0).intValue(true));
        }
        if (name.equals("unnest") || name.equals("explode")) {
            throw createError("%s is allowed only in FROM, as in: FROM receipts, UNNEST(lines) AS t(line)"
                    .formatted(name.toUpperCase(Locale.ROOT)));
        }
        if (WindowBinder.requiresWindow(name)) {
            throw createError("Function '%s' requires an OVER clause".formatted(name));
        }
        if (call.getFunctionQuantifier() != null) {
            throw createError("Function '%s' does not accept DISTINCT".formatted(name));
        }
        return new Call(name, bindNodes(call.getOperandList()));
    }

    private static Scalar negateIf(boolean isNegated, Scalar condition) {
        return isNegated ? createCall("not", condition) : condition;
    }

    private Scalar bindBetween(List<SqlNode> operands) {
        List<Scalar> values = bindNodes(operands);
        return context.checkSize(createCall(
                "and",
                createCall(">=", values.getFirst(), values.get(1)),
                createCall("<=", values.getFirst(), values.getLast())));
    }

    private Scalar bindRowComparison(SqlCall call) {
        List<Scalar> left = bindNodes(listRowElements(call.operand(0)));
        List<Scalar> right = bindNodes(listRowElements(call.operand(1)));
        checkColumnCount("The right operand of a comparison", right.size(), left.size());
        return Conditions.connectOperands(
                call.getKind() == SqlKind.NOT_EQUALS ? "or" : "and",
                Streams.<Scalar, Scalar, Scalar>zip(
                                left.stream(),
                                right.stream(),
                                (first, second) -> createCall(getFunctionName(call), first, second))
                        .toList());
    }

    private Scalar bindMembership(List<SqlNode> operands) {
        List<Scalar> values = bindNodes(listRowElements(operands.getFirst()));
        if (!(operands.getLast() instanceof SqlNodeList members)) {
            return bindSubquery(Subquery.Kind.IN, values, operands.getLast());
        }
        List<Scalar> alternatives = new ArrayList<>();
        for (SqlNode member : members) {
            List<Scalar> memberValues = bindNodes(listRowElements(member));
            checkColumnCount("A member of an IN list", memberValues.size(), values.size());
            alternatives.add(Conditions.compareRows(values, memberValues));
        }
        return context.checkSize(Conditions.connectOperands("or", alternatives));
    }

    private Scalar bindSubquery(Subquery.Kind kind, List<Scalar> operands, SqlNode node) {
        Supplier<BoundQuery> bindQuery = () -> new QueryBinder(context, scope).bindQuery(node);
        SelectCalls calls = scope.calls();
        BoundQuery query = calls == null ? bindQuery.get() : calls.getSubquery(node, bindQuery);
        if (kind != Subquery.Kind.EXISTS) {
            checkColumnCount("A subquery", query.fields().size(), Math.max(1, operands.size()));
        }
        return new Subquery(kind, operands, query.relation(), query.getColumnIds());
    }

    private static void checkColumnCount(String subject, int columnCount, int expectedColumnCount) {
        if (columnCount != expectedColumnCount) {
            throw createError("%s has columnCount=%d, but expectedColumnCount=%d"
                    .formatted(subject, columnCount, expectedColumnCount));
        }
    }
}
