package io.cinder.load.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.format.InputDialect;
import io.cinder.format.InputOptions;
import io.cinder.load.TestRows;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EncoderCacheTest {
    private final EncoderCache cache = new EncoderCache();

    @Test
    void reusesAnEncoderOnlyForEqualOptions() {
        assertThat(getEncoder("id > 1", ";"))
                .isSameAs(getEncoder("id > 1", ";"))
                .isNotSameAs(getEncoder("id > 2", ";"))
                .isNotSameAs(getEncoder("id > 1", "|"));
    }

    @Test
    void plansAgainIfAnExpressionReadsTheCurrentTime() {
        assertThat(getEncoder("id < year(now())", ",")).isNotSameAs(getEncoder("id < year(now())", ","));
    }

    private RowEncoder getEncoder(String where, String separator) {
        InputOptions options =
                InputOptions.parse(Map.of("where", where, "column_separator", separator), InputDialect.NATIVE);
        return cache.getEncoder(options, List.of(TestRows.TABLE), Instant.EPOCH);
    }
}
