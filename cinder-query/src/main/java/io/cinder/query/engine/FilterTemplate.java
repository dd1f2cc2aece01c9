package io.cinder.query.engine;

import com.google.common.primitives.Ints;
import io.cinder.core.error.CinderException;
import io.cinder.core.schema.Column;
import io.cinder.query.view.ViewScanTemplate;
import io.cinder.sql.expression.Comparison;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.Expression.Constant;
import io.cinder.sql.expression.ExpressionBinder;
import io.cinder.sql.planner.Relation;
import io.cinder.sql.planner.Scalar;
import io.cinder.sql.planner.ScalarTranslator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Binds the conditions of a plan's only scan to the literals of another query. Thread-safe.
final class FilterTemplate {
    /// These take a short time for any literals, so an I/O thread may bind them.
    private static final Set<String> VARIABLE_FUNCTIONS = Set.of(
            "and",
            "or",
            "not",
            "is null",
            "is not null",
            "+",
            "-",
            "*",
            "$cast",
            "date",
            "timestamp",
            "timestampadd",
            "date_trunc");

    /// @param tableConditions over all columns of the table
    /// @param scanConditions the same rows, over the columns of the scan
    record Conditions(List<Expression> tableConditions, List<Expression> scanConditions) {}

    private record Binding(List<Constant> values, Conditions conditions) {}

    /// One operand of the filter's AND. It keeps its last binding, because most literals repeat, such as today's date.
    private static final class Conjunct {
        final Scalar condition;
        final int[] constantIndexes;
        final boolean readsCurrentTime;
        volatile @Nullable Binding lastBinding;

        Conjunct(Scalar condition) {
            this.condition = condition;
            constantIndexes = streamConstantIndexes(condition).toArray();
            readsCurrentTime = readsCurrentTime(condition);
        }
    }

    private final List<Conjunct> conjuncts;
    private final Map<Integer, Expression> inputs = new HashMap<>();
    private final @Nullable ViewScanTemplate view;
    private final List<Column> storedColumns;
    private final List<Column> scanColumns;
    private final BitSet fixedConstantIndexes = new BitSet();

    /// @param view null if the plan scans the table
    FilterTemplate(
            List<Scalar> conditions, Relation.Scan source, @Nullable ViewScanTemplate view, List<Column> scanColumns) {
        this.view = view;
        this.scanColumns = scanColumns;
        List<Column> tableColumns = source.table().columns();
        storedColumns = view == null ? tableColumns : view.getView().schema().columns();
        conjuncts = conditions.stream().map(Conjunct::new).toList();
        source.columnIndexes()
                .forEach((columnId, index) -> inputs.put(
                        columnId,
                        new Expression.Reference(index, tableColumns.get(index).type())));
    }

    static IntStream streamConstantIndexes(Scalar expression) {
        return expression instanceof Scalar.Parameter(int index)
                ? IntStream.of(index)
                : expression.getOperands().stream().flatMapToInt(FilterTemplate::streamConstantIndexes);
    }

    static boolean readsCurrentTime(Scalar expression) {
        return (expression instanceof Scalar.Call call
                        && ExpressionBinder.readsCurrentTime(
                                call.function(), call.arguments().size()))
                || expression.getOperands().stream().anyMatch(FilterTemplate::readsCurrentTime);
    }

    /// Finds the conditions whose literals must not change, and returns false if one of them reads the time. Call it
    /// once, with the literals of the plan, before other threads use this object.
    boolean fixConditions(ExpressionBinder binder, List<Constant> constants) {
        for (Conjunct conjunct : conjuncts) {
            boolean isViewCondition = view != null
                    && translateCondition(conjunct, binder, constants).stream().anyMatch(view::hasCondition);
            if (isViewCondition || !isVariable(conjunct.condition)) {
                if (conjunct.readsCurrentTime) {
                    return false;
                }
                IntStream.of(conjunct.constantIndexes).forEach(fixedConstantIndexes::set);
            }
        }
        return true;
    }

    /// Returns whether a condition uses the constant, and all that do can bind another value.
    boolean isVariable(int constantIndex) {
        return !fixedConstantIndexes.get(constantIndex)
                && conjuncts.stream().anyMatch(conjunct -> Ints.contains(conjunct.constantIndexes, constantIndex));
    }

    private static boolean isVariable(Scalar expression) {
        boolean isQuick = !(expression instanceof Scalar.Call call)
                || VARIABLE_FUNCTIONS.contains(call.function())
                || Comparison.findComparison(call.function()).isPresent()
                || ExpressionBinder.readsCurrentTime(
                        call.function(), call.arguments().size());
        return isQuick && expression.getOperands().stream().allMatch(FilterTemplate::isVariable);
    }

    /// Returns null if the scan cannot evaluate the conditions with these values, or if those are invalid.
    @Nullable
    Conditions bindConditions(ExpressionBinder binder, List<Constant> constants) {
        var all = new Conditions(new ArrayList<>(), new ArrayList<>());
        for (Conjunct conjunct : conjuncts) {
            Conditions bound = bindConjunct(conjunct, binder, constants);
            if (bound == null) {
                return null;
            }
            all.tableConditions().addAll(bound.tableConditions());
            all.scanConditions().addAll(bound.scanConditions());
        }
        return all;
    }

    private @Nullable Conditions bindConjunct(Conjunct conjunct, ExpressionBinder binder, List<Constant> constants) {
        List<Constant> values = new ArrayList<>(conjunct.constantIndexes.length);
        for (int index : conjunct.constantIndexes) {
            values.add(constants.get(index));
        }
        Binding last = conjunct.lastBinding;
        if (last != null && !conjunct.readsCurrentTime && last.values().equals(values)) {
            return last.conditions();
        }
        Conditions bound;
        try {
            bound = new Conditions(translateCondition(conjunct, binder, constants), new ArrayList<>());
        } catch (CinderException _) {
            return null;
        }
        for (Expression condition : bound.tableConditions()) {
            if (view == null || !view.hasCondition(condition)) {
                Expression stored = view == null ? condition : view.resolveCondition(condition);
                Expression scanned = stored == null ? null : renumberColumns(stored);
                if (scanned == null) {
                    return null;
                }
                bound.scanConditions().add(scanned);
            }
        }
        conjunct.lastBinding = new Binding(values, bound);
        return bound;
    }

    private List<Expression> translateCondition(Conjunct conjunct, ExpressionBinder binder, List<Constant> constants) {
        return new ScalarTranslator(binder, constants, () -> {}, Map.of(), inputs, UnaryOperator.identity())
                .translateCondition(conjunct.condition)
                .splitConjuncts();
    }

    /// Returns null if the scan lacks a column.
    private @Nullable Expression renumberColumns(Expression condition) {
        boolean[] isComplete = {true};
        Expression renumbered = condition.replaceReferences(reference -> {
            int index = scanColumns.indexOf(storedColumns.get(reference.columnIndex()));
            isComplete[0] &= index >= 0;
            return new Expression.Reference(index, reference.type());
        });
        return isComplete[0] ? renumbered : null;
    }
}
