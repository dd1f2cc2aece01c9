package io.cinder.query.operator;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Evaluator;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.Vectors;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A hash join that holds the right input in memory and streams the left one. Without keys it is a nested loop.
final class JoinOperator implements Operator {
    private static final int NO_ROW = -1;
    private static final int[] ALL_ROWS = Vectors.createRange(0, BATCH_ROW_COUNT);

    private final Operator left;
    private final Operator right;
    private final PlanNode.Join plan;
    private final ExecutionContext context;
    private final List<Evaluator> leftKeys;
    private final List<Evaluator> conditions;
    private final RowBuffer rightRows;
    private final GroupTable rightGroups;
    private final BitSet matchedRightRows = new BitSet();
    private final int[] leftMatches = new int[BATCH_ROW_COUNT];
    private final int[] rightMatches = new int[BATCH_ROW_COUNT];

    /// The right rows of each group form a linked list.
    private int[] firstRows = new int[0];
    private int[] nextRows = new int[0];

    private boolean isBuilt;
    private boolean isLeftFinished;
    private Operator output = EMPTY;

    JoinOperator(Operator left, Operator right, PlanNode.Join plan, ExecutionContext context) {
        this.left = left;
        this.right = right;
        this.plan = plan;
        this.context = context;
        leftKeys = compileKeys(PlanNode.JoinKey::left);
        conditions = context.compileExpressions(plan.conditions());
        rightRows = new RowBuffer(plan.right().getTypes(), context);
        rightGroups = new GroupTable(
                plan.keys().stream().map(key -> key.right().type()).toList(), context.memory());
    }

    private List<Evaluator> compileKeys(Function<PlanNode.JoinKey, Expression> side) {
        return context.compileExpressions(plan.keys().stream().map(side).toList());
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        if (!isBuilt) {
            buildTable();
            isBuilt = true;
        }
        ColumnBatch batch = output.readBatch();
        while (batch == null && !isLeftFinished) {
            ColumnBatch leftBatch = left.readBatch();
            isLeftFinished = leftBatch == null;
            output = leftBatch == null ? readUnmatchedRightRows() : new Probe(leftBatch);
            batch = output.readBatch();
        }
        return batch;
    }

    private void buildTable() {
        List<Evaluator> rightKeys = compileKeys(PlanNode.JoinKey::right);
        IntStream.Builder groupsByRow = IntStream.builder();
        for (ColumnBatch batch = right.readBatch(); batch != null; batch = right.readBatch()) {
            ColumnBatch keys = Evaluator.projectBatch(rightKeys, batch);
            int[] groups = rightGroups.addGroups(keys);
            for (int row = 0; row < batch.getRowCount(); row++) {
                groupsByRow.add(canMatch(keys, row) ? groups[row] : HashIndex.ABSENT);
            }
            rightRows.appendBatch(batch);
        }
        int[] groups = groupsByRow.build().toArray();
        firstRows = new int[rightGroups.getGroupCount()];
        nextRows = new int[groups.length];
        Arrays.fill(firstRows, NO_ROW);
        for (int row = groups.length - 1; row >= 0; row--) {
            if (groups[row] != HashIndex.ABSENT) {
                nextRows[row] = firstRows[groups[row]];
                firstRows[groups[row]] = row;
            }
        }
    }

    private boolean canMatch(ColumnBatch keys, int row) {
        for (int index = 0; index < plan.keys().size(); index++) {
            if (keys.getVector(index).isNull(row) && !plan.keys().get(index).matchesNulls()) {
                return false;
            }
        }
        return true;
    }

    private Operator readUnmatchedRightRows() {
        var unmatched = new SliceOperator(
                rightRows.getRows(),
                findUnmatchedRows(matchedRightRows, plan.keepsRight() ? rightRows.getRowCount() : 0));
        return () -> {
            ColumnBatch batch = unmatched.readBatch();
            return batch == null ? null : combineColumns(createNulls(plan.left(), batch.getRowCount()), batch);
        };
    }

    private static int[] findUnmatchedRows(BitSet matchedRows, int rowCount) {
        return IntStream.range(0, rowCount).filter(row -> !matchedRows.get(row)).toArray();
    }

    private static ColumnBatch createNulls(PlanNode side, int rowCount) {
        ColumnBatch batch = ColumnBatch.create(side.getTypes(), rowCount);
        batch.getVectors().forEach(vector -> Arrays.fill(vector.getNullsForWrite(), true));
        batch.setRowCount(rowCount);
        return batch;
    }

    private static ColumnBatch combineColumns(ColumnBatch first, ColumnBatch second) {
        return new ColumnBatch(
                Stream.concat(first.getVectors().stream(), second.getVectors().stream())
                        .toList(),
                first.getRowCount());
    }

    /// Returns the matches of one left batch, and then its unmatched rows.
    private final class Probe implements Operator {
        private final ColumnBatch batch;
        private final BitSet matchedRows = new BitSet();

        /// For each left row, the next right row to pair it with.
        private final int[] candidates;
        private int position;
        private boolean isFinished;

        Probe(ColumnBatch batch) {
            this.batch = batch;
            int[] groups = rightGroups.findGroups(Evaluator.projectBatch(leftKeys, batch));
            candidates = new int[batch.getRowCount()];
            for (int row = 0; row < candidates.length; row++) {
                candidates[row] = groups[row] == HashIndex.ABSENT ? NO_ROW : firstRows[groups[row]];
            }
        }

        @Override
        public @Nullable ColumnBatch readBatch() {
            if (position < candidates.length) {
                return readMatches();
            }
            if (isFinished || !plan.keepsLeft()) {
                return null;
            }
            isFinished = true;
            int[] rows = findUnmatchedRows(matchedRows, batch.getRowCount());
            return combineColumns(Vectors.gatherRows(batch, rows), createNulls(plan.right(), rows.length));
        }

        private ColumnBatch readMatches() {

            int count = 0;
            while (position < candidates.length && count < BATCH_ROW_COUNT) {
                int rightRow = candidates[position];
                if (rightRow == NO_ROW) {
                    position++;
                } else {
                    leftMatches[count] = position;
                    rightMatches[count++] = rightRow;
                    candidates[position] = nextRows[rightRow];
                }
            }
            return filterPairs(Arrays.copyOf(leftMatches, count), Arrays.copyOf(rightMatches, count));
        }

        private ColumnBatch filterPairs(int[] leftIndexes, int[] rightIndexes) {
            boolean hasOneMatchPerRow =
                    Arrays.equals(leftIndexes, 0, leftIndexes.length, ALL_ROWS, 0, leftIndexes.length);
            ColumnBatch leftRows = hasOneMatchPerRow
                    ? new ColumnBatch(batch.getVectors(), leftIndexes.length)
                    : Vectors.gatherRows(batch, leftIndexes);
            ColumnBatch pairs = combineColumns(leftRows, Vectors.gatherRows(rightRows.getRows(), rightIndexes));
            if (conditions.isEmpty() && !plan.keepsLeft() && !plan.keepsRight()) {
                return pairs;
            }
            int[] pairIndexes = Vectors.createRange(0, leftIndexes.length);
            for (Evaluator condition : conditions) {
                int[] rows = condition.selectRows(pairs);
                pairs = Vectors.gatherRows(pairs, rows);
                for (int index = 0; index < rows.length; index++) {
                    pairIndexes[index] = pairIndexes[rows[index]];
                }
            }
            for (int index = 0; index < pairs.getRowCount(); index++) {
                matchedRows.set(leftIndexes[pairIndexes[index]]);
                matchedRightRows.set(rightIndexes[pairIndexes[index]]);
            }
            return pairs;
        }
    }
}
