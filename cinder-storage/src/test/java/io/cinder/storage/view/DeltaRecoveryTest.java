package io.cinder.storage.view;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeltaRecoveryTest {
    /// The loaders of a rack that is cut off leave up to hundreds of deltas missing on both replicas.
    @ParameterizedTest
    @CsvSource({
        "50, 30, true, false",
        "50, 40, true, true",
        "50, 4, false, true",
        "50, 3, false, false",
        "2000, 39, true, false",
        "2000, 40, true, true",
        "2001, 0, true, true"
    })
    void keepsGenerationWhileDeltasCanBeComputed(
            int missingCount, int seconds, boolean needsComputation, boolean givesUp) {
        assertThat(DeltaRecovery.mustGiveUp(missingCount, Duration.ofSeconds(seconds), needsComputation))
                .isEqualTo(givesUp);
    }
}
