package io.cinder.storage.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScrubberTest {
    @ParameterizedTest
    @ValueSource(longs = {1_000_000, 500_000_000})
    void pacesPassOver10TerabytesToBetweenTwoAndThreeDays(long segmentBytes) {
        long liveBytes = 10_000_000_000_000L;
        assertThat(Scrubber.computeStepDuration(segmentBytes, liveBytes).multipliedBy(liveBytes / segmentBytes))
                .isBetween(Duration.ofDays(2), Duration.ofDays(3));
    }
}
