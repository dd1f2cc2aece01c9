package io.cinder.query.operator;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Merges the partial aggregates of the replicas. Many rows are partitioned by key, and merged in parallel.
final class MergeAggregateOperator implements Operator {
    /// One thread merges fewer rows in about a millisecond.
    private static final int MIN_PARALLEL_ROW_COUNT = 32_768;

    /// Each partition hashes all rows, so more of them would cost more than they gain.
    private static final int PARTITION_COUNT = 4;

    /// The input that is buffered for one round of parallel work.
    private static final long MAX_ROUND_BYTES = 16 << 20;

    private final Operator input;
    private final PlanNode.Aggregate plan;
    private final ExecutionContext context;
    private final Consumer<List<Runnable>> runInParallel;
    private final List<AggregateState> partitions = new ArrayList<>();
    private @Nullable Operator output;

    /// @param input must not reuse its batches
    MergeAggregateOperator(
            Operator input, PlanNode.Aggregate plan, ExecutionContext context, Consumer<List<Runnable>> runInParallel) {
        this.input = input;
        this.plan = plan;
        this.context = context;
        this.runInParallel = runInParallel;
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        if (output == null) {
            for (List<ColumnBatch> batches = readRound(); !batches.isEmpty(); batches = readRound()) {
                mergeBatches(batches);
            }
            output = Operator.concatenateOperators(
                    partitions.stream().map(AggregateState::openResult).toList());
        }
        return output.readBatch();
    }

    private List<ColumnBatch> readRound() {
        long stateBytes =
                partitions.stream().mapToLong(AggregateState::getSizeBytes).sum();
        List<ColumnBatch> batches = new ArrayList<>();
        for (long roundBytes = 0; roundBytes < MAX_ROUND_BYTES; ) {
            context.setMemoryUsage(this, stateBytes + roundBytes);
            ColumnBatch batch = input.readBatch();
            if (batch == null) {
                break;
            }
            batches.add(batch);
            roundBytes +=
                    batch.getVectors().stream().mapToLong(Vectors::getSizeBytes).sum();
        }
        return batches;
    }

    private void mergeBatches(List<ColumnBatch> batches) {
        if (partitions.isEmpty()) {
            boolean isLarge =
                    batches.stream().mapToLong(ColumnBatch::getRowCount).sum() >= MIN_PARALLEL_ROW_COUNT;
            Stream.generate(() -> new AggregateState(plan))
                    .limit(isLarge ? PARTITION_COUNT : 1)
                    .forEach(partitions::add);
        }
        if (partitions.size() == 1) {
            batches.forEach(partitions.getFirst()::addBatch);
        } else {
            runInParallel.accept(IntStream.range(0, PARTITION_COUNT)
                    .<Runnable>mapToObj(index -> () -> mergePartition(index, batches))
                    .toList());
        }
    }

    private void mergePartition(int partitionIndex, List<ColumnBatch> batches) {
        AggregateState state = partitions.get(partitionIndex);
        for (ColumnBatch batch : batches) {
            int[] hashes = GroupTable.hashKeys(state.evaluateKeys(batch));
            int[] rows = new int[hashes.length];
            int rowCount = 0;
            for (int row = 0; row < hashes.length; row++) {
                rows[rowCount] = row;
                // 1 if the partition is equal. A branch would be unpredictable.
                rowCount += (((hashes[row] & (PARTITION_COUNT - 1)) ^ partitionIndex) - 1) >>> 31;
            }
            state.addBatch(Vectors.gatherRows(batch, Arrays.copyOf(rows, rowCount)));
        }
    }
}
