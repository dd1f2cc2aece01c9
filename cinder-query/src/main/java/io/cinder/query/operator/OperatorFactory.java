package io.cinder.query.operator;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.schema.DataType;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.plan.JoinedAggregate;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Evaluator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// Creates the operators of a plan. Each has its own profile, and its own memory account, which closes after its last
/// batch. One thread at a time.
public final class OperatorFactory {
    /// The steps above one, from the nearest.
    private record Consumers(PlanNode step, @Nullable Consumers next) {
        static List<PlanNode> listSteps(@Nullable Consumers first) {
            List<PlanNode> steps = new ArrayList<>();
            for (Consumers consumers = first; consumers != null; consumers = consumers.next()) {
                steps.add(consumers.step());
            }
            return steps;
        }
    }

    private final ExecutionContext rootContext;
    private final LongSupplier nanoClock;
    private final BiFunction<PlanNode, ExecutionContext, Operator> sources;
    private final Consumer<List<Runnable>> runInParallel;

    /// The inputs that were started for a broadcast. A local join reads those that were not sent.
    private final IdentityHashMap<PlanNode, BroadcastInput> broadcastInputs = new IdentityHashMap<>();

    /// The filter of an aggregate, from the start of its join until its own.
    private final IdentityHashMap<PlanNode, JoinKeyFilter> keyFilters = new IdentityHashMap<>();

    private final Map<Integer, SharedRows> sharedRowsById = new HashMap<>();

    /// @param sources creates the operator of a step that reads a table
    /// @param runInParallel runs independent tasks, and returns after all of them
    public OperatorFactory(
            ExecutionContext rootContext,
            LongSupplier nanoClock,
            BiFunction<PlanNode, ExecutionContext, Operator> sources,
            Consumer<List<Runnable>> runInParallel) {
        this.rootContext = rootContext;
        this.nanoClock = nanoClock;
        this.sources = sources;
        this.runInParallel = runInParallel;
    }

    /// Blocks while it reads the inputs that are broadcast.
    public Operator createOperator(PlanNode node) {
        return createOperator(node, rootContext, null);
    }

    /// Returns `gather` with the rows of its broadcast inputs, or nothing if one is too large to send. Blocks.
    public Optional<PlanNode.Gather> resolveGather(PlanNode.Gather gather) {
        return resolveBroadcasts(gather, rootContext) instanceof PlanNode.Gather resolved
                ? Optional.of(resolved)
                : Optional.empty();
    }

    private Operator createOperator(PlanNode node, ExecutionContext parent, @Nullable Consumers consumers) {
        Operator startedInput = broadcastInputs.remove(node);
        if (startedInput != null) {
            return startedInput;
        }
        return startStep(
                node instanceof PlanNode.Gather gather ? resolveBroadcasts(gather, parent) : node, parent, consumers);
    }

    private PlanNode resolveBroadcasts(PlanNode.Gather gather, ExecutionContext parent) {
        return new BroadcastResolver(
                        gather, rootContext.memory().getMaxQueryBytes(), broadcast -> startBroadcast(broadcast, parent))
                .resolvePlan();
    }

    private BroadcastInput startBroadcast(PlanNode.Broadcast broadcast, ExecutionContext parent) {
        var input = new BroadcastInput(
                startStep(broadcast, parent, null),
                broadcast.getTypes(),
                rootContext.memory().openChild());
        broadcastInputs.put(broadcast, input);
        return input;
    }

    private Operator startStep(PlanNode node, ExecutionContext parent, @Nullable Consumers consumers) {
        ExecutionContext context = rootContext
                .openChild()
                .withProfile(parent.profile().addChild(node))
                .withOutputRetained(parent.isOutputRetained());
        context.memory().addBytes(getOutputBytes(node));
        long startNanos = nanoClock.getAsLong();
        Operator operator = createStep(
                node,
                context,
                consumers,
                input -> createOperator(
                        input,
                        context.withOutputRetained(isInputRetained(node, input, context)),
                        new Consumers(node, consumers)));
        context.profile().addRows(0, nanoClock.getAsLong() - startNanos);
        return new ManagedOperator(operator, context);
    }

    @SuppressWarnings("ReferenceEquality") // The two inputs of a join can be equal.
    private static boolean isInputRetained(PlanNode node, PlanNode input, ExecutionContext context) {
        return switch (node) {
            case PlanNode.Sort sort -> sort.limit() == PlanNode.NO_LIMIT;
            case PlanNode.Window _, PlanNode.Shared _, PlanNode.Broadcast _ -> true;
            case PlanNode.Join join -> input == join.right();
            case PlanNode.UnionAll _ -> context.isOutputRetained();
            default -> false;
        };
    }

    private Operator createStep(
            PlanNode node,
            ExecutionContext context,
            @Nullable Consumers consumers,
            Function<PlanNode, Operator> inputs) {
        return switch (node) {
            case PlanNode.TabletScan _,
                    PlanNode.Gather _,
                    PlanNode.SystemScan _,
                    PlanNode.CachedTopGroups _,
                    PlanNode.Exchange _ -> sources.apply(node, context);
            case PlanNode.SingleRow _ -> new SliceOperator(new ColumnBatch(List.of(), 1));
            case PlanNode.EncodedRows rows ->
                new EncodedBatches(
                        rows.batches(), rows.types(), context.memory().openChild());
            case PlanNode.Broadcast broadcast -> inputs.apply(broadcast.input());
            case PlanNode.Filter filter ->
                mapBatches(
                        inputs.apply(filter.input()),
                        context.compileConditions(filter.conditions()),
                        Evaluator::filterBatch);
            case PlanNode.Project project ->
                mapBatches(
                        inputs.apply(project.input()),
                        context.compileExpressions(project.expressions()),
                        Evaluator::projectBatch);
            case PlanNode.Aggregate aggregate
            when MergeAggregateOperator.supportsPlan(aggregate) ->
                createMerge(aggregate, createAggregateInput(aggregate, inputs), context, consumers);
            case PlanNode.SelectViewBucket step -> new ViewBucketOperator(step, inputs.apply(step.input()));
            case PlanNode.SelectPartition step ->
                mapBatches(
                        inputs.apply(step.input()),
                        context.compileExpressions(step.keys()),
                        (keys, batch) -> KeyHashes.selectPartition(step, keys, batch));
            case PlanNode.Aggregate step ->
                new GroupingOperator(
                        createAggregateInput(step, inputs),
                        step,
                        step.partial(),
                        context,
                        child -> new AggregateState(step, child));
            case PlanNode.TopRows top ->
                new GroupingOperator(
                        inputs.apply(top.input()), top, top.partial(), context, child -> new TopRowsState(top, child));
            case PlanNode.TopGroups top -> new TopGroupsOperator(top, context, inputs, runInParallel);
            case PlanNode.TruncateGroups step -> new TruncateGroupsOperator(inputs.apply(step.input()), step, context);
            case PlanNode.Sort sort -> new SortOperator(inputs.apply(sort.input()), sort, context);
            case PlanNode.Limit limit -> new LimitOperator(inputs.apply(limit.input()), limit);
            case PlanNode.Join join -> createJoin(join, context, inputs);
            case PlanNode.UnionAll union ->
                // Each started scan buffers rows, so an input starts only after those before it have ended.
                Operator.concatenateOperators(union.inputs().stream()
                        .map(input -> Operator.createLazily(() -> inputs.apply(input)))
                        .toList());
            case PlanNode.Window window -> new WindowOperator(inputs.apply(window.input()), window, context);
            case PlanNode.Unnest step -> new UnnestOperator(inputs.apply(step.input()), step, context);
            case PlanNode.Shared shared -> readSharedRows(shared, inputs);
        };
    }

    private Operator createMerge(
            PlanNode.Aggregate plan, Operator input, ExecutionContext context, @Nullable Consumers consumers) {
        if (!(input instanceof ManagedOperator managed && managed.delegate instanceof RemoteOperator source)) {
            return new MergeAggregateOperator(input, plan, context, runInParallel);
        }
        return new SpreadingAggregateOperator(
                plan,
                Consumers.listSteps(consumers),
                input,
                source,
                context,
                (rows, localContext) -> new MergeAggregateOperator(rows, plan, localContext, runInParallel),
                (combining, results) -> new OperatorFactory(context, nanoClock, (_, _) -> results, runInParallel)
                        .createOperator(combining));
    }

    private Operator createJoin(PlanNode.Join join, ExecutionContext context, Function<PlanNode, Operator> inputs) {
        JoinedAggregate joined = JoinedAggregate.findAggregate(join).orElse(null);
        if (joined == null) {
            return new JoinOperator(inputs.apply(join.left()), inputs.apply(join.right()), join, context);
        }
        var filter = new JoinKeyFilter(joined, context);
        keyFilters.put(joined.aggregate(), filter);
        Operator left = inputs.apply(join.left());
        Operator right = inputs.apply(join.right());
        return joined.isOnLeft()
                ? new JoinOperator(left, filter.wrapOtherInput(right), join, context)
                : new JoinOperator(filter.wrapOtherInput(left), right, join, context);
    }

    private Operator createAggregateInput(PlanNode.Aggregate aggregate, Function<PlanNode, Operator> inputs) {
        JoinKeyFilter filter = keyFilters.remove(aggregate);
        // A started scan would buffer rows while the filter reads the other input.
        return filter == null
                ? inputs.apply(aggregate.input())
                : filter.wrapAggregateInput(Operator.createLazily(() -> inputs.apply(aggregate.input())));
    }

    private Operator readSharedRows(PlanNode.Shared shared, Function<PlanNode, Operator> inputs) {
        SharedRows rows = sharedRowsById.get(shared.sharingId());
        if (rows == null) {
            rows = new SharedRows(inputs.apply(shared.input()), new RowBuffer(shared.getTypes(), rootContext));
            sharedRowsById.put(shared.sharingId(), rows);
        }
        return rows.createReader();
    }

    /// Returns the size of a full batch, unless the step allocates none or charges the actual size itself.
    private static long getOutputBytes(PlanNode node) {
        return switch (node) {
            case PlanNode.SingleRow _,
                    PlanNode.Project _,
                    PlanNode.UnionAll _,
                    PlanNode.Gather _,
                    PlanNode.Exchange _,
                    PlanNode.Broadcast _,
                    PlanNode.EncodedRows _ -> 0;
            default -> {
                long sizeBytes = 0;
                for (DataType type : node.getTypes()) {
                    sizeBytes += MemoryAccount.getVectorBytes(type, Operator.BATCH_ROW_COUNT);
                }
                yield sizeBytes;
            }
        };
    }

    private static Operator mapBatches(
            Operator input, List<Evaluator> evaluators, BiFunction<List<Evaluator>, ColumnBatch, ColumnBatch> mapping) {

        return () -> {
            ColumnBatch batch = input.readBatch();
            return batch == null ? null : mapping.apply(evaluators, batch);
        };
    }

    private final class ManagedOperator implements Operator {
        private final ExecutionContext context;
        private Operator delegate;

        ManagedOperator(Operator delegate, ExecutionContext context) {
            this.delegate = delegate;
            this.context = context;
        }

        @Override
        public @Nullable ColumnBatch readBatch() {
            context.checkActive();
            long startNanos = nanoClock.getAsLong();
            ColumnBatch batch = delegate.readBatch();
            context.profile().addRows(batch == null ? 0 : batch.getRowCount(), nanoClock.getAsLong() - startNanos);
            if (batch == null) {
                delegate = EMPTY;
                context.memory().close();
            }
            return batch;
        }
    }
}
