package io.cinder.query.operator;

import io.cinder.core.schema.DataType;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.sql.expression.Evaluator;
import io.cinder.sql.expression.Expression;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;

/// The limits and the profile of an operator. One thread at a time.
///
/// @param activityCheck throws once the query is cancelled or has timed out
/// @param taskCount returns the number of tasks that share the rows of the scan
/// @param isOutputRetained whether a later operator collects the rows of this one in memory
public record ExecutionContext(
        MemoryAccount memory,
        Runnable activityCheck,
        TimeSlice timeSlice,
        IntSupplier taskCount,
        StepProfile profile,
        boolean isOutputRetained) {
    public ExecutionContext(MemoryAccount memory, Runnable activityCheck) {
        this(memory, activityCheck, TimeSlice.createUnlimited(), () -> 1);
    }

    public ExecutionContext(MemoryAccount memory, Runnable activityCheck, TimeSlice timeSlice, IntSupplier taskCount) {
        this(memory, activityCheck, timeSlice, taskCount, StepProfile.createRoot(), /* isOutputRetained= */ false);
    }

    public void checkActive() {
        activityCheck.run();
    }

    /// Returns a context whose memory can be released separately.
    ExecutionContext openChild() {
        return new ExecutionContext(memory.openChild(), activityCheck, timeSlice, taskCount, profile, isOutputRetained);
    }

    ExecutionContext withProfile(StepProfile newProfile) {
        return new ExecutionContext(memory, activityCheck, timeSlice, taskCount, newProfile, isOutputRetained);
    }

    ExecutionContext withOutputRetained(boolean isRetained) {
        return new ExecutionContext(memory, activityCheck, timeSlice, taskCount, profile, isRetained);
    }

    /// Returns evaluators that charge their vectors and strings to this context.
    public List<Evaluator> compileExpressions(List<Expression> expressions) {
        // The expressions run one after another, so only their results exist at the same time.
        MemoryAccount vectorMemory = memory.openChild();
        long resultRowBytes = expressions.stream()
                .mapToLong(expression -> MemoryAccount.getVectorBytes(expression.type(), 1))
                .sum();
        return expressions.stream()
                .map(expression -> compileExpression(expression, resultRowBytes, vectorMemory, memory::addBytes))
                .toList();
    }

    /// Like [#compileExpressions], for conditions of which each has selected its rows before the next runs.
    public List<Evaluator> compileConditions(List<Expression> conditions) {
        MemoryAccount vectorMemory = memory.openChild();
        return conditions.stream()
                .map(condition -> compileCondition(condition, vectorMemory, memory::addBytes))
                .toList();
    }

    /// Returns the evaluator of a BOOLEAN expression, for a caller that shares memory between evaluators.
    ///
    /// @param vectorMemory grows to the size of the vectors of one call
    /// @param reserveStringBytes gets each increase of the peak size of the computed strings
    public Evaluator compileCondition(
            Expression condition, MemoryAccount vectorMemory, LongConsumer reserveStringBytes) {
        return compileExpression(
                condition, MemoryAccount.getVectorBytes(DataType.BOOLEAN, 1), vectorMemory, reserveStringBytes);
    }

    private Evaluator compileExpression(
            Expression expression, long resultRowBytes, MemoryAccount vectorMemory, LongConsumer reserveStringBytes) {
        Evaluator evaluator = Evaluator.compileExpression(expression, reserveStringBytes, () -> {
            checkActive();
            timeSlice.checkOverrun();
        });
        if (expression instanceof Expression.Reference) {
            return evaluator;
        }
        long rowBytes = resultRowBytes + getOperandRowBytes(expression);
        long branchDepth = getBranchDepth(expression);
        return batch -> {
            long inputCopyRowBytes = branchDepth
                    * MemoryAccount.getVectorBytes(DataType.BIGINT, 1)
                    * batch.getVectors().size();
            vectorMemory.ensureSizeBytes((rowBytes + inputCopyRowBytes) * batch.getRowCount());
            return evaluator.evaluateBatch(batch);
        };
    }

    /// Returns the size per row of the intermediate vectors that exist at the same time.
    private static long getOperandRowBytes(Expression expression) {
        if (!(expression instanceof Expression.Call call)) {
            return 0;
        }
        long heldBytes = 0;
        long nestedBytes = 0;
        for (Expression argument : call.arguments()) {
            long argumentBytes = MemoryAccount.getVectorBytes(argument.type(), 1);
            heldBytes = call.hasBranches() || call.isConnective() ? 3 * argumentBytes : heldBytes + argumentBytes;
            nestedBytes = Math.max(nestedBytes, getOperandRowBytes(argument));
        }
        return heldBytes + nestedBytes;
    }

    /// Each level of branches holds a copy of the input rows that take it.
    private static int getBranchDepth(Expression expression) {
        return expression instanceof Expression.Call call
                ? (call.hasBranches() ? 1 : 0)
                        + call.arguments().stream()
                                .mapToInt(ExecutionContext::getBranchDepth)
                                .max()
                                .orElse(0)
                : 0;
    }
}
