package io.cinder.query.view;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.MergeFunction;
import io.cinder.core.schema.MergeRule;
import io.cinder.core.schema.PartitionUnit;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.metadata.MaterializedView;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.query.PlannedQuery;
import io.cinder.query.plan.Aggregation;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.ExpressionBinder;
import io.cinder.sql.expression.TypeRules;
import io.cinder.sql.view.ViewPlan;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Derives a materialized view from the plan of its query.
public final class ViewDefiner {
    private static final int MAX_COLUMN_COUNT = 64;

    /// Each bucket costs every load two messages, and spreads the memory of the totals and the work on them.
    private static final int MAX_DEFAULT_BUCKET_COUNT = 128;

    /// Leaves room for a query's expressions over those of the view.
    private static final int MAX_EXPRESSION_DEPTH = 50;

    private final PlannedQuery query;
    private final TableDescriptor table;
    private final List<Column> baseColumns;
    private final List<Expression> conditions;
    private final List<Expression> keys = new ArrayList<>();
    private final Set<ViewPlan.Measure> measures = new LinkedHashSet<>(List.of(ViewPlan.Measure.ROW_COUNT));

    /// The values of the query's columns over base columns; null for those that read an aggregate.
    private final List<@Nullable Expression> outputs;

    /// Throws unless `query`, which is planned without views, can define one.
    public ViewDefiner(PlannedQuery query) {
        this.query = query;
        PlanNode.Gather gather = findGather(query.root());
        table = requireNonNull(query.tables().get(gather.tableName())).descriptor();
        if (table.getSchema().isKeyTable()) {
            throw createRefusal("it reads a PRIMARY KEY or UNIQUE KEY table");
        }
        baseColumns = table.getSchema().columns();
        PlanNode.TabletScan scan = gather.getScan();
        if (!baseColumns.containsAll(scan.columns())) {
            throw createRefusal("it reads a hidden column");
        }
        conditions = scan.conditions().stream()
                .map(condition -> BoundView.bindColumns(condition, scan.columns()))
                .toList();
        outputs = traceColumns(query.root());
        if (query.root().listSteps().stream().noneMatch(PlanNode.Aggregate.class::isInstance)) {
            outputs.forEach(output -> addKey(requireNonNull(output)));
        }
    }

    public TableDescriptor getTable() {
        return table;
    }

    /// @param hashColumnNames columns of the query; none for the default
    /// @param bucketCount 0 for the default
    public MaterializedView defineView(
            String name, String sql, List<String> hashColumnNames, int bucketCount, int nodeCount) {
        Optional<Expression> partitionKey = createPartitionKey();
        List<Expression> hashKeys = hashColumnNames.isEmpty()
                ? chooseHashKeys(partitionKey)
                : hashColumnNames.stream().map(this::findHashKey).distinct().toList();
        List<Expression> sortedKeys = Streams.concat(hashKeys.stream(), keys.stream(), partitionKey.stream())
                .distinct()
                .toList();
        var bound = new ViewPlan(conditions, sortedKeys, List.copyOf(measures));
        checkLimits(bound);
        Set<Integer> usedIds = bound.streamExpressions()
                .flatMapToInt(Expression::streamColumnIndexes)
                .mapToObj(index -> ~index)
                .collect(Collectors.toSet());
        List<Column> sourceColumns = baseColumns.stream()
                .filter(column -> usedIds.contains(column.id()))
                .toList();
        int defaultBucketCount = Math.clamp(nodeCount / table.definition().replicaCount(), 1, MAX_DEFAULT_BUCKET_COUNT);
        var schema = new TableSchema(
                        1,
                        createColumns(bound),
                        IntStream.range(0, sortedKeys.size()).boxed().toList(),
                        IntStream.range(0, hashKeys.size()).boxed().toList(),
                        hashKeys.isEmpty() ? 1 : bucketCount == 0 ? defaultBucketCount : bucketCount,
                        partitionKey
                                .map(key -> new Partitioning(
                                        sortedKeys.indexOf(key),
                                        requireNonNull(table.getSchema().partitioning())
                                                .unit()))
                                .orElse(null))
                .withMergeRule(createMergeRule(bound));
        String encodedPlan = bound.mapExpressions(expression -> BoundView.unbindColumns(expression, sourceColumns))
                .encodePlan();
        return new MaterializedView(new TableId(0), name, schema, sql, sourceColumns, encodedPlan);
    }

    private static PlanNode.Gather findGather(PlanNode root) {
        List<PlanNode> steps = root.listSteps();
        boolean hasOnlyPlainSteps = steps.stream().allMatch(step -> switch (step) {
            case PlanNode.Project _, PlanNode.Gather _, PlanNode.TabletScan _ -> true;
            case PlanNode.Aggregate aggregate -> aggregate.partial() || aggregate.input() instanceof PlanNode.Gather;
            default -> false;
        });
        return steps.stream()
                .filter(step -> hasOnlyPlainSteps && step instanceof PlanNode.Gather)
                .map(PlanNode.Gather.class::cast)
                .findFirst()
                .orElseThrow(() -> createRefusal("it must read one table, with at most WHERE and GROUP BY"));
    }

    /// Returns the columns of `node` like [#outputs], and adds the keys and measures of its aggregate.
    private List<@Nullable Expression> traceColumns(PlanNode node) {
        if (node instanceof PlanNode.TabletScan scan) {
            return new ArrayList<>(
                    Lists.transform(scan.createReferences(), column -> BoundView.bindColumns(column, scan.columns())));
        }
        List<@Nullable Expression> inputs = traceColumns(node.getInputs().getFirst());
        Function<Expression, @Nullable Expression> trace =
                value -> value.streamColumnIndexes().anyMatch(index -> inputs.get(index) == null)
                        ? null
                        : value.replaceReferences(column -> requireNonNull(inputs.get(column.columnIndex())));
        List<@Nullable Expression> columns = new ArrayList<>();
        switch (node) {
            case PlanNode.Project project -> project.expressions().forEach(value -> columns.add(trace.apply(value)));
            case PlanNode.Aggregate aggregate -> {
                aggregate.keys().forEach(key -> columns.add(trace.apply(key)));
                if (aggregate.partial()) {
                    columns.forEach(key -> addKey(requireNonNull(key)));
                }
                for (Aggregation call : aggregate.aggregations()) {
                    checkCall(call);
                    if (aggregate.partial()) {
                        addMeasure(
                                call.kind(),
                                call.arguments().isEmpty()
                                        ? Expression.Constant.TRUE
                                        : requireNonNull(
                                                trace.apply(call.arguments().getFirst())));
                    }
                    columns.add(null);
                }
            }
            default -> columns.addAll(inputs);
        }
        return columns;
    }

    private static void checkCall(Aggregation call) {
        if (BoundView.findMeasureKind(call.kind()).isEmpty()
                || call.distinct()
                || call.arguments().size() > 1) {
            throw createRefusal(
                    "its aggregates must be COUNT, SUM, AVG, MIN, MAX or APPROX_COUNT_DISTINCT, without DISTINCT");
        }
        if (call.kind() == Aggregation.Kind.SUM && !TypeRules.isExact(call.getType())) {
            throw createRefusal(
                    "SUM and AVG need an integer or a DECIMAL, because a sum of FLOAT or DOUBLE values depends on their order");
        }
    }

    private void addKey(Expression key) {
        if (BoundView.readsBaseColumn(key) && !keys.contains(key)) {
            keys.add(key);
        }
    }

    private void addMeasure(Aggregation.Kind kind, Expression argument) {
        if (kind == Aggregation.Kind.COUNT || kind == Aggregation.Kind.SUM) {
            measures.add(BoundView.createCount(argument, baseColumns));
        }
        if (kind != Aggregation.Kind.COUNT) {
            measures.add(new ViewPlan.Measure(BoundView.findMeasureKind(kind).orElseThrow(), argument));
        }
    }

    /// Returns a key that determines the base partition. Any that it adds has one value per partition.
    private Optional<Expression> createPartitionKey() {
        Partitioning partitioning = table.getSchema().partitioning();
        if (partitioning == null) {
            return Optional.empty();
        }
        int columnIndex = table.getSchema().getColumnIndex(partitioning.columnId());
        Expression column = BoundView.bindColumns(
                new Expression.Reference(
                        columnIndex, baseColumns.get(columnIndex).type()),
                baseColumns);
        if (keys.contains(column)
                || (column.type().equals(DataType.DATE) && partitioning.unit() == PartitionUnit.DAY)) {
            return Optional.of(column);
        }
        Expression unit = Expression.Constant.of(partitioning.unit().name().toLowerCase(Locale.ROOT));
        return Optional.of(new ExpressionBinder(ZoneOffset.UTC, Instant.EPOCH).bindCall("date_trunc", unit, column));
    }

    /// A view with one key per partition is small, and is read as a whole. Others are read by their first key.
    private List<Expression> chooseHashKeys(Optional<Expression> partitionKey) {
        List<Expression> otherKeys = keys.stream()
                .filter(key -> !partitionKey.equals(Optional.of(key)))
                .toList();
        return otherKeys.stream()
                .filter(key -> otherKeys.size() > 1
                        && !TypeRules.isTemporal(key.type())
                        && !TypeRules.isFloatingPoint(key.type()))
                .limit(1)
                .toList();
    }

    private Expression findHashKey(String name) {
        return keys.stream()
                .filter(key -> !TypeRules.isFloatingPoint(key.type())
                        && findOutputName(key).filter(name::equalsIgnoreCase).isPresent())
                .findFirst()
                .orElseThrow(() -> new CinderException(
                        ErrorCode.INVALID_QUERY,
                        "Cannot distribute the view by '%s': expected a grouping column of its select list that is no FLOAT or DOUBLE"
                                .formatted(name)));
    }

    private Optional<String> findOutputName(Expression key) {
        return outputs.contains(key) ? Optional.of(query.columnNames().get(outputs.indexOf(key))) : Optional.empty();
    }

    private List<Column> createColumns(ViewPlan plan) {
        List<Column> columns = new ArrayList<>();
        for (Expression key : plan.keys()) {
            String name = findOutputName(key).orElseGet(() -> BoundView.formatValue(key, baseColumns));
            columns.add(new Column(
                    columns.size(),
                    name,
                    key.type(),
                    !BoundView.createCount(key, baseColumns).equals(ViewPlan.Measure.ROW_COUNT)));
        }
        for (ViewPlan.Measure measure : plan.measures()) {
            String argument = measure.equals(ViewPlan.Measure.ROW_COUNT)
                    ? "*"
                    : BoundView.formatValue(measure.argument(), baseColumns);
            columns.add(new Column(
                    columns.size(),
                    "%s(%s)".formatted(measure.kind(), argument),
                    measure.getType(),
                    !measure.isAdditive()));
        }
        return columns;
    }

    private static MergeRule createMergeRule(ViewPlan plan) {
        Map<Integer, MergeFunction> functions = new TreeMap<>();
        for (ViewPlan.Measure measure : plan.measures()) {
            functions.put(
                    plan.keys().size() + functions.size(),
                    switch (measure.kind()) {
                        case COUNT, SUM -> MergeFunction.SUM;
                        case MIN -> MergeFunction.MIN;
                        case MAX -> MergeFunction.MAX;
                        case APPROX_COUNT_DISTINCT -> MergeFunction.SKETCH_UNION;
                    });
        }
        return MergeRule.aggregate(functions);
    }

    private static void checkLimits(ViewPlan plan) {
        List<DataType> types = plan.getTypes();
        int depth = plan.streamExpressions()
                .mapToInt(Expression::computeDepth)
                .max()
                .orElseThrow();
        if (types.size() > MAX_COLUMN_COUNT || depth > MAX_EXPRESSION_DEPTH) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The view has columnCount=%d and expressionDepth=%d, but the limits are %d and %d"
                            .formatted(types.size(), depth, MAX_COLUMN_COUNT, MAX_EXPRESSION_DEPTH));
        }
        types.forEach(type -> TypeRules.checkComparable(type, "a materialized view"));
        if (types.stream().anyMatch(type -> type.equals(TypeRules.NULL_TYPE) || TypeRules.isUnbounded(type))) {
            throw createRefusal("a value has no column type; add a CAST");
        }
    }

    private static CinderException createRefusal(String reason) {
        return new CinderException(ErrorCode.UNSUPPORTED, "The query cannot define a materialized view: " + reason);
    }
}
