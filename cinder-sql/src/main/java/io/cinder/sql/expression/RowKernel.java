package io.cinder.sql.expression;

import static java.util.Objects.requireNonNull;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.time.DateTimeException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// Runs a [ScalarFunction] or a cast on objects, row by row. Not thread-safe.
final class RowKernel implements Evaluator {
    /// A batch is outside the memory limit of queries, and each task can have several.
    private static final long MAX_BATCH_STRING_BYTES =
            Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 128);

    private final Expression.Call call;
    private final ScalarFunction.Body body;

    RowKernel(Expression.Call call) {
        this.call = call;
        this.body = call.function().equals("cast")
                ? row -> row.values()[0]
                : FunctionLibrary.getFunction(call.function()).bodyFactory().get();
    }

    @Override
    public ColumnVector evaluateBatch(ColumnBatch arguments) {
        ColumnVector result = Kernels.createResult(call.type(), arguments);
        var values = new Object[call.arguments().size()];
        var rowArguments = new Arguments(values, call.type());
        for (int row = 0; row < arguments.getRowCount(); row++) {
            if (result.isNull(row)) {
                continue;
            }
            for (int index = 0; index < values.length; index++) {
                if (values[index] == null || !(call.arguments().get(index) instanceof Expression.Constant)) {
                    values[index] = requireNonNull(arguments.getVector(index).getObject(row));
                }
            }
            result.setObject(row, computeValue(rowArguments));
            if (result instanceof StringVector strings
                    && strings.getDictionary().getSizeBytes() > MAX_BATCH_STRING_BYTES) {
                throw new CinderException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "The results of '%s' for one batch exceed maxSizeBytes=%d"
                                .formatted(call.function(), MAX_BATCH_STRING_BYTES));
            }
        }
        return result;
    }

    private @Nullable Object computeValue(Arguments arguments) {
        try {
            Object value = body.computeValue(arguments);
            return value == null ? null : Casts.castValue(value, call.type());
        } catch (ArithmeticException | DateTimeException | NumberFormatException failure) {
            throw new CinderException(
                    ErrorCode.INVALID_QUERY,
                    "Function '%s' failed for arguments=%.200s: %s"
                            .formatted(call.function(), Arrays.toString(arguments.values()), failure.getMessage()),
                    failure);
        }
    }
}
