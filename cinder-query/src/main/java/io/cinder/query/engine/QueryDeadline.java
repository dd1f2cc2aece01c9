package io.cinder.query.engine;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.query.CpuMeter;
import io.cinder.query.QuerySession;
import io.cinder.query.memory.QueryMemoryPool;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Enforces the timeout and the cancellation of one query on its caller's thread.
final class QueryDeadline {
    static final Duration CANCELLATION_CHECK_INTERVAL = Duration.ofMillis(50);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private static final long TIME_SLICE_NANOS = Duration.ofMillis(10).toNanos();

    private final Scheduler scheduler;
    private final QuerySession session;
    private final CpuMeter cpuMeter;
    private final long startNanos;
    private final CarrierPermits carriers;
    private long sliceStartNanos;

    QueryDeadline(Scheduler scheduler, QuerySession session, CpuMeter cpuMeter, CarrierPermits carriers) {
        this.carriers = carriers;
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

    /// The result is not positive after the timeout.
    Duration getRemainingTime() {
        return session.timeout().minus(getElapsedTime());
    }

    /// Returns the remaining time, or throws if the query must stop.
    Duration checkActive() {
        Duration remainingTime = checkRemainingTime();
        yieldAfterTimeSlice();
        return remainingTime;
    }

    /// Runs a part of the query on the calling thread, which may block afterwards.
    <T extends @Nullable Object> T runStep(Supplier<T> step) {
        try {
            return cpuMeter.measureWork(step);
        } catch (CinderException failure) {
            throw QueryMemoryPool.toFinalError(failure);
        } finally {
            releasePermit();
        }
    }

    /// Like [#checkActive], for a thread that waits.
    Duration checkRemainingTime() {
        if (session.cancellation().isCancelled()) {
            throw new CinderException(ErrorCode.QUERY_CANCELLED, "The query was cancelled");
        }
        Duration remainingTime = getRemainingTime();
        if (!remainingTime.isPositive()) {
            throw new CinderException(
                    ErrorCode.TIMEOUT,
                    "The query exceeded timeoutMillis=" + session.timeout().toMillis());
        }
        return remainingTime;
    }

    /// After its first time slice, a query takes turns with the other long ones.
    private void yieldAfterTimeSlice() {
        if (Thread.currentThread().isVirtual() && scheduler.getNanoTime() - sliceStartNanos > TIME_SLICE_NANOS) {
            releasePermit();
            cpuMeter.excludeWait(() -> {
                carriers.acquirePermit(this::checkRemainingTime);
                return true;
            });
            sliceStartNanos = scheduler.getNanoTime();
        }
    }

    private void releasePermit() {
        carriers.releasePermit(Thread.currentThread());
    }

    void evictResult() {
        session.cancellation().evictResult();
    }

    /// Blocks until `condition` is true, or throws if the query must stop.
    void waitUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            checkRemainingTime();
            awaitResult(Futures.callOnEventLoop(
                    scheduler,
                    () -> Futures.completeAfter(scheduler, POLL_INTERVAL).thenApply(_ -> true)));
        }
    }

    <T> T awaitResult(CompletableFuture<T> future) {
        if (future.isDone()) {
            return pollResult(future);
        }
        return runBlocking(() -> pollResult(future));
    }

    /// Runs `wait`, whose time counts neither as CPU time nor toward the time slice.
    <T> T runBlocking(Supplier<T> wait) {
        releasePermit();
        T result = cpuMeter.excludeWait(wait);
        sliceStartNanos = scheduler.getNanoTime();
        return result;
    }

    private <T> T pollResult(CompletableFuture<T> future) {
        while (true) {
            try {
                return future.get(CANCELLATION_CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            } catch (TimeoutException pending) {
                checkRemainingTime();
            } catch (ExecutionException failure) {
                throw CinderException.from(failure);
            } catch (InterruptedException interrupted) {
                Thread.currentThread().interrupt();
                throw new CinderException(ErrorCode.QUERY_CANCELLED, "The query was interrupted", interrupted);
            }
        }
    }
}
