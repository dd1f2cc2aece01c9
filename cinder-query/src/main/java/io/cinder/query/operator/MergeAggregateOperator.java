package io.cinder.query.operator;

import com.google.common.collect.Lists;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.StringVector;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Merges the partial aggregates of the replicas. Many rows are partitioned by key, so that several threads each merge
/// groups that fit their CPU cache.
final class MergeAggregateOperator implements SpreadingAggregateOperator.LocalAggregation {
    /// One thread merges fewer rows in about a millisecond.
    private static final int MIN_PARALLEL_ROW_COUNT = 32_768;

    private static final int PARTITION_BITS = 3;
    private static final int PARTITION_COUNT = 1 << PARTITION_BITS;

    /// The input that is buffered for one round of parallel work, unless that exceeds an eighth of the query's memory.
    private static final long MAX_ROUND_BYTES = 32 << 20;

    private final Operator input;
    private final PlanNode.Aggregate plan;
    private final ExecutionContext context;
    private final Consumer<List<Runnable>> runInParallel;
    private final List<AggregateState> partitions = new ArrayList<>();
    private @Nullable Operator output;

    /// @param input must not reuse its batches
    /// @param plan its keys must be references
    MergeAggregateOperator(
            Operator input, PlanNode.Aggregate plan, ExecutionContext context, Consumer<List<Runnable>> runInParallel) {
        this.input = input;
        this.plan = plan;
        this.context = context;
        this.runInParallel = runInParallel;
    }

    /// Returns whether this operator can run `plan`.
    static boolean supportsPlan(PlanNode.Aggregate plan) {
        return plan.input() instanceof PlanNode.Gather
                && !plan.partial()
                && plan.keys().stream().allMatch(Expression.Reference.class::isInstance);
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        if (output == null) {
            output = mergeInput();
        }
        return output.readBatch();
    }

    @Override
    public long countGroups() {
        return partitions.stream().mapToLong(AggregateState::getGroupCount).sum();
    }

    /// Reads the whole input, and returns its groups.
    Operator mergeInput() {
        boolean hasInput = true;
        while (hasInput) {
            hasInput = mergeNextRound();
        }
        return Operator.concatenateOperators(partitions.stream()
                .<Operator>map(state -> new SliceOperator(state.getResult()))
                .toList());
    }

    private boolean mergeNextRound() {
        try (MemoryAccount roundMemory = context.memory().openChild()) {
            List<ColumnBatch> batches = readRound(roundMemory);
            if (partitions.isEmpty()) {
                boolean isLarge = !plan.keys().isEmpty()
                        && batches.stream().mapToLong(ColumnBatch::getRowCount).sum() >= MIN_PARALLEL_ROW_COUNT;
                Stream.generate(() -> new AggregateState(plan, context.openChild()))
                        .limit(isLarge ? PARTITION_COUNT : 1)
                        .forEach(partitions::add);
            }
            if (partitions.size() == 1) {
                batches.forEach(partitions.getFirst()::addBatch);
            } else if (!batches.isEmpty()) {
                mergeInParallel(batches);
            }
            return !batches.isEmpty();
        }
    }

    private List<ColumnBatch> readRound(MemoryAccount roundMemory) {
        List<ColumnBatch> batches = new ArrayList<>();
        while (roundMemory.getUsedBytes() < Math.min(MAX_ROUND_BYTES, roundMemory.getMaxQueryBytes() / 8)) {
            ColumnBatch batch = input.readBatch();
            if (batch == null) {
                break;
            }
            batches.add(batch);
            for (ColumnVector vector : batch.getVectors()) {
                long stringBytes = vector instanceof StringVector strings
                        ? strings.getDictionary().getSizeBytes()
                        : 0;
                // Partitioning copies each vector, but shares its strings.
                roundMemory.addBytes(
                        2 * MemoryAccount.getVectorBytes(vector.getType(), batch.getRowCount()) + stringBytes);
            }
        }
        return batches;
    }

    private void mergeInParallel(List<ColumnBatch> batches) {
        var parts = new ColumnBatch[batches.size()][];
        runForEachPartition(taskIndex -> {
            for (int index = taskIndex; index < parts.length; index += PARTITION_COUNT) {
                parts[index] = partitionRows(batches.get(index));
            }
        });
        runForEachPartition(partitionIndex -> {
            for (ColumnBatch[] batchParts : parts) {
                partitions.get(partitionIndex).addBatch(batchParts[partitionIndex]);
            }
        });
    }

    private void runForEachPartition(IntConsumer task) {
        runInParallel.accept(IntStream.range(0, PARTITION_COUNT)
                .<Runnable>mapToObj(index -> () -> task.accept(index))
                .toList());
    }

    private ColumnBatch[] partitionRows(ColumnBatch batch) {
        long[] hashes = hashKeys(batch);
        int[] rowCounts = new int[PARTITION_COUNT];
        for (long hash : hashes) {
            rowCounts[getPartitionIndex(hash)]++;
        }
        int[][] rows = Arrays.stream(rowCounts).mapToObj(int[]::new).toArray(int[][]::new);
        for (int row = hashes.length - 1; row >= 0; row--) {
            int partitionIndex = getPartitionIndex(hashes[row]);
            rows[partitionIndex][--rowCounts[partitionIndex]] = row;
        }
        return Arrays.stream(rows)
                .map(partitionRows -> Vectors.gatherRows(batch, partitionRows))
                .toArray(ColumnBatch[]::new);
    }

    private long[] hashKeys(ColumnBatch batch) {
        return KeyHashes.hashRows(
                Lists.transform(plan.keys(), key -> batch.getVector(((Expression.Reference) key).columnIndex())),
                batch.getRowCount());
    }

    /// The low bits select the slots of each partition's index.
    private static int getPartitionIndex(long hash) {
        return (int) (hash >>> (Long.SIZE - PARTITION_BITS));
    }
}
