package io.cinder.query.operator;

import io.cinder.query.plan.WindowCall;
import io.cinder.sql.expression.Casts;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/// Computes a function of a range of values. It reuses the last result if only the range's end has advanced.
final class WindowFrame {
    private final WindowCall call;
    private final IntFunction<@Nullable Object> values;
    private int start;
    private int end;
    private long valueCount;
    private @Nullable Object aggregate;

    WindowFrame(WindowCall call, IntFunction<@Nullable Object> values) {
        this.call = call;
        this.values = values;
    }

    @Nullable
    Object getArgument(int position) {
        return values.apply(position);
    }

    /// @param frameEnd exclusive
    @Nullable
    Object computeValue(int frameStart, int frameEnd) {
        if (call.kind() == WindowCall.Kind.FIRST_VALUE || call.kind() == WindowCall.Kind.LAST_VALUE) {
            int position = call.kind() == WindowCall.Kind.FIRST_VALUE ? frameStart : frameEnd - 1;
            return frameStart == frameEnd ? null : values.apply(position);
        }
        if (frameStart != start || frameEnd < end) {
            start = frameStart;
            end = frameStart;
            valueCount = 0;
            aggregate = null;
        }
        for (; end < frameEnd; end++) {
            Object value = values.apply(end);
            if (value != null) {
                valueCount++;
                addValue(call.kind() == WindowCall.Kind.SUM ? Casts.castValue(value, call.type()) : value);
            }
        }
        return call.kind() == WindowCall.Kind.COUNT ? valueCount : aggregate;
    }

    private void addValue(Object value) {
        aggregate = aggregate == null
                ? value
                : switch (call.kind()) {
                    case SUM -> addNumbers(aggregate, value);
                    case MIN -> Casts.compareValues(value, aggregate) < 0 ? value : aggregate;
                    case MAX -> Casts.compareValues(value, aggregate) > 0 ? value : aggregate;
                    default -> aggregate;
                };
    }

    private static Object addNumbers(Object left, Object right) {
        if (left instanceof Double number) {
            return Casts.addDoubles(number, (Double) right);
        }
        return Casts.convertToDecimal(left).add(Casts.convertToDecimal(right));
    }
}
