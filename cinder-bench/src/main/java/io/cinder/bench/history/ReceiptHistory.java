package io.cinder.bench.history;

import com.google.common.collect.Maps;
import java.util.NavigableMap;
import java.util.TreeMap;

/// Checks the reads of the two tables of receipts against each other, and against the acknowledged loads.
final class ReceiptHistory {
    private final Findings findings;
    private final NavigableMap<Long, HistoryEvent.ReceiptWrite> writesByBatchId = new TreeMap<>();

    ReceiptHistory(Findings findings) {
        this.findings = findings;
    }

    void addWrite(HistoryEvent.ReceiptWrite write) {
        writesByBatchId.put(write.batchId(), write);
    }

    void checkRead(HistoryEvent.ReceiptRead read) {
        findings.recordCheck(
                Promise.ATOMIC,
                read.headers().equals(read.lines()),
                () -> "The headers and lines of receipts at snapshot=%d, %s differ: %s"
                        .formatted(read.snapshot(), read.interval(), Maps.difference(read.headers(), read.lines())));
        for (HistoryEvent.ReceiptWrite write :
                writesByBatchId.tailMap(read.minBatchId()).values()) {
            Digest headers = read.headers().get(write.batchId());
            if (headers != null) {
                findings.recordCheck(
                        Promise.ONCE,
                        headers.equals(write.digest()),
                        () -> "The receipts at snapshot=%d have %s for %s".formatted(read.snapshot(), headers, write));
            }
            if (write.interval().precedes(read.interval())) {
                findings.recordCheck(
                        Promise.VISIBLE,
                        headers != null,
                        () -> "The receipts at snapshot=%d, %s lack %s"
                                .formatted(read.snapshot(), read.interval(), write));
            }
        }
    }
}
