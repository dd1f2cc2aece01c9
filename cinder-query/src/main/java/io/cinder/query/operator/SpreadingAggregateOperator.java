package io.cinder.query.operator;

import static java.util.Objects.requireNonNull;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.memory.QueryMemoryPool;
import io.cinder.query.plan.AggregatePartitions;
import io.cinder.query.plan.PlanNode;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Merges the partial aggregates of the replicas on this node, and starts again with [AggregatePartitions] if their
/// state
/// becomes too large.
public final class SpreadingAggregateOperator implements Operator {
    /// A hash table that doubles needs three times its size, and the node also runs scans.
    private static final int STATES_PER_QUERY_LIMIT = 4;

    /// Each partition repeats the scan of the keys, and 16 such scans cost about as much as aggregating them once.
    private static final int MAX_FIRST_PARTITION_COUNT = 16;

    /// Each reserves a page on this node.
    private static final int MAX_RUNNING_REDUCER_COUNT = 64;

    private static final int DIVISION_FACTOR = 4;

    /// A partition of this many has only a few groups with much state each.
    private static final int MAX_PARTITION_COUNT = 4096;

    /// With fewer rows per group, this node could not combine the parts that each partition has of each group.
    private static final int MIN_ROWS_PER_DIVIDED_GROUP = 32;

    /// An aggregation that can report its size while it reads its input.
    interface LocalAggregation extends Operator {
        long countGroups();
    }

    private record Partition(int index, int count) {}

    private record Reducer(Partition partition, int slotIndex, RemoteOperator rows, MemoryAccount memory) {}

    private final PlanNode.Aggregate plan;
    private final List<PlanNode> consumers;
    private final RemoteOperator source;
    private final ExecutionContext context;
    private final MemoryAccount localMemory;
    private final BiFunction<PlanNode, Operator, Operator> runPlan;
    private @Nullable LocalAggregation local;
    private Operator output;
    private long inputRowCount;

    private boolean isIndivisible;

    /// @param input reads `source`
    /// @param runPlan creates the operator of a plan from that of its only source
    SpreadingAggregateOperator(
            PlanNode.Aggregate plan,
            List<PlanNode> consumers,
            Operator input,
            RemoteOperator source,
            ExecutionContext context,
            BiFunction<Operator, ExecutionContext, LocalAggregation> createLocal,
            BiFunction<PlanNode, Operator, Operator> runPlan) {
        this.plan = plan;
        this.consumers = consumers;
        this.source = source;
        this.context = context;
        this.runPlan = runPlan;
        ExecutionContext localContext = context.openChild();
        localMemory = localContext.memory();
        local = createLocal.apply(() -> readInput(input), localContext);
        output = local;
    }

    /// Returns the size above which the state of an aggregate is divided, on any node.
    public static long getMaxStateBytes(MemoryAccount memory) {
        return memory.getMaxQueryBytes() / STATES_PER_QUERY_LIMIT;
    }

    public static CinderException createOverflowError(MemoryAccount memory) {
        return new CinderException(
                ErrorCode.LIMIT_EXCEEDED,
                "The groups on one node need more than maxStateBytes=" + getMaxStateBytes(memory));
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        if (local == null) {
            return output.readBatch();
        }
        try {
            // The first batch follows the whole input.
            ColumnBatch batch = local.readBatch();
            local = null;
            return batch;
        } catch (CinderException failure) {
            // The limit of the query can come first, because it also covers the buffered input and the other steps.
            AggregatePartitions divided = isOversized(failure) ? divideAggregate() : null;
            if (divided == null) {
                throw failure;
            }
            source.cancelScan();
            local = null;
            localMemory.close();
            var results = new PlanNode.Exchange(plan, List.of(), /* isDivisible= */ false);
            output = runPlan.apply(divided.combineResults(results), new Reducers(divided));
            return output.readBatch();
        }
    }

    /// Returns whether this query itself needs too much memory, alone or together with its scans on one node.
    private static boolean isOversized(CinderException failure) {
        return QueryMemoryPool.toFinalError(failure).getCode() == ErrorCode.LIMIT_EXCEEDED;
    }

    private @Nullable ColumnBatch readInput(Operator input) {
        ColumnBatch batch = input.readBatch();
        if (batch != null && !isIndivisible && localMemory.getUsedBytes() > getMaxStateBytes(localMemory)) {
            isIndivisible = divideAggregate() == null;
            if (!isIndivisible) {
                throw createOverflowError(localMemory);
            }
        }
        inputRowCount += batch == null ? 0 : batch.getRowCount();
        return batch;
    }

    private @Nullable AggregatePartitions divideAggregate() {
        boolean hasFewGroups = plan.keys().isEmpty()
                || requireNonNull(local).countGroups() * MIN_ROWS_PER_DIVIDED_GROUP <= inputRowCount;
        return source.countReducers() == 0
                ? null
                : AggregatePartitions.divideAggregate(plan, source.getPlan().fragment(), consumers, hasFewGroups)
                        .orElse(null);
    }

    /// Returns the results of all partitions, of which each node computes at most one at a time.
    private final class Reducers implements Operator {
        private final AggregatePartitions divided;
        private final int slotCount = Math.clamp(source.countReducers(), 1, MAX_RUNNING_REDUCER_COUNT);
        private final Deque<Partition> waiting = new ArrayDeque<>();
        private final Queue<Reducer> running = new ArrayDeque<>();
        private boolean hasReadRows;

        Reducers(AggregatePartitions divided) {
            this.divided = divided;
            int count = Math.clamp(slotCount, DIVISION_FACTOR, MAX_FIRST_PARTITION_COUNT);
            IntStream.range(0, count).forEach(index -> waiting.add(new Partition(index, count)));
            IntStream.range(0, slotCount).forEach(this::startNextPartition);
        }

        @Override
        public @Nullable ColumnBatch readBatch() {
            while (!running.isEmpty()) {
                ColumnBatch batch = readReducer(running.element());
                hasReadRows = batch != null;
                if (batch != null) {
                    return batch;
                }
                Reducer ended = running.remove();
                ended.rows().cancelScan();
                ended.memory().close();
                BitSet usedSlots = new BitSet();
                running.forEach(reducer -> usedSlots.set(reducer.slotIndex()));
                IntStream.range(0, slotCount)
                        .filter(slot -> !usedSlots.get(slot))
                        .forEach(this::startNextPartition);
            }
            return null;
        }

        /// Returns null also after it has replaced the partition by its parts.
        private @Nullable ColumnBatch readReducer(Reducer reducer) {
            Partition partition = reducer.partition();
            try {
                return reducer.rows().readBatch();
            } catch (CinderException failure) {
                if (hasReadRows || !isDivisible(partition) || !isOversized(failure)) {
                    throw failure;
                }
                for (int part = 0; part < DIVISION_FACTOR; part++) {
                    waiting.addFirst(new Partition(
                            DIVISION_FACTOR * partition.index() + part, DIVISION_FACTOR * partition.count()));
                }
                return null;
            }
        }

        private static boolean isDivisible(Partition partition) {
            return DIVISION_FACTOR * partition.count() <= MAX_PARTITION_COUNT;
        }

        private void startNextPartition(int slotIndex) {
            Partition partition = waiting.poll();
            if (partition != null) {
                PlanNode.Gather gather = source.getPlan()
                        .withFragment(divided.createFragment(
                                source.getTargets(), partition.index(), partition.count(), isDivisible(partition)));
                ExecutionContext child = context.openChild()
                        .withProfile(context.profile().addChild(gather))
                        .withOutputRetained(false);
                running.add(new Reducer(
                        partition,
                        slotIndex,
                        source.startReducer(gather, slotIndex, slotCount, child),
                        child.memory()));
            }
        }
    }
}
