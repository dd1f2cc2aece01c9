package io.cinder.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.bench.history.HistoryEvent.CorrectionStep.Action;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CorrectionModelTest {
    private static final Interval INTERVAL = new Interval(0, 0);
    private static final Digest ALL_ROWS = new Digest(16, 0xFFFF);
    private static final Digest WITHOUT_FIRST_ROW = new Digest(15, 0xFFFE);

    private final Findings findings = new Findings();
    private final CorrectionModel model = new CorrectionModel(findings);

    @Test
    void acceptsOnlyTheRowsOfEachSnapshot() {
        applyStep(Action.LOAD, 1);
        applyStep(Action.DELETE, 1);
        applyStep(Action.LOAD, 2);
        assertThat(isAccepted(10, false, Map.of(1L, WITHOUT_FIRST_ROW, 2L, ALL_ROWS)))
                .isTrue();
        assertThat(isAccepted(10, false, Map.of(1L, ALL_ROWS, 2L, ALL_ROWS))).isFalse();
        assertThat(isAccepted(10, false, Map.of(1L, WITHOUT_FIRST_ROW, 2L, WITHOUT_FIRST_ROW)))
                .isFalse();

        applyStep(Action.REVERT, 1);
        assertThat(isAccepted(11, false, Map.of(1L, WITHOUT_FIRST_ROW, 2L, ALL_ROWS)))
                .isFalse();
        assertThat(isAccepted(10, true, Map.of(1L, WITHOUT_FIRST_ROW, 2L, ALL_ROWS)))
                .isTrue();
        assertThat(isAccepted(10, true, Map.of(2L, ALL_ROWS))).isFalse();
    }

    @Test
    void acceptsOnlyTheRowsOfTheBackupAfterRestore() {
        applyStep(Action.LOAD, 1);
        applyStep(Action.BACKUP, 0);
        applyStep(Action.DELETE, 1);
        applyStep(Action.RESTORE, 0);

        assertThat(isAccepted(10, false, Map.of(1L, ALL_ROWS))).isTrue();
        assertThat(isAccepted(10, false, Map.of(1L, WITHOUT_FIRST_ROW))).isFalse();
    }

    private void applyStep(Action action, long operand) {
        model.applyStep(new HistoryEvent.CorrectionStep(INTERVAL, action, operand));
    }

    private boolean isAccepted(long snapshot, boolean isEarlier, Map<Long, Digest> batches) {
        int violationCount = findings.getViolationCount(Promise.CORRECTED);
        model.checkRead(new HistoryEvent.CorrectedRead(INTERVAL, snapshot, isEarlier, batches));
        return findings.getViolationCount(Promise.CORRECTED) == violationCount;
    }
}
