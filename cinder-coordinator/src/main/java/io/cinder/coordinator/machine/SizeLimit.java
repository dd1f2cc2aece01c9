package io.cinder.coordinator.machine;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;

/// A bound on a part of the replicated state. It is a constant, because every coordinator must refuse the same
/// commands.
///
/// @param quantity names the bounded value in error messages
/// @param advice tells the user how to get below the limit
public record SizeLimit(String quantity, long maxValue, String advice) {
    public void checkValue(long value) {
        if (value > maxValue) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "%s would be %d, but the limit is %d; %s".formatted(quantity, value, maxValue, advice));
        }
    }

    /// Accepts any change without growth, because an earlier release may have exceeded the limit.
    public void checkGrowth(long currentValue, long addedValue) {
        if (addedValue > 0) {
            checkValue(currentValue + addedValue);
        }
    }
}
