package io.cinder.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tools.support.RawResponse;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryAttemptTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            200, 2000, false, false
            200, 2001, false, true
            0,   1,    false, true
            503, 1,    false, true
            200, 2001, true,  false
            0,   1,    true,  false
            503, 1,    true,  true
            """)
    void excusesOnlyTheSilenceOfADownNode(int status, long latencyMillis, boolean wasNodeDown, boolean isFailure) {
        var attempt = new QueryAttempt(
                DashboardQuery.SMALL_STORE, 0, 0, new RawResponse(status, "", latencyMillis * 1_000_000));

        assertThat(attempt.hasFailed(Duration.ofSeconds(2), wasNodeDown)).isEqualTo(isFailure);
    }
}
