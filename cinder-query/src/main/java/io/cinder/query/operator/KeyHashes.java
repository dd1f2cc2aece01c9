package io.cinder.query.operator;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Evaluator;
import io.cinder.sql.expression.Vectors;
import java.util.Arrays;
import java.util.List;

/// Hashes the keys of rows, with the same result on every node and for all rows of one group.
final class KeyHashes {
    private KeyHashes() {}

    static long[] hashRows(List<ColumnVector> keys, int rowCount) {
        long[] hashes = new long[rowCount];
        for (ColumnVector vector : keys) {
            for (int row = 0; row < rowCount; row++) {
                hashes[row] = HashIndex.mixWord(
                        hashes[row] ^ (vector.isNull(row) ? 0 : Vectors.getCanonicalDigest(vector, row)));
            }
        }
        return hashes;
    }

    /// Runs `plan`. The partitions `4 * index` to `4 * index + 3` of four times the count have the same rows.
    static ColumnBatch selectPartition(PlanNode.SelectPartition plan, List<Evaluator> keys, ColumnBatch batch) {
        long[] hashes = hashRows(Evaluator.projectBatch(keys, batch).getVectors(), batch.getRowCount());
        int[] rows = new int[hashes.length];
        int rowCount = 0;
        for (int row = 0; row < hashes.length; row++) {
            rows[rowCount] = row;
            rowCount += Math.unsignedMultiplyHigh(hashes[row], plan.count()) == plan.index() ? 1 : 0;
        }
        return Vectors.gatherRows(batch, Arrays.copyOf(rows, rowCount));
    }
}
