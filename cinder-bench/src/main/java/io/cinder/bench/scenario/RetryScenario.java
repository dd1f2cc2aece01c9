package io.cinder.bench.scenario;

import io.cinder.bench.workload.CheckedPush;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.Waits;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/// Retries of a large batch that overlap their original attempt.
record RetryScenario(BenchContext context) {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    void runOverlap() {
        double cleanMillis;
        try (CheckedPush push = context.table().prepareNextPush()) {
            cleanMillis = measurePushMillis(push);
        }
        context.report().addFigure("cleanLoadMs", cleanMillis);
        double maxRetryMillis = 2 * cleanMillis + 2_000;
        retryDuringOriginal("stalled", 0.5, maxRetryMillis);
        retryDuringOriginal("preparing", 1, maxRetryMillis);
    }

    /// Each attempt disconnects as soon as its body is sent, so none gets an answer.
    void runShortTimeout() {
        try (CheckedPush push = context.table().prepareNextPush()) {
            var attemptCount = new AtomicInteger();
            long startNanos = System.nanoTime();
            boolean visible = Waits.pollCondition(TIMEOUT, () -> {
                push.sendAndDisconnect(attemptCount.getAndIncrement());
                return context.table().fetchTotal(0).rowCount() > 0;
            });
            context.report().addWithMinimum("loadedWithoutAnswer", visible ? 1 : 0, 1);
            context.report().addFigure("visibleAfterMs", (System.nanoTime() - startNanos) / 1e6);
            context.report().addCount("attemptCount", attemptCount.get());
            // The acknowledgement makes the final check exact.
            push.sendUntilAcknowledged(0, System.nanoTime(), TIMEOUT);
        }
    }

    /// Runs the retry on another node once the original has sent `sentFraction` of its body.
    private void retryDuringOriginal(String name, double sentFraction, double maxRetryMillis) {
        try (CheckedPush push = context.table().prepareNextPush()) {
            Runnable retry =
                    () -> context.report().addWithMaximum(name + "RetryMs", measurePushMillis(push), maxRetryMillis);
            RawResponse original = push.sendStalledAttempt(0, sentFraction, retry, TIMEOUT);
            context.report().addWithMinimum(name + "OriginalAnswered", original.hasSucceeded() ? 1 : 0, 1);
        }
    }

    private static double measurePushMillis(CheckedPush push) {
        return push.sendUntilAcknowledged(1, System.nanoTime(), TIMEOUT).getLatencyMillis();
    }
}
