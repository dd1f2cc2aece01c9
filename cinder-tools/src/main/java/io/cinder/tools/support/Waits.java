package io.cinder.tools.support;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;

/// Blocking waits. An interrupt ends them with a `CancellationException`.
public final class Waits {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private Waits() {}

    /// Polls `condition`, and fails with `TIMEOUT` if it is still false after `timeout`.
    ///
    /// @param description completes the phrase "waiting until"
    public static void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
        if (!pollCondition(timeout, condition)) {
            throw new CinderException(
                    ErrorCode.TIMEOUT,
                    "Timed out after %d s waiting until %s".formatted(timeout.toSeconds(), description));
        }
    }

    /// Returns whether `condition` became true within `timeout`.
    public static boolean pollCondition(Duration timeout, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                return false;
            }
            sleepFor(POLL_INTERVAL);
        }
        return true;
    }

    public static double getSecondsSince(long nanoTime) {
        return (System.nanoTime() - nanoTime) / 1e9;
    }

    public static void sleepUntil(long nanoTime) {
        sleepFor(Duration.ofNanos(nanoTime - System.nanoTime()));
    }

    public static void sleepFor(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("Interrupted while sleeping for " + duration);
        }
    }
}
