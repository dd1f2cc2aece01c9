package io.cinder.bench.history;

import io.cinder.bench.history.HistoryEvent.Answer;
import io.cinder.bench.history.HistoryEvent.FailedRead;
import io.cinder.bench.history.HistoryEvent.Fault;
import io.cinder.bench.history.HistoryEvent.LabelRead;
import io.cinder.bench.history.HistoryEvent.PartitionRead;
import io.cinder.bench.history.HistoryEvent.Read;
import io.cinder.bench.history.HistoryEvent.Stall;
import io.cinder.bench.history.HistoryEvent.Write;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/// Checks a history against each [Promise].
///
/// Batches are only ever added, and each has its own ID, so no search over orders is needed: each batch is checked
/// separately, and the snapshot numbers show that all reads agree on one order.
public final class HistoryChecker {
    private final List<HistoryEvent> events;
    private final Findings findings = new Findings();
    private final CorrectionModel corrections = new CorrectionModel(findings);
    private final KeyHistory keys = new KeyHistory(findings);
    private final ReceiptHistory receipts = new ReceiptHistory(findings);
    private final NavigableMap<Long, BatchHistory> batches = new TreeMap<>();

    private HistoryChecker(List<HistoryEvent> events) {
        this.events = events;
    }

    public static Findings checkHistory(List<HistoryEvent> events) {
        var checker = new HistoryChecker(events);
        events.forEach(checker::collectEvent);
        events.forEach(checker::checkEvent);
        checker.batches.values().forEach(BatchHistory::checkSingleCommit);
        checker.checkCompletion();
        return checker.findings;
    }

    private void collectEvent(HistoryEvent event) {
        switch (event) {
            case Write write -> getBatch(write.batchId()).addWrite(write);
            case Read read ->
                read.batches().forEach((batchId, digest) -> getBatch(batchId).addObservation(read, digest));
            case LabelRead read
            when read.showsCommit() -> getBatch(read.batchId()).addEvidence(read);
            case HistoryEvent.KeyWrite write -> keys.addWrite(write);
            case HistoryEvent.KeyRevert revert -> keys.addRevert(revert);
            case HistoryEvent.ReceiptWrite write -> receipts.addWrite(write);
            case LabelRead _,
                    HistoryEvent.ReceiptRead _,
                    HistoryEvent.KeyRead _,
                    PartitionRead _,
                    HistoryEvent.CorrectionStep _,
                    HistoryEvent.CorrectedRead _,
                    HistoryEvent.CatalogRead _,
                    FailedRead _,
                    Fault _,
                    Stall _ -> {}
        }
    }

    private void checkEvent(HistoryEvent event) {
        switch (event) {
            case Write write -> getBatch(write.batchId()).checkAnswer(write);
            case Read read -> batches.tailMap(read.minBatchId()).values().forEach(batch -> batch.checkRead(read));
            case LabelRead read -> getBatch(read.batchId()).checkLabelRead(read);
            case PartitionRead read ->
                findings.recordCheck(Promise.OFFSETS, read.showsPrefixAtStoredOffset(), read::toString);
            case HistoryEvent.CorrectionStep step -> corrections.applyStep(step);
            case HistoryEvent.CorrectedRead read -> corrections.checkRead(read);
            case HistoryEvent.CatalogRead read ->
                findings.recordCheck(Promise.CORRECTED, read.ids().equals(read.expectedIds()), read::toString);
            case Fault fault when fault.progressExpected() -> checkProgress(fault);
            case Stall stall -> findings.recordCheck(Promise.NO_STALL, false, stall::description);
            case HistoryEvent.KeyRead read -> keys.checkRead(read);
            case HistoryEvent.ReceiptRead read -> receipts.checkRead(read);
            case Fault _,
                    FailedRead _,
                    HistoryEvent.ReceiptWrite _,
                    HistoryEvent.KeyWrite _,
                    HistoryEvent.KeyRevert _ -> {}
        }
    }

    private void checkProgress(Fault fault) {
        List<HistoryEvent> during = events.stream()
                .filter(event -> fault.interval().contains(event.interval()))
                .toList();
        boolean committed =
                during.stream().anyMatch(event -> event instanceof Write write && write.answer() == Answer.COMMITTED);
        findings.recordCheck(Promise.NO_STALL, committed, () -> "No load committed during " + fault);
        findings.recordCheck(
                Promise.NO_STALL,
                during.stream().anyMatch(Read.class::isInstance),
                () -> "No query was answered during " + fault);
    }

    /// A history without loads or without final reads would pass all other checks.
    private void checkCompletion() {
        boolean complete = events.stream()
                .anyMatch(event -> event instanceof Read read
                        && read.afterRecovery()
                        && !read.batches().isEmpty());
        findings.recordCheck(Promise.NO_STALL, complete, () -> "No read after recovery returned a batch");
    }

    private BatchHistory getBatch(long batchId) {
        return batches.computeIfAbsent(batchId, _ -> new BatchHistory(batchId, findings));
    }
}
