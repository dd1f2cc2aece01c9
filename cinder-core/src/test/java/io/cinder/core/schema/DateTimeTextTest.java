package io.cinder.core.schema;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DateTimeTextTest {
    @Test
    void formatsLikeIsoFormatter() {
        var random = new Random(1);
        for (int iteration = 0; iteration < 10_000; iteration++) {
            int unitNanos = (int) Math.pow(10, random.nextInt(10));
            LocalDateTime time = LocalDateTime.ofEpochSecond(
                    random.nextLong(-62_000_000_000L, 253_000_000_000L),
                    random.nextInt(1_000_000_000) / unitNanos * unitNanos,
                    ZoneOffset.UTC);
            assertThat(Values.formatValue(time))
                    .isEqualTo(
                            DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time).replace('T', ' '));
        }
    }
}
