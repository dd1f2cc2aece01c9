package io.cinder.bench.history;

import io.cinder.bench.history.HistoryEvent.Answer;
import io.cinder.bench.history.HistoryEvent.LabelRead;
import io.cinder.bench.history.HistoryEvent.Payload;
import io.cinder.bench.history.HistoryEvent.Read;
import io.cinder.bench.history.HistoryEvent.Write;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Everything that a history shows about one label. It collects all events first, and then checks each against the
/// rest.
final class BatchHistory {
    private final long batchId;
    private final Findings findings;
    private final List<Write> writes = new ArrayList<>();

    /// The digests that were acknowledged or read.
    private final Set<Digest> committedDigests = new LinkedHashSet<>();

    /// The first event to end that showed the batch as committed.
    private @Nullable HistoryEvent firstEvidence;

    private long minVisibleSnapshot = Long.MAX_VALUE;

    BatchHistory(long batchId, Findings findings) {
        this.batchId = batchId;
        this.findings = findings;
    }

    void addWrite(Write write) {
        writes.add(write);
        if (write.wasAcknowledged()) {
            committedDigests.add(write.digest());
            addEvidence(write);
        }
    }

    void addObservation(Read read, Digest digest) {
        committedDigests.add(digest);
        minVisibleSnapshot = Math.min(minVisibleSnapshot, read.snapshot());
        addEvidence(read);
    }

    void addEvidence(HistoryEvent event) {
        if (firstEvidence == null
                || event.interval().endNanos() < firstEvidence.interval().endNanos()) {
            firstEvidence = event;
        }
    }

    void checkSingleCommit() {
        long successCount = writes.stream()
                .filter(write -> write.answer() == Answer.COMMITTED)
                .count();
        long transactionCount = writes.stream()
                .filter(Write::wasAcknowledged)
                .mapToLong(Write::transactionId)
                .filter(id -> id != 0)
                .distinct()
                .count();
        long payloadCount = committedDigests.stream()
                .filter(digest -> hasWrite(write -> write.digest().equals(digest)))
                .count();
        recordCheck(
                Promise.ONCE,
                successCount <= 1 && transactionCount <= 1 && payloadCount <= 1,
                () -> "has successCount=%d, transactionCount=%d and payloadCount=%d"
                        .formatted(successCount, transactionCount, payloadCount));
    }

    /// Checks that the answer to `write` was true.
    void checkAnswer(Write write) {
        boolean valid = write.payload() == Payload.VALID;
        Supplier<String> wrongAnswer = () -> "got an untrue answer: " + write;
        recordCheck(Promise.EXACT, valid ? write.answer() != Answer.REJECTED : !write.wasAcknowledged(), wrongAnswer);
        if (write.answer() == Answer.DUPLICATE) {
            recordCheck(Promise.ONCE, couldBeCommitted(write, write.digest()::equals), wrongAnswer);
        } else if (write.answer() == Answer.CONFLICT) {
            Predicate<Digest> isOtherPayload = digest -> !valid || !digest.equals(write.digest());
            recordCheck(
                    Promise.ONCE,
                    couldBeCommitted(write, isOtherPayload)
                            && committedDigests.stream().allMatch(isOtherPayload),
                    wrongAnswer);
        } else if (write.answer() == Answer.COMMITTED) {
            recordCheck(
                    Promise.ONCE,
                    !wasCommittedBefore(write),
                    () -> "was committed by %s after %s".formatted(write, firstEvidence));
        }
    }

    void checkLabelRead(LabelRead read) {
        recordCheck(
                Promise.VISIBLE,
                read.showsCommit() ? couldBeCommitted(read, _ -> true) : !wasCommittedBefore(read),
                () -> "has a wrong state in %s; firstEvidence=%s".formatted(read, firstEvidence));
    }

    /// Checks a read whose range includes this batch.
    void checkRead(Read read) {
        Digest actual = read.batches().get(batchId);
        if (actual != null) {
            checkRows(read, actual);
        }
        if (wasCommittedBefore(read)) {
            recordCheck(
                    read.afterRecovery() ? Promise.DURABLE : Promise.VISIBLE,
                    actual != null,
                    () -> "is missing from %s after %s".formatted(read, firstEvidence));
        }
        if (read.snapshot() >= minVisibleSnapshot) {
            recordCheck(
                    Promise.NO_GAP,
                    actual != null,
                    () -> "is missing from %s but was visible at snapshot=%d".formatted(read, minVisibleSnapshot));
        }
    }

    private void checkRows(Read read, Digest actual) {
        Supplier<String> wrongRows = () -> "has %s in %s; its writes are %s"
                .formatted(
                        actual,
                        read,
                        writes.stream()
                                .map(write -> List.of(write.digest(), write.payload(), write.answer()))
                                .toList());
        boolean complete = hasWrite(write -> write.digest().rowCount() == actual.rowCount());
        boolean doubled = !writes.isEmpty() && !hasWrite(write -> write.digest().rowCount() >= actual.rowCount());
        boolean partial = !writes.isEmpty() && !complete && !doubled;
        recordCheck(Promise.ONCE, !doubled, wrongRows);
        recordCheck(Promise.ATOMIC, !partial, wrongRows);
        if (!doubled && !partial) {
            recordCheck(Promise.EXACT, couldBeCommitted(read, actual::equals), wrongRows);
        }
    }

    /// Returns whether a write with a matching digest may have committed by the end of `event`.
    private boolean couldBeCommitted(HistoryEvent event, Predicate<Digest> matchesDigest) {
        return hasWrite(write -> write.mayHaveCommitted()
                && matchesDigest.test(write.digest())
                && !event.interval().precedes(write.interval()));
    }

    private boolean wasCommittedBefore(HistoryEvent event) {
        return firstEvidence != null && firstEvidence.interval().precedes(event.interval());
    }

    private boolean hasWrite(Predicate<Write> condition) {
        return writes.stream().anyMatch(condition);
    }

    private void recordCheck(Promise promise, boolean holds, Supplier<String> describeViolation) {
        findings.recordCheck(promise, holds, () -> "batchId=" + batchId + " " + describeViolation.get());
    }
}
