package io.cinder.query.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ViewFallbackTest {
    @ParameterizedTest
    @CsvSource({
        "1000000, 0, SCAN",
        "100000000, 400, WAIT",
        "100000000, 600, SCAN_ALONE",
        "100000000, 10000, SCAN",
        "3000000000000, 9000, WAIT",
        "3000000000000, 10000, SCAN"
    })
    void waitsForRepairInProportionToRowsOfTable(long rowCount, long waitedMillis, ViewFallback.Action expected) {
        assertThat(ViewFallback.chooseAction(rowCount, Duration.ofMillis(waitedMillis)))
                .isEqualTo(expected);
    }
}
