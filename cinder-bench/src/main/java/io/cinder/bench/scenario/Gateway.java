package io.cinder.bench.scenario;

import io.cinder.bench.workload.CheckedPush;
import io.cinder.bench.workload.RequestSample;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.TaskGroup;
import io.cinder.tools.support.Waits;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/// A client with one batch and no knowledge of overload: a fixed timeout, a fixed delay, and a random node each time.
///
/// @param nodeCount the nodes that a load balancer would currently offer
/// @param deadlineNanos no attempt starts after this
record Gateway(CheckedPush push, IntSupplier nodeCount, Duration timeout, long deadlineNanos) {
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    /// A slow attempt is closed when its third retry starts.
    private static final int MAX_OVERLAPPING_ATTEMPT_COUNT = 3;

    /// Returns nothing if the batch was not acknowledged by the deadline.
    Optional<RequestSample> sendBatch() {
        long startNanos = System.nanoTime();
        for (int failureCount = 0; System.nanoTime() < deadlineNanos; failureCount++) {
            long attemptNanos = System.nanoTime();
            RawResponse response = push.sendAttempt(drawNodeIndex(), timeout);
            if (!response.allowsRetry()) {
                return Optional.of(createSample(response, startNanos, attemptNanos, failureCount));
            }
            Waits.sleepFor(RETRY_DELAY);
        }
        return Optional.empty();
    }

    /// Like [#sendBatch], but an upload takes 1.5 timeouts, and continues beside its retry.
    Optional<RequestSample> sendBatchSlowly() {
        long startNanos = System.nanoTime();
        var firstAnswer = new AtomicReference<@Nullable RequestSample>();
        try (var attempts = new TaskGroup()) {
            for (int index = 0;
                    firstAnswer.get() == null && !attempts.hasFailed() && System.nanoTime() < deadlineNanos;
                    index++) {
                int failureCount = index;
                attempts.startTask(() -> {
                    long attemptNanos = System.nanoTime();
                    RawResponse response = push.sendSlowAttempt(
                            drawNodeIndex(),
                            timeout.multipliedBy(3).dividedBy(2),
                            timeout.multipliedBy(MAX_OVERLAPPING_ATTEMPT_COUNT));
                    if (!response.allowsRetry()) {
                        firstAnswer.compareAndSet(null, createSample(response, startNanos, attemptNanos, failureCount));
                    }
                });
                Waits.pollCondition(timeout, () -> firstAnswer.get() != null);
            }
        }
        return Optional.ofNullable(firstAnswer.get());
    }

    private int drawNodeIndex() {
        return ThreadLocalRandom.current().nextInt(nodeCount.getAsInt());
    }

    private RequestSample createSample(RawResponse response, long startNanos, long attemptNanos, int failureCount) {
        response.requireSuccess("A push of the backlog");
        return new RequestSample(startNanos, attemptNanos, response.endNanos(), failureCount, push.getBodyBytes());
    }
}
