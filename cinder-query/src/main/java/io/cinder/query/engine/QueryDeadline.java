package io.cinder.query.engine;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Scheduler;
import io.cinder.query.CpuMeter;
import io.cinder.query.QuerySession;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/// Enforces the timeout and the cancellation of one query on its caller's thread.
final class QueryDeadline {
    static final Duration CANCELLATION_CHECK_INTERVAL = Duration.ofMillis(50);

    private static final long TIME_SLICE_NANOS = Duration.ofMillis(10).toNanos();

    private final Scheduler scheduler;
    private final QuerySession session;
    private final CpuMeter cpuMeter;
    private final long startNanos;
    private long sliceStartNanos;

    QueryDeadline(Scheduler scheduler, QuerySession session, CpuMeter cpuMeter) {
        this.cpuMeter = cpuMeter;
        this.scheduler = scheduler;
        this.session = session;
        this.startNanos = scheduler.getNanoTime();
        this.sliceStartNanos = startNanos;
    }

    CpuMeter getCpuMeter() {
        return cpuMeter;
    }

    Duration getElapsedTime() {
        return Duration.ofNanos(scheduler.getNanoTime() - startNanos);
    }

    /// Returns the remaining time, or throws if the query must stop.
    Duration checkActive() {
        if (session.cancellation().isCancelled()) {
            throw new CinderException(ErrorCode.QUERY_CANCELLED, "The query was cancelled");
        }
        Duration remainingTime = session.timeout().minus(getElapsedTime());
        if (!remainingTime.isPositive()) {
            throw new CinderException(
                    ErrorCode.TIMEOUT,
                    "The query exceeded timeoutMillis=" + session.timeout().toMillis());
        }
        yieldAfterTimeSlice();
        return remainingTime;
    }

    /// Virtual threads are not preempted, so as many long queries as processors would otherwise block all statements.
    @SuppressWarnings("ThreadPriorityCheck") // A virtual thread that yields releases its carrier.
    private void yieldAfterTimeSlice() {
        if (Thread.currentThread().isVirtual() && scheduler.getNanoTime() - sliceStartNanos > TIME_SLICE_NANOS) {
            Thread.yield();
            sliceStartNanos = scheduler.getNanoTime();
        }
    }

    <T> T awaitResult(CompletableFuture<T> future) {
        return cpuMeter.excludeWait(() -> pollResult(future));
    }

    private <T> T pollResult(CompletableFuture<T> future) {
        while (true) {
            try {
                return future.get(CANCELLATION_CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            } catch (TimeoutException pending) {
                checkActive();
            } catch (ExecutionException failure) {
                throw CinderException.from(failure);
            } catch (InterruptedException interrupted) {
                Thread.currentThread().interrupt();
                throw new CinderException(ErrorCode.QUERY_CANCELLED, "The query was interrupted", interrupted);
            }
        }
    }
}
