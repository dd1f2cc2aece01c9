package io.cinder.core.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class VectorSupportTest {
    @Test
    void reservesVectorKernelsForWarmUpThreadUntilItEnds() {
        VectorSupport.runWarmUp(() -> {
            assertThat(VectorSupport.isPreferred()).isEqualTo(VectorSupport.IS_ENABLED);
            assertThat(isPreferredOnOtherThread()).isFalse();
        });

        assertThat(isPreferredOnOtherThread()).isEqualTo(VectorSupport.IS_ENABLED);
    }

    private static boolean isPreferredOnOtherThread() {
        return CompletableFuture.supplyAsync(VectorSupport::isPreferred, Thread.ofPlatform()::start)
                .join();
    }
}
