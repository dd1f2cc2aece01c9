package io.cinder.query.operator;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.query.memory.QueryMemoryPool;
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
    private static final String LARGE_JOIN_ADVICE =
            "A join holds its smaller input in the memory of one node: to join two "
                    + "large tables, export them with INSERT INTO FILES and join the files in DuckDB or Spark (docs/exports.md)";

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

    /// The right rows of each group form a linked list. Element 0 is for [HashIndex#ABSENT].
    private int[] firstRows = new int[0];
    private int[] nextRows = new int[0];

    private boolean hasRepeatedKeys;
    private boolean isBuilt;
    private boolean isLeftFinished;
    private Operator output = EMPTY;

    JoinOperator(Operator left, Operator right, PlanNode.Join plan, ExecutionContext context) {
        this.left = left;
        this.right = right;
        this.plan = plan;
        this.context = context;
        leftKeys = compileKeys(PlanNode.JoinKey::left);
        conditions = context.compileConditions(plan.conditions());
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
            try {
                buildTable();
            } catch (CinderException failure) {
                throw QueryMemoryPool.addAdvice(failure, LARGE_JOIN_ADVICE);
            }
            isBuilt = true;
        }
        ColumnBatch batch = output.readBatch();
        while (batch == null && !isLeftFinished) {
            ColumnBatch leftBatch = left.readBatch();
            isLeftFinished = leftBatch == null;
            output = leftBatch == null ? readUnmatchedRightRows() : new Probe(leftBatch);
            batch = output.readBatch();
            if (batch == null && !isLeftFinished && context.timeSlice().isExpired()) {
                return ColumnBatch.create(plan.getTypes(), 0);
            }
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
        firstRows = new int[rightGroups.getGroupCount() + 1];
        nextRows = new int[groups.length];
        Arrays.fill(firstRows, NO_ROW);
        for (int row = groups.length - 1; row >= 0; row--) {
            if (groups[row] != HashIndex.ABSENT) {
                nextRows[row] = firstRows[groups[row] + 1];
                firstRows[groups[row] + 1] = row;
                hasRepeatedKeys |= nextRows[row] != NO_ROW;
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

        private final int[] groups;

        /// The next right row to pair with the left row at `position`, unless that is its first.
        private int nextRightRow = NO_ROW;

        private int position;
        private boolean isFinished;

        Probe(ColumnBatch batch) {
            this.batch = batch;
            groups = rightGroups.findGroups(Evaluator.projectBatch(leftKeys, batch));
        }

        @Override
        public @Nullable ColumnBatch readBatch() {
            if (position < batch.getRowCount()) {
                int count = hasRepeatedKeys ? findMatches() : findUniqueMatches();
                return filterPairs(Arrays.copyOf(leftMatches, count), Arrays.copyOf(rightMatches, count));
            }
            if (isFinished || !plan.keepsLeft()) {
                return null;
            }
            isFinished = true;
            int[] rows = findUnmatchedRows(matchedRows, batch.getRowCount());
            return combineColumns(Vectors.gatherRows(batch, rows), createNulls(plan.right(), rows.length));
        }

        private int findMatches() {
            int count = 0;
            while (position < batch.getRowCount() && count < BATCH_ROW_COUNT) {
                int rightRow = nextRightRow == NO_ROW ? firstRows[groups[position] + 1] : nextRightRow;
                if (rightRow != NO_ROW) {
                    leftMatches[count] = position;
                    rightMatches[count++] = rightRow;
                    nextRightRow = nextRows[rightRow];
                }
                position += nextRightRow == NO_ROW ? 1 : 0;
            }
            return count;
        }

        /// Has no branch on whether a row matches, which a filtered dimension makes unpredictable.
        private int findUniqueMatches() {
            int end = Math.min(batch.getRowCount(), position + BATCH_ROW_COUNT);
            int count = 0;
            for (int row = position; row < end; row++) {
                int rightRow = firstRows[groups[row] + 1];
                leftMatches[count] = row;
                rightMatches[count] = rightRow;
                count += ~rightRow >>> 31;
            }
            position = end;
            return count;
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
