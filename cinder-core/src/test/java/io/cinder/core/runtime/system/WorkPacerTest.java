package io.cinder.core.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkPacerTest {
    private static final long STEP_NANOS = Duration.ofMillis(10).toNanos();

    private long nowNanos;
    private double idleProcessorCount;
    private WorkPacer pacer = createPacer(PacingPolicy.BULK, 8);

    @Test
    void neverPausesWithoutClients() {
        assertThat(measureProcessorUse(false, STEP_NANOS)).isEqualTo(0.5);
    }

    @Test
    void keepsMinimumShareUnderContentionAndRecoversAfterIt() {
        assertThat(measureProcessorUse(true, 0)).isGreaterThan(0.95);
        assertThat(measureProcessorUse(true, STEP_NANOS)).isBetween(0.15, 0.17);
        assertThat(measureProcessorUse(true, STEP_NANOS / 2)).isBetween(0.15, 0.17);
        assertThat(pacer.getUsefulTaskCount()).isEqualTo(1);
        assertThat(measureProcessorUse(true, 0)).isGreaterThan(0.95);
    }

    @ParameterizedTest
    @CsvSource({"0, 0.04", "0.4, 0.1", "0.8, 0.2", "30, 0.25"})
    void followsIdleTimeOfSmallNodeUnderContention(double idleCount, double expectedCount) {
        pacer = createPacer(PacingPolicy.BULK, 2);
        idleProcessorCount = idleCount;

        assertThat(measureProcessorUse(true, STEP_NANOS)).isBetween(expectedCount, 1.05 * expectedCount);
        assertThat(pacer.getLimit()).isEqualTo(expectedCount);
    }

    @Test
    void pacesBacklogOnlyUnderHeavyContention() {
        pacer = createPacer(PacingPolicy.BACKLOG, 8);

        assertThat(measureProcessorUse(true, STEP_NANOS)).isBetween(0.47, 0.5);
        assertThat(measureProcessorUse(true, 3 * STEP_NANOS)).isBetween(0.1, 0.12);
        assertThat(pacer.getUsefulTaskCount()).isEqualTo(1);
    }

    @Test
    void keepsLimitOfBacklogNearItsUse() {
        pacer = createPacer(PacingPolicy.BACKLOG, 8);

        assertThat(measureProcessorUse(true, 0)).isGreaterThan(0.95);
        assertThat(pacer.getUsefulTaskCount()).isEqualTo(4);
    }

    private WorkPacer createPacer(PacingPolicy policy, int processorCount) {
        var clock = new Ticker() {
            @Override
            public long read() {
                return nowNanos;
            }
        };
        return new WorkPacer(clock, processorCount, policy, () -> idleProcessorCount);
    }

    /// Returns the mean number of processors that one thread uses in a minute.
    private double measureProcessorUse(boolean hasClients, long waitNanos) {
        long startNanos = nowNanos;
        long cpuNanos = 0;
        while (nowNanos - startNanos < Duration.ofMinutes(1).toNanos()) {
            if (hasClients) {
                pacer.recordClientTask();
            }
            nowNanos += STEP_NANOS + waitNanos;
            cpuNanos += STEP_NANOS;
            Duration pause = pacer.recordStep(new ThreadTimes(STEP_NANOS, waitNanos));
            nowNanos += pause.toNanos();
        }
        return (double) cpuNanos / (nowNanos - startNanos);
    }
}
