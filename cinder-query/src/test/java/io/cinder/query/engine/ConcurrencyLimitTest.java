package io.cinder.query.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConcurrencyLimitTest {
    private static final int INITIAL_LIMIT = 16;

    private long permitCount = 1_000;
    private final ConcurrencyLimit limit = new ConcurrencyLimit(2, () -> permitCount);

    @Test
    void growsWhileQueriesAreQuick() {
        List<CountDownLatch> starts = requestStarts("a", 100);
        assertThat(countStarted(starts)).isEqualTo(INITIAL_LIMIT);

        finishQueries("a", 10, Duration.ofMillis(10));

        assertThat(countStarted(starts)).isEqualTo(INITIAL_LIMIT + 20);
    }

    @Test
    void shrinksWhileQueriesAreSlow() {
        List<CountDownLatch> starts = requestStarts("a", 100);

        finishQueries("a", 40, Duration.ofSeconds(3));

        assertThat(countStarted(starts)).isEqualTo(40 + INITIAL_LIMIT / 2);
    }

    /// Four seconds of waiting for a new leader, at 25 queries a second.
    @Test
    void doesNotShrinkBelowCheapQueriesThatOnlyWait() {
        List<CountDownLatch> starts = requestStarts("a", 500);

        finishQueries("a", 100, Duration.ofSeconds(4), Duration.ofMillis(1));

        assertThat(countStarted(starts) - 100).isBetween(140L, 150L);
    }

    @Test
    void shrinksToQueriesThatFitMemory() {
        permitCount = 30;
        List<CountDownLatch> starts = requestStarts("a", 500);

        finishQueries("a", 100, Duration.ofSeconds(4), Duration.ofMillis(1));

        assertThat(countStarted(starts) - 100).isEqualTo(30);
    }

    @Test
    void startsQueryOfUserWithFewestRunningOnesFirst() {
        requestStarts("a", 100);
        List<CountDownLatch> starts = requestStarts("b", 1);

        finishQueries("a", 1, Duration.ofMillis(600));

        assertThat(countStarted(starts)).isEqualTo(1);
    }

    @Test
    void refusesWaiterOnlyIfRunningQueriesAdvance() {
        List<CountDownLatch> starts = requestStarts("a", INITIAL_LIMIT + 2);
        long earlierCount = limit.getProgressCount();

        assertThat(limit.endWait("a", starts.get(INITIAL_LIMIT), earlierCount)).isTrue();
        limit.recordProgress();
        assertThat(limit.endWait("a", starts.getLast(), earlierCount)).isFalse();
        assertThat(limit.getWaitingCount()).isZero();
    }

    private List<CountDownLatch> requestStarts(String user, int count) {
        return Stream.generate(() -> limit.requestStart(user)).limit(count).toList();
    }

    private void finishQueries(String user, int count, Duration duration) {
        finishQueries(user, count, duration, Duration.ofMillis(100));
    }

    private void finishQueries(String user, int count, Duration duration, Duration cpuTime) {
        for (int index = 0; index < count; index++) {
            limit.recordDuration(duration, cpuTime.toNanos());
            limit.addRunningQueries(user, -1);
            limit.startWaiters();
        }
    }

    private static long countStarted(List<CountDownLatch> starts) {
        return starts.stream().filter(start -> start.getCount() == 0).count();
    }
}
