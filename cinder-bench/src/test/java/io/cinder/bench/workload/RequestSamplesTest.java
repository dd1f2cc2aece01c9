package io.cinder.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RequestSamplesTest {
    private static final long MILLISECOND_NANOS = 1_000_000;

    @Test
    void givesSameP99ToEveryWindowOfPeriodicMix() {
        var queries = new RequestSamples(LongStream.range(0, 1_000)
                .mapToObj(RequestSamplesTest::createSample)
                .toList());

        for (long startMillis = 2_000; startMillis < 3_000; startMillis += 70) {
            long startNanos = startMillis * MILLISECOND_NANOS;
            long endNanos = 8_050 * MILLISECOND_NANOS;
            RequestSamples window = queries.selectWholePeriods(startNanos, endNanos, DashboardQuery.MIX_PERIOD);

            assertThat(window.samples())
                    .containsAll(queries.selectOverlapping(startNanos, endNanos).samples());
            assertThat(window.getPercentileMillis(99)).isEqualTo(5);
        }
    }

    private static RequestSample createSample(long sequenceNumber) {
        long startNanos = 10 * sequenceNumber * MILLISECOND_NANOS;
        long latencyMillis = DashboardQuery.selectQuery(sequenceNumber) == DashboardQuery.LARGEST_STORE ? 200 : 5;
        return RequestSample.ofInterval(startNanos, startNanos + latencyMillis * MILLISECOND_NANOS);
    }
}
