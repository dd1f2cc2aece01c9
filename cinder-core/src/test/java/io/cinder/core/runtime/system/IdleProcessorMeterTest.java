package io.cinder.core.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdleProcessorMeterTest {
    private long nowNanos;
    private final Ticker clock = new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    };

    @Test
    void countsIdleAndDiskWaitTimeOfAllowedProcessors(@TempDir Path directory) throws IOException {
        Files.writeString(
                Files.createDirectory(directory.resolve("self")).resolve("status"),
                "Cpus_allowed:\td\nCpus_allowed_list:\t0,2-3\n");
        writeStatistics(directory, 1000);
        var meter = new IdleProcessorMeter(clock, directory);

        writeStatistics(directory, 1025);
        nowNanos += Duration.ofSeconds(2).toNanos();
        assertThat(meter.measureIdleProcessors()).isEqualTo(0.75);

        nowNanos++;
        assertThat(meter.measureIdleProcessors()).isEqualTo(0.75);
    }

    @Test
    void reportsNoIdleProcessorWithoutStatistics(@TempDir Path directory) {
        var meter = new IdleProcessorMeter(clock, directory);

        nowNanos += Duration.ofSeconds(2).toNanos();

        assertThat(meter.measureIdleProcessors()).isZero();
    }

    private static void writeStatistics(Path directory, int tickCount) throws IOException {
        var text = new StringBuilder();
        for (String name : new String[] {"cpu ", "cpu0", "cpu1", "cpu2", "cpu3"}) {
            text.append(name).append((" " + tickCount).repeat(10)).append('\n');
        }
        Files.writeString(directory.resolve("stat"), text + "ctxt 7\n");
    }
}
