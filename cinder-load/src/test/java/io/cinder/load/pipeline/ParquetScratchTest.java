package io.cinder.load.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.memory.MemoryPool;
import io.cinder.core.runtime.Disk;
import io.cinder.testkit.Simulation;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class ParquetScratchTest {
    private static final int POOL_BYTES = 40 << 20;
    private static final int PAGE_BYTES = 3 << 20;

    private final Disk disk =
            new Simulation(1).addProcess("node").getEnvironment().disk();
    private final MemoryPool pool = MemoryPool.createRoot("load", POOL_BYTES);
    private final Semaphore overdraftPermit = new Semaphore(1);

    @Test
    void oneReaderAtATimeGetsItsNextPageFromAFullPool() {
        pool.openReservation("segments").forceAddBytes(POOL_BYTES);
        try (var first = new ParquetScratch(pool, 0, disk, "first", overdraftPermit);
                var second = new ParquetScratch(pool, 0, disk, "second", overdraftPermit)) {
            first.addBytes(PAGE_BYTES);
            assertThatThrownBy(() -> second.addBytes(PAGE_BYTES)).hasMessageContaining("Not enough memory");
            assertThatThrownBy(() -> first.addBytes(POOL_BYTES / 2)).hasMessageContaining("Not enough memory");

            first.addBytes(-PAGE_BYTES);
            second.addBytes(PAGE_BYTES);
        }

        assertThat(pool.getUsedBytes()).isEqualTo(POOL_BYTES);
        assertThat(overdraftPermit.availablePermits()).isOne();
    }
}
