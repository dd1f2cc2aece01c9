package io.cinder.query.operator;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.LongVector;
import io.cinder.protocol.metadata.ViewSpread;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Vectors;
import io.cinder.storage.segment.BucketFunction;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// Runs [PlanNode.SelectViewBucket].
final class ViewBucketOperator implements Operator {
    private final PlanNode.SelectViewBucket plan;
    private final Operator input;

    /// Ascending.
    private final long[] spreadHashes;

    ViewBucketOperator(PlanNode.SelectViewBucket plan, Operator input) {
        this.plan = plan;
        this.input = input;
        // The rows of other spread values are neither in the bucket nor leave it.
        spreadHashes = plan.spreads().stream()
                .filter(spread -> spread.buckets().contains(plan.bucket()))
                .mapToLong(ViewSpread::hash)
                .sorted()
                .toArray();
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        ColumnBatch batch = input.readBatch();
        if (batch == null) {
            return null;
        }
        long[] hashes = BucketFunction.computeHashes(
                batch.getVectors().subList(0, plan.hashColumnCount()), batch.getRowCount());
        long[] transactionIds = ((LongVector) batch.getVectors().getLast()).getValues();
        int[] rows = new int[hashes.length];
        int rowCount = 0;
        boolean isSelected = false;
        for (int row = 0; row < hashes.length; row++) {
            if (row == 0 || hashes[row] != hashes[row - 1] || transactionIds[row] != transactionIds[row - 1]) {
                isSelected = selectBucket(hashes[row], transactionIds[row]) == plan.bucket();
            }
            rows[rowCount] = row;
            rowCount += isSelected ? 1 : 0;
        }
        return Vectors.gatherRows(batch, Arrays.copyOf(rows, rowCount));
    }

    private int selectBucket(long hash, long transactionId) {
        int ownBucket = BucketFunction.scaleHash(hash, plan.bucketCount());
        return Arrays.binarySearch(spreadHashes, hash) < 0
                ? ownBucket
                : ViewSpread.findLast(ViewSpread.selectForTransaction(plan.spreads(), transactionId), hash)
                        .map(spread -> spread.selectBucket(transactionId))
                        .orElse(ownBucket);
    }
}
