package io.cinder.load.transform;

import static java.util.Objects.requireNonNull;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.ExactDoubles;
import io.cinder.core.schema.Values;
import io.cinder.format.convert.UntypedFields;
import io.cinder.format.value.Excerpts;
import io.cinder.format.value.InvalidValueException;
import io.cinder.load.transform.LoadFunctions.TextOrigin;
import io.cinder.sql.expression.DoubleGuard;
import io.cinder.sql.expression.Evaluator;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.StringLimit;
import io.cinder.sql.expression.Tolerances;
import io.cinder.sql.expression.TypeRules;
import io.cinder.sql.expression.Vectors;
import java.math.RoundingMode;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Implements the [LoadFunctions].
///
/// @param stringLimit is charged for the strings that the kernels create
record LoadKernels(FieldConverter converter, StringLimit stringLimit) {
    /// A dictionary that doubles has both arrays at once.
    private static final int COPY_COUNT = 3;

    /// The failure of one row, whose message is the cause for its rejection.
    static final class InvalidRowException extends CinderException {
        private final String valueText;

        InvalidRowException(Object value, String cause) {
            super(ErrorCode.INVALID_ROW, cause);
            valueText = Excerpts.formatText(Values.formatValue(value));
        }

        String getValueText() {
            return valueText;
        }
    }

    private interface Conversion {
        @Nullable
        Object convertValue(Object value) throws InvalidValueException;
    }

    Optional<Evaluator> findKernel(Expression.Call call) {
        Evaluator kernel = switch (call.function()) {
            case LoadFunctions.STORE, LoadFunctions.READ, LoadFunctions.READ_BOOLEAN_OPERAND -> createConversion(call);
            case LoadFunctions.READ_TRUNCATED_TIME ->
                withTimeRounding(RoundingMode.DOWN).createConversion(call);
            case LoadFunctions.READ_ROUNDED_TIME ->
                withTimeRounding(RoundingMode.HALF_UP).createConversion(call);
            case LoadFunctions.NULL_IF_BLANK -> this::replaceBlanks;
            case LoadFunctions.COMPARE_ORDER -> arguments -> compareFields(arguments, true);
            case LoadFunctions.COMPARE_EQUALITY -> arguments -> compareFields(arguments, false);
            case LoadFunctions.LEAST -> arguments -> selectExtremum(arguments, -1);
            case LoadFunctions.GREATEST -> arguments -> selectExtremum(arguments, 1);
            case DoubleGuard.CHECK_DIGITS ->
                arguments -> checkDigits(
                        arguments,
                        call.arguments().get(1).equals(Expression.Constant.TRUE),
                        Tolerances.findConstant(call.arguments().getLast()).orElseThrow());
            default -> null;
        };
        return Optional.ofNullable(kernel);
    }

    private LoadKernels withTimeRounding(RoundingMode rounding) {
        return new LoadKernels(converter.withTimeRounding(rounding), stringLimit);
    }

    private Evaluator createConversion(Expression.Call call) {
        DataType source = call.arguments().getFirst().type();
        DataType target = call.type();
        if (!TypeRules.isString(source)) {
            if (source.equals(target)) {
                return arguments -> arguments.getVector(0);
            }
            Conversion conversion = value -> converter.convertResult(value, source, target);
            return source.isInteger() && target.isInteger()
                    ? arguments -> convertIntegers(arguments, target, conversion)
                    : arguments -> convertValues(arguments, target, conversion);
        }
        if (TypeRules.isString(target)) {
            return arguments -> convertStrings(arguments, target);
        }
        TextOrigin origin = TextOrigin.valueOf(
                requireNonNull(((Expression.Constant) call.arguments().get(1)).text()));
        DataType checkedType = call.arguments().getLast().type();
        boolean isStored = call.function().equals(LoadFunctions.STORE);
        boolean isBooleanOperand = call.function().equals(LoadFunctions.READ_BOOLEAN_OPERAND);
        // An expression that writes points has dealt with the separators, unless the result is the column's text.
        boolean checksGrouping = TypeRules.isNumeric(target)
                && (origin == TextOrigin.INPUT
                        || (isStored && !(call.arguments().getFirst() instanceof Expression.Constant)));
        return arguments -> convertValues(arguments, target, value -> {
            if (source.equals(UntypedFields.TYPE) && converter.isBlank(value)) {
                return null;
            }
            if (checksGrouping) {
                converter.checkGrouping(value, checkedType);
            }
            if (isBooleanOperand) {
                return converter.convertBooleanOperand(value, origin);
            }
            return !isStored && target.equals(DataType.BOOLEAN)
                    ? converter.convertBooleanOperand(value, origin) != 0
                    : converter.convertText(value, target, origin);
        });
    }

    private ColumnVector convertValues(ColumnBatch arguments, DataType type, Conversion conversion) {
        ColumnVector result = ColumnVector.create(type, arguments.getRowCount());
        for (int row = 0; row < arguments.getRowCount(); row++) {
            Object value = UntypedFields.getValue(arguments.getVector(0), row);
            Object converted = value == null ? null : convertValue(value, conversion);
            if (converted instanceof String text) {
                reserveString(text.length());
            }
            result.setObject(row, converted);
        }
        return result;
    }

    /// All integer types have one representation, so only the smallest and the largest value need a check.
    private ColumnVector convertIntegers(ColumnBatch arguments, DataType type, Conversion conversion) {
        var integers = (LongVector) arguments.getVector(0);
        long[] values = integers.getValues();
        long min = 0;
        long max = 0;
        for (int row = 0; row < arguments.getRowCount(); row++) {
            long value = integers.isNull(row) ? 0 : values[row];
            min = Math.min(min, value);
            max = Math.max(max, value);
        }
        convertValue(min, conversion);
        convertValue(max, conversion);
        var result = new LongVector(type, arguments.getRowCount());
        Vectors.gatherValues(integers, Vectors.createRange(0, arguments.getRowCount()), result);
        return result;
    }

    /// Shares the dictionary where it can, since a constant or a value of a Parquet dictionary can fill every row.
    private ColumnVector convertStrings(ColumnBatch arguments, DataType type) {
        var values = (StringVector) arguments.getVector(0);
        var result = new StringVector(type, arguments.getRowCount());
        for (int row = 0; row < arguments.getRowCount(); row++) {
            if (values.getStringLength(row) > type.precision()
                    || (UntypedFields.hasType(values, row) && !type.equals(UntypedFields.TYPE))) {
                return convertValues(arguments, type, value -> converter.convertText(value, type, TextOrigin.INPUT));
            }
        }
        Vectors.gatherValues(values, Vectors.createRange(0, arguments.getRowCount()), result);
        return result;
    }

    private ColumnVector replaceBlanks(ColumnBatch arguments) {
        ColumnVector result =
                Vectors.gatherValues(arguments.getVector(0), Vectors.createRange(0, arguments.getRowCount()));
        for (int row = 0; row < arguments.getRowCount(); row++) {
            if (converter.isBlank(UntypedFields.getValue(result, row))) {
                result.setNull(row);
            }
        }
        return result;
    }

    /// Codes such as `007` and `7` are not equal, and a string that is no field is a number only beside a number.
    private ColumnVector compareFields(ColumnBatch arguments, boolean isOrdering) {
        ColumnVector left = arguments.getVector(0);
        ColumnVector right = arguments.getVector(1);
        boolean acceptsNumbers = isOrdering && left.getType().equals(right.getType());
        ColumnVector result = ColumnVector.create(DataType.INT, arguments.getRowCount());
        for (int row = 0; row < arguments.getRowCount(); row++) {
            Integer order = compareRows(left, right, row, acceptsNumbers, isOrdering);
            result.setObject(row, order == null ? null : (Object) (long) Integer.signum(order));
        }
        return result;
    }

    private ColumnVector selectExtremum(ColumnBatch arguments, int sign) {
        ColumnVector result = ColumnVector.create(UntypedFields.TYPE, arguments.getRowCount());
        for (int row = 0; row < arguments.getRowCount(); row++) {
            ColumnVector best = arguments.getVector(0);
            for (int index = 1; index < arguments.getVectors().size() && best != null; index++) {
                Integer order = compareRows(arguments.getVector(index), best, row, true, true);
                best = order == null ? null : Integer.signum(order) == sign ? arguments.getVector(index) : best;
            }
            if (best == null) {
                result.setNull(row);
            } else {
                reserveString(best.getStringLength(row));
                Vectors.copyValue(best, row, result, row);
            }
        }
        return result;
    }

    private @Nullable Integer compareRows(
            ColumnVector left, ColumnVector right, int row, boolean acceptsNumbers, boolean acceptsTimes) {
        Object first = UntypedFields.getValue(left, row);
        Object second = UntypedFields.getValue(right, row);
        return first == null || second == null
                ? null
                : (Integer) convertValue(
                        first, value -> converter.compareValues(value, second, acceptsNumbers, acceptsTimes));
    }

    private static ColumnVector checkDigits(ColumnBatch arguments, boolean acceptsRoundNumbers, double tolerance) {
        ColumnVector values = arguments.getVector(0);
        for (int row = 0; row < arguments.getRowCount(); row++) {
            if (values.getObject(row) instanceof Number value
                    && DoubleGuard.isInexact(value, acceptsRoundNumbers, tolerance)) {
                throw new InvalidRowException(value, ExactDoubles.INEXACT_DOUBLE_CAUSE);
            }
        }
        return values;
    }

    private void reserveString(int sizeBytes) {
        stringLimit.reserveBytes((long) COPY_COUNT * (sizeBytes + Integer.BYTES));
    }

    private static @Nullable Object convertValue(Object value, Conversion conversion) {
        try {
            return conversion.convertValue(value);
        } catch (InvalidValueException invalid) {
            throw new InvalidRowException(value, invalid.getMessage());
        }
    }
}
