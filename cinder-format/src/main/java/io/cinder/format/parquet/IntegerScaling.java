package io.cinder.format.parquet;

import com.google.common.math.LongMath;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.PhysicalType;
import io.cinder.core.schema.Values;
import io.cinder.format.value.ValueCaster;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;

/// Converts Parquet's integers to a column's physical values by arithmetic, where that is exact.
///
/// @param step the number that a source value must be a multiple of
record IntegerScaling(long minSource, long maxSource, long step, long multiplier, long divisor) {
    private static final IntegerScaling NONE = new IntegerScaling(1, 0, 1, 1, 1);
    private static final long MIN_EPOCH_DAY = LocalDate.of(0, 1, 1).toEpochDay();
    private static final long MAX_EPOCH_DAY =
            LocalDate.of(ValueCaster.MAX_YEAR, 12, 31).toEpochDay();

    /// Returns a scaling that accepts no value if the conversion is not arithmetic.
    static IntegerScaling of(SourceType source, DataType target, ZoneId timeZone) {
        boolean isNumber =
                source.kind() == SourceType.Kind.EXACT_NUMBER && source.scale() <= DataType.MAX_LONG_DECIMAL_PRECISION;
        boolean isLocalTime = source.kind() == SourceType.Kind.LOCAL_TIMESTAMP
                || (source.kind() == SourceType.Kind.UTC_TIMESTAMP
                        && timeZone.normalized().equals(ZoneOffset.UTC));
        long minEpochDay = source.calendar() == null ? MIN_EPOCH_DAY : LegacyCalendar.FIRST_COMMON_DATE.toEpochDay();
        return switch (target.kind()) {
            case TINYINT, SMALLINT, INT, BIGINT ->
                isNumber ? ofNumber(source, target, ValueCaster.getMaxInteger(target)) : NONE;
            case DECIMAL ->
                isNumber && target.getPhysicalType() == PhysicalType.LONG
                        ? ofNumber(source, target, LongMath.pow(10, target.precision()) - 1)
                        : NONE;
            case DATE ->
                source.kind() == SourceType.Kind.DATE ? new IntegerScaling(minEpochDay, MAX_EPOCH_DAY, 1, 1, 1) : NONE;
            case DATETIME ->
                isLocalTime
                        ? ofRange(
                                source,
                                target,
                                DataType.MAX_DATETIME_SCALE,
                                minEpochDay * Values.MICROS_PER_DAY,
                                MAX_EPOCH_DAY * Values.MICROS_PER_DAY)
                        : NONE;
            case BOOLEAN, FLOAT, DOUBLE, CHAR, VARCHAR, STRING, JSON, ARRAY, MAP, STRUCT -> NONE;
        };
    }

    boolean acceptsValue(long value) {
        return value >= minSource && value <= maxSource && (step == 1 || value % step == 0);
    }

    long scaleValue(long value) {
        return divisor == 1 ? value * multiplier : value / divisor;
    }

    /// Scales a range in place. Returns false, and leaves it undefined, unless all its values are accepted.
    boolean scaleValues(long[] values, int from, int to) {
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        for (int index = from; index < to; index++) {
            min = Math.min(min, values[index]);
            max = Math.max(max, values[index]);
        }
        if (min < minSource || max > maxSource) {
            return false;
        }
        if (step != 1 || multiplier != 1 || divisor != 1) {
            for (int index = from; index < to; index++) {
                if (!acceptsValue(values[index])) {
                    return false;
                }
                values[index] = scaleValue(values[index]);
            }
        }
        return true;
    }

    private static IntegerScaling ofNumber(SourceType source, DataType target, long maxMagnitude) {
        return ofRange(source, target, target.scale(), -maxMagnitude, maxMagnitude);
    }

    private static IntegerScaling ofRange(
            SourceType source, DataType target, int physicalScale, long minTarget, long maxTarget) {
        long multiplier = LongMath.pow(10, Math.max(physicalScale - source.scale(), 0));
        long divisor = LongMath.pow(10, Math.max(source.scale() - physicalScale, 0));
        return new IntegerScaling(
                LongMath.saturatedMultiply(minTarget / multiplier, divisor),
                LongMath.saturatedMultiply(maxTarget / multiplier, divisor),
                LongMath.pow(10, Math.max(source.scale() - target.scale(), 0)),
                multiplier,
                divisor);
    }
}
