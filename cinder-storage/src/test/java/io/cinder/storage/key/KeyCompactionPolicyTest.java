package io.cinder.storage.key;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.TransactionId;
import io.cinder.storage.compaction.CompactionConfig;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.key.SegmentHandle.KeyRowset;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.segment.VersionSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/// Runs the policy on a model of one tablet, whose changes replace uniformly chosen keys.
class KeyCompactionPolicyTest {
    private static final int ROW_BYTES = 30;
    private static final int LOAD_ROW_COUNT = 10_000;
    private static final long KEY_COUNT = 40_000_000;

    /// The default of a node with a heap of 2 GiB or more.
    private static final CompactionConfig CONFIG = new CompactionConfig(
            64, 20, 150, Duration.ofSeconds(2), 256 << 10, 8 << 20, 256, 128, 1 << 30, 1 << 28, Duration.ZERO);

    private final KeyCompactionPolicy policy = new KeyCompactionPolicy(CONFIG);
    private final List<ModelRowset> rowsets = new ArrayList<>();

    private static final class ModelRowset {
        final long rowCount;
        final long historyRowCount;
        final Rowset rowset;
        double liveRowCount;

        ModelRowset(double liveRowCount, long historyRowCount, boolean isLoad) {
            this.liveRowCount = liveRowCount;
            this.historyRowCount = historyRowCount;
            rowCount = (long) Math.ceil(liveRowCount);
            rowset = new Rowset(
                    VersionSet.of(1),
                    isLoad ? new TransactionId(1) : null,
                    List.of(new StoredSegment(null, 0, (rowCount + historyRowCount) * ROW_BYTES)));
        }

        RowsetSummary summarize() {
            return new RowsetSummary(
                    new KeyRowset(rowset, List.of()),
                    1,
                    rowCount * ROW_BYTES,
                    rowCount,
                    rowCount - (long) liveRowCount,
                    0,
                    Long.MAX_VALUE,
                    /* isIncomplete= */ false,
                    /* liveBytes= */ 0);
        }
    }

    /// These are about eight hours at 20,000 changes a second, and no history expires.
    @Test
    void boundsDeadRowsRowsetsAndRewrites() {
        rowsets.add(new ModelRowset(KEY_COUNT / 2.0, 0, /* isLoad= */ false));
        rowsets.add(new ModelRowset(KEY_COUNT / 2.0, 0, /* isLoad= */ false));
        int loadCount = 60_000;
        long writtenRowCount = 0;
        int maxRowsetCount = 0;
        for (int load = 0; load < loadCount; load++) {
            rowsets.forEach(rowset -> rowset.liveRowCount *= 1 - (double) LOAD_ROW_COUNT / KEY_COUNT);
            rowsets.add(new ModelRowset(LOAD_ROW_COUNT, 0, /* isLoad= */ true));
            writtenRowCount += runDueMerges();
            assertThat(rowsets.stream().mapToLong(rowset -> rowset.rowCount).sum())
                    .isLessThan((long) (1.2 * KEY_COUNT));
            maxRowsetCount = Math.max(maxRowsetCount, rowsets.size());
        }
        assertThat(maxRowsetCount).isLessThan(64);
        assertThat(rowsets).allMatch(model -> model.rowset.getSizeBytes() <= CONFIG.maxMergeBytes());
        assertThat((double) writtenRowCount / loadCount / LOAD_ROW_COUNT).isLessThan(10);
    }

    private long runDueMerges() {
        long writtenRowCount = 0;
        while (true) {
            List<RowsetSummary> summaries =
                    rowsets.stream().map(ModelRowset::summarize).toList();
            List<RowsetSummary> inputs = policy.selectInputs(new KeyCompactionPolicy.Situation(
                    summaries,
                    _ -> true,
                    /* isIdle= */ false,
                    /* isUrgent= */ false,
                    Long.MAX_VALUE,
                    /* startVersion= */ 0));
            if (inputs.isEmpty()) {
                return writtenRowCount;
            }
            int start = summaries.indexOf(inputs.getFirst());
            List<ModelRowset> merged = rowsets.subList(start, start + inputs.size());
            double liveRowCount =
                    merged.stream().mapToDouble(rowset -> rowset.liveRowCount).sum();
            long rowCount = merged.stream().mapToLong(rowset -> rowset.rowCount).sum();
            long historyRowCount =
                    merged.stream().mapToLong(rowset -> rowset.historyRowCount).sum();
            merged.clear();
            rowsets.add(
                    start,
                    new ModelRowset(
                            liveRowCount,
                            historyRowCount + rowCount - (long) Math.ceil(liveRowCount),
                            /* isLoad= */ false));
            writtenRowCount += rowCount;
        }
    }
}
