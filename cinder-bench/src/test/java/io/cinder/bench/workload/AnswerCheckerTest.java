package io.cinder.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cinder.tools.support.JsonText;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AnswerCheckerTest {
    private final AnswerChecker checker = new AnswerChecker(DashboardQuery.CATEGORY_TOTALS);

    @BeforeEach
    void acknowledgeOneOfTwoBatches() {
        var batch = new BatchTotals();
        batch.addRow(1, 0, 0, 300);
        batch.addRow(1, 0, 1, 100);
        checker.recordSent(batch);
        checker.recordAcknowledged(batch);
        checker.recordSent(batch);
    }

    @ParameterizedTest
    @ValueSource(strings = {"['grocery',1,'3.00'],['produce',1,'1.00']", "['grocery',2,'6.00'],['produce',2,'2.00']"})
    void acceptsAnswerWithOrWithoutUnacknowledgedBatch(String rows) {
        assertThat(findError(rows)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ['grocery',1,'3.00']                      | missing
            ['grocery',3,'9.00'],['produce',3,'3.00'] | not between
            ['grocery',1,'2.99'],['produce',1,'1.00'] | not between
            ['produce',1,'1.00'],['grocery',1,'3.00'] | out of order
            ['grocery',1,'3.00'],['grocery',1,'3.00'] | repeated
            ['toys',1,'3.00']                         | unknown
            """)
    void rejectsWrongAnswer(String rows, String expectedError) {
        assertThat(findError(rows).orElseThrow()).contains(expectedError);
    }

    private Optional<String> findError(String rows) {
        return checker.findError(
                JsonText.parseValue("[" + rows.replace('\'', '"') + "]", JsonNode.class), checker.copyLowerBound());
    }
}
