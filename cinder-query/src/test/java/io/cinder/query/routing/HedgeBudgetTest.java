package io.cinder.query.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class HedgeBudgetTest {
    private final HedgeBudget budget = new HedgeBudget(0);

    @Test
    void allowsFewHedgesWhenManyScansAreSlow() {
        assertThat(countHedges(Duration.ofMillis(1))).isBetween(50, 100);
    }

    @Test
    void allowsEveryHedgeWhenScansAreRare() {
        assertThat(countHedges(Duration.ofSeconds(1))).isEqualTo(1000);
    }

    @Test
    void prefersScansThatWereRefusedMoreOften() {
        countHedges(Duration.ofMillis(1));

        assertThat(budget.tryTakeToken(0)).isFalse();
        assertThat(budget.tryTakeToken(1)).isTrue();
        assertThat(budget.tryTakeToken(1)).isFalse();
        assertThat(budget.tryTakeToken(2)).isTrue();
    }

    private int countHedges(Duration scanInterval) {
        int hedgeCount = 0;
        for (int scanIndex = 0; scanIndex < 1000; scanIndex++) {
            budget.recordScan(scanIndex * scanInterval.toNanos());
            hedgeCount += budget.tryTakeToken(0) ? 1 : 0;
        }
        return hedgeCount;
    }
}
