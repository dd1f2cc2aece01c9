package io.cinder.query.scan;

import com.google.common.primitives.Ints;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCategory;
import io.cinder.core.error.ErrorCode;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.operator.ExecutionContext;
import io.cinder.sql.expression.Evaluator;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.ValueLimitException;
import io.cinder.sql.expression.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Evaluates the stored condition of a `DELETE`. One thread at a time.
///
/// A row matches if every conjunct is true for it. A conjunct that fails for the row's values, as with an overflow, is
/// not true: otherwise no query of the table could succeed. So the result depends only on the row, and not on its
/// batch, the order of the conjuncts or the available memory.
final class DeleteCondition {
    /// A batch that computes more strings is split, which leaves the memory to the rest of the query.
    private static final long MAX_BATCH_STRING_BYTES = 4 << 20;

    /// The conjuncts of all deletes run one after another, so each account holds the peak of a single one.
    record SharedMemory(MemoryAccount vectors, MemoryAccount strings) {}

    private final ExecutionContext context;
    private final SharedMemory memory;
    private final List<Conjunct> conjuncts;

    DeleteCondition(List<Expression> expressions, ExecutionContext context, SharedMemory memory) {
        this.context = context;
        this.memory = memory;
        // Comparisons of plain columns are the cheapest, and usually exclude most rows.
        conjuncts = expressions.stream()
                .sorted(Comparator.comparingInt(Expression::computeDepth))
                .map(Conjunct::new)
                .toList();
    }

    /// Returns the matching ones of `rows`, which ascend and index the predicate's `columns`.
    int[] selectMatches(List<ColumnVector> columns, int[] rows) {
        return applyConjuncts(conjuncts, columns, rows);
    }

    /// A conjunct that fails runs again on the rows that the others leave, or else on each half of the rows.
    private int[] applyConjuncts(List<Conjunct> pending, List<ColumnVector> columns, int[] rows) {
        var failedConjuncts = new ArrayList<Conjunct>();
        var failures = new ArrayList<RuntimeException>();
        int[] remainingRows = rows;
        for (Conjunct conjunct : pending) {
            try {
                remainingRows = conjunct.selectRows(columns, remainingRows);
            } catch (RuntimeException failure) {
                failedConjuncts.add(conjunct);
                failures.add(failure);
            }
        }
        if (failures.isEmpty()) {
            return remainingRows;
        }
        context.checkActive();
        if (remainingRows.length < rows.length) {
            return applyConjuncts(failedConjuncts, columns, remainingRows);
        }
        if (rows.length > 1) {
            int middle = rows.length / 2;
            return Ints.concat(
                    applyConjuncts(failedConjuncts, columns, Arrays.copyOf(rows, middle)),
                    applyConjuncts(failedConjuncts, columns, Arrays.copyOfRange(rows, middle, rows.length)));
        }
        if (failures.stream().noneMatch(DeleteCondition::isCausedByValues)) {
            throw failures.getFirst();
        }
        return new int[0];
    }

    private static boolean isCausedByValues(RuntimeException failure) {
        return failure instanceof ValueLimitException
                || (failure instanceof CinderException expected
                        && expected.getCode().getCategory() == ErrorCategory.INVALID_REQUEST);
    }

    private final class Conjunct {
        private final Expression expression;
        private @Nullable Evaluator evaluator;
        private long stringBytes;
        private boolean canSplitBatch;

        Conjunct(Expression expression) {
            this.expression = expression;
        }

        int[] selectRows(List<ColumnVector> columns, int[] rows) {
            if (rows.length == 0) {
                return rows;
            }
            canSplitBatch = rows.length > 1;
            if (evaluator == null) {
                stringBytes = 0;
                evaluator = context.compileCondition(expression, memory.vectors(), this::reserveStringBytes);
            }
            var batch = new ColumnBatch(columns, rows[rows.length - 1] + 1);
            if (rows.length == batch.getRowCount()) {
                return evaluator.selectRows(batch);
            }
            int[] matches = evaluator.selectRows(Vectors.gatherRows(batch, rows));
            Arrays.setAll(matches, index -> rows[matches[index]]);
            return matches;
        }

        private void reserveStringBytes(long addedBytes) {
            long neededBytes = stringBytes + addedBytes;
            if (canSplitBatch && neededBytes > MAX_BATCH_STRING_BYTES) {
                throw new CinderException(
                        ErrorCode.LIMIT_EXCEEDED, "The batch exceeds maxStringBytes=" + MAX_BATCH_STRING_BYTES);
            }
            memory.strings().ensureSizeBytes(neededBytes);
            stringBytes = neededBytes;
        }
    }
}
