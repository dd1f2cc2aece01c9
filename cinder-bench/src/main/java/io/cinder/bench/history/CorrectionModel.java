package io.cinder.bench.history;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/// Replays the steps of the client that removes rows, and compares each of its reads with the result.
final class CorrectionModel {
    private final Findings findings;
    private final Map<Long, Map<Long, Digest>> batchesBySnapshot = new HashMap<>();

    /// One bit for each remaining row.
    private final Map<Long, Long> rowBitsByBatchId = new TreeMap<>();
    private Map<Long, Long> backedUpRowBits = Map.of();

    CorrectionModel(Findings findings) {
        this.findings = findings;
    }

    void applyStep(HistoryEvent.CorrectionStep step) {
        switch (step.action()) {
            case CREATE -> rowBitsByBatchId.clear();
            case LOAD -> rowBitsByBatchId.put(step.operand(), (1L << HistoryEvent.CorrectionStep.BATCH_ROW_COUNT) - 1);
            case REVERT -> rowBitsByBatchId.remove(step.operand());
            case DELETE -> rowBitsByBatchId.replaceAll((_, bits) -> bits & ~step.operand());
            case BACKUP -> backedUpRowBits = Map.copyOf(rowBitsByBatchId);
            case RESTORE -> {
                rowBitsByBatchId.clear();
                rowBitsByBatchId.putAll(backedUpRowBits);
            }
            case PURGE, REPEAT -> {}
        }
        rowBitsByBatchId.values().removeIf(bits -> bits == 0);
    }

    void checkRead(HistoryEvent.CorrectedRead read) {
        if (!read.isEarlier()) {
            batchesBySnapshot.put(
                    read.snapshot(),
                    new TreeMap<>(
                            Maps.transformValues(rowBitsByBatchId, bits -> new Digest(Long.bitCount(bits), bits))));
        }
        Map<Long, Digest> expected = batchesBySnapshot.get(read.snapshot());
        findings.recordCheck(
                Promise.CORRECTED,
                read.batches().equals(expected),
                () -> "%s differs from expectedBatches=%s".formatted(read, expected));
    }
}
