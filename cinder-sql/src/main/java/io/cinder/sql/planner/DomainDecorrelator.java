package io.cinder.sql.planner;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.sql.planner.Decorrelated.CorrelationKey;
import io.cinder.sql.planner.Relation.Aggregate;
import io.cinder.sql.planner.Relation.Join;
import io.cinder.sql.planner.Scalar.ColumnReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;

/// Decorrelates any subquery, by computing it for its *domain*: the distinct values of the outer columns that it reads.
/// The domain is joined with the highest operators that read no outer column, and those above carry its columns as
/// keys.
/// This is the method of Neumann and Kemper, "Unnesting Arbitrary Queries". Not thread-safe.
final class DomainDecorrelator {

    private final PlanContext context;
    private final Relation domain;
    private final List<CorrelationKey> keys = new ArrayList<>();
    private final List<Integer> keyColumnIds;

    /// By the ID of each outer column, the column of the domain.
    private final Map<Integer, Scalar> domainColumns = new HashMap<>();

    private final Map<Integer, Relation> sharedResults = new HashMap<>();

    /// @param outerRows has at least all values of `outerColumnIds` for which the result is needed
    DomainDecorrelator(PlanContext context, Relation outerRows, Set<Integer> outerColumnIds) {
        this.context = context;
        SequencedMap<Integer, Scalar> values = new LinkedHashMap<>();
        for (int outerColumnId : outerColumnIds) {
            Scalar column = new ColumnReference(outerColumnId);
            // A nested value cannot be grouped, so the domain has its text.
            DataType nestedType = ColumnTypes.findType(outerRows, outerColumnId)
                    .filter(DataType::isNested)
                    .orElse(null);
            var key = nestedType == null
                    ? new CorrelationKey(column, outerColumnId, context.createDomainColumnId(), true)
                    : new CorrelationKey(
                            Scalar.createCall("json_string", column),
                            context.createId(),
                            context.createDomainColumnId(),
                            true);
            Scalar domainColumn = new ColumnReference(key.innerColumnId());
            keys.add(key);
            values.put(key.innerColumnId(), key.outerValue());
            domainColumns.put(
                    outerColumnId,
                    nestedType == null ? domainColumn : ColumnTypes.createCast(domainColumn, nestedType));
        }
        keyColumnIds = List.copyOf(values.keySet());
        domain = Aggregate.of(outerRows, values, new LinkedHashMap<>());
    }

    Decorrelated decorrelate(Relation subquery) {
        return new Decorrelated(addDomain(subquery), keys);
    }

    /// Returns the rows of `operator` for each row of the domain, with the columns of both.
    private Relation addDomain(Relation operator) {
        if (!isCorrelated(operator)) {
            return new Join(domain, operator, List.of(), false, false, false);
        }
        Relation local = operator.copyOperator(operator.getInputs(), value -> value.replaceColumns(domainColumns));
        return context.checkSize(
                switch (local) {
                    case Join join -> addDomainToJoin(join);
                    case Relation.SetOperation operation -> addDomainToSetOperation(operation);
                    case Relation.Shared shared -> addDomainToShared(shared);
                    case Aggregate aggregate
                    when !aggregate.groupingSets().isEmpty() ->
                        throw new CinderException(
                                ErrorCode.UNSUPPORTED,
                                "A correlated subquery cannot have ROLLUP, CUBE or GROUPING SETS");
                    case Aggregate aggregate when aggregate.keys().isEmpty() -> addEmptyGroups(aggregate);
                    default -> addDomainToInput(local);
                });
    }

    private Relation addDomainToInput(Relation operator) {
        return decorrelate(operator.getInputs().getFirst())
                .addOperator(context, operator)
                .relation();
    }

    /// An aggregate without keys returns a row also for the values of the domain that have no input.
    private Relation addEmptyGroups(Aggregate aggregate) {
        List<Integer> groupColumnIds = createKeyColumnIds();
        var join = new Join(
                domain,
                renameKeys(addDomainToInput(aggregate), groupColumnIds),
                compareKeys(groupColumnIds),
                true,
                false,
                false);
        return join.addColumns(SubqueryPlanner.completeCounts(aggregate.calls()));
    }

    /// A side needs the domain if it is correlated, or if its rows are returned without a match.
    private Relation addDomainToJoin(Join join) {
        boolean needsRight = join.keepsRight() || isCorrelated(join.right());
        boolean needsLeft = !needsRight || join.keepsLeft() || isCorrelated(join.left());
        Relation left = needsLeft ? addDomain(join.left()) : join.left();
        Relation right = needsRight ? addDomain(join.right()) : join.right();
        List<Scalar> conditions = new ArrayList<>(join.conditions());
        Map<Integer, Scalar> mergedKeys = new LinkedHashMap<>();
        if (needsLeft && needsRight) {
            List<Integer> otherColumnIds = createKeyColumnIds();
            right = renameKeys(right, otherColumnIds);
            conditions.addAll(compareKeys(otherColumnIds));
            for (int index = 0; join.keepsRight() && index < keys.size(); index++) {
                int columnId = keyColumnIds.get(index);
                mergedKeys.put(
                        columnId,
                        Scalar.createCall(
                                "coalesce",
                                new ColumnReference(columnId),
                                new ColumnReference(otherColumnIds.get(index))));
            }
        }
        return new FilterPushdown(context)
                .pushJoinConditions(
                        new Join(left, right, conditions, join.keepsLeft(), join.keepsRight(), join.isLookup()))
                .addColumns(mergedKeys);
    }

    private Relation addDomainToSetOperation(Relation.SetOperation operation) {
        return new Relation.SetOperation(
                operation.kind(),
                operation.inputs().stream().map(this::addDomain).toList(),
                operation.inputColumnIds().stream().map(this::appendKeys).toList(),
                appendKeys(operation.columnIds()));
    }

    private Relation addDomainToShared(Relation.Shared shared) {
        Relation result = sharedResults.get(shared.sharingId());
        if (result == null) {
            result = new Relation.Shared(addDomain(shared.input()), context.createId());
            sharedResults.put(shared.sharingId(), result);
        }
        return result;
    }

    private List<Integer> appendKeys(List<Integer> columnIds) {
        return Stream.concat(columnIds.stream(), keyColumnIds.stream()).toList();
    }

    private List<Integer> createKeyColumnIds() {
        return Stream.generate(context::createId).limit(keys.size()).toList();
    }

    /// Gives the key columns of `input` the IDs `newColumnIds`, so that it can be joined with another input that has
    /// them.
    private Relation renameKeys(Relation input, List<Integer> newColumnIds) {
        SequencedMap<Integer, Scalar> outputs = Relation.copyColumns(input.getColumnIds());
        for (int index = 0; index < keys.size(); index++) {
            outputs.remove(keyColumnIds.get(index));
            outputs.put(newColumnIds.get(index), new ColumnReference(keyColumnIds.get(index)));
        }
        return new Relation.Project(input, outputs);
    }

    private List<Scalar> compareKeys(List<Integer> otherColumnIds) {
        List<Scalar> conditions = new ArrayList<>();
        for (int index = 0; index < keys.size(); index++) {
            conditions.add(Scalar.createCall(
                    "is not distinct from",
                    new ColumnReference(keyColumnIds.get(index)),
                    new ColumnReference(otherColumnIds.get(index))));
        }
        return conditions;
    }

    private boolean isCorrelated(Relation operator) {
        return !Collections.disjoint(domainColumns.keySet(), operator.findOuterColumnIds());
    }
}
