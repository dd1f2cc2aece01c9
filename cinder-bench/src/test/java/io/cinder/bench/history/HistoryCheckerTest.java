package io.cinder.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.bench.history.HistoryEvent.Answer;
import io.cinder.bench.history.HistoryEvent.Fault;
import io.cinder.bench.history.HistoryEvent.LabelRead;
import io.cinder.bench.history.HistoryEvent.Payload;
import io.cinder.bench.history.HistoryEvent.Read;
import io.cinder.bench.history.HistoryEvent.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/// Each case concerns batch 1. An event at time `t` runs from `t` to `t + 5`.
class HistoryCheckerTest {
    private static final Digest ROWS = new Digest(10, 1_000);
    private static final Digest OTHER_ROWS = new Digest(7, 777);
    private static final Write COMMIT = createWrite(10, ROWS, Answer.COMMITTED);
    private static final Write TIMED_OUT = createWrite(10, ROWS, Answer.UNKNOWN);
    private static final HistoryEvent RECEIPTS = new HistoryEvent.ReceiptWrite(createInterval(10), "push", 1, ROWS);

    @Test
    void acceptsCorrectHistoryAfterFileRoundTrip(@TempDir Path directory) throws IOException {
        List<HistoryEvent> events = completeHistory(
                createDefectiveWrite(Payload.INVALID, Answer.REJECTED),
                RECEIPTS,
                createReceiptRead(ROWS, ROWS),
                TIMED_OUT,
                createRead(20, 1, null),
                createRead(30, 2, ROWS),
                createRead(32, 1, null),
                createWrite(40, ROWS, Answer.DUPLICATE),
                createWrite(40, OTHER_ROWS, Answer.CONFLICT),
                new LabelRead(createInterval(50), "node-1", 1, "VISIBLE"),
                new Fault(new Interval(0, 60), "pause", true));
        try (var file = new HistoryFile(directory.resolve("history"))) {
            events.forEach(file::appendEvent);
        }
        assertThat(HistoryFile.readEvents(directory.resolve("history"))).isEqualTo(events);
        assertThat(HistoryChecker.checkHistory(events).getExamples()).isEmpty();
    }

    @Test
    void rejectsEmptyHistory() {
        assertThat(HistoryChecker.checkHistory(List.of()).getViolatedPromises()).containsExactly(Promise.NO_STALL);
    }

    @TestFactory
    List<DynamicTest> reportsExactlyTheViolatedPromise() {
        return List.of(
                expectViolation(
                        "header without lines", Promise.ATOMIC, COMMIT, RECEIPTS, createReceiptRead(ROWS, null)),
                expectViolation(
                        "header with other lines",
                        Promise.ATOMIC,
                        COMMIT,
                        RECEIPTS,
                        createReceiptRead(ROWS, OTHER_ROWS)),
                expectViolation(
                        "other receipts", Promise.ONCE, COMMIT, RECEIPTS, createReceiptRead(OTHER_ROWS, OTHER_ROWS)),
                expectViolation("missing receipts", Promise.VISIBLE, COMMIT, RECEIPTS, createReceiptRead(null, null)),
                expectViolation("partial batch", Promise.ATOMIC, COMMIT, createRead(20, 1, new Digest(4, 400))),
                expectViolation("doubled rows", Promise.ONCE, COMMIT, createRead(20, 1, new Digest(20, 2_000))),
                expectViolation("two successes", Promise.ONCE, COMMIT, COMMIT),
                expectViolation(
                        "success after visibility",
                        Promise.ONCE,
                        TIMED_OUT,
                        createRead(20, 1, ROWS),
                        createWrite(30, ROWS, Answer.COMMITTED)),
                expectViolation(
                        "two transactions",
                        Promise.ONCE,
                        COMMIT,
                        new Write(createInterval(20), "node-1", 1, ROWS, Payload.VALID, Answer.DUPLICATE, 8, "")),
                expectViolation(
                        "other payload dropped",
                        Promise.ONCE,
                        COMMIT,
                        createWrite(10, OTHER_ROWS, Answer.UNKNOWN),
                        createWrite(20, OTHER_ROWS, Answer.DUPLICATE)),
                expectViolation(
                        "duplicate without original", Promise.ONCE, createWrite(0, ROWS, Answer.DUPLICATE), TIMED_OUT),
                expectViolation(
                        "conflict with same payload",
                        Promise.ONCE,
                        COMMIT,
                        createWrite(10, OTHER_ROWS, Answer.UNKNOWN),
                        createWrite(20, ROWS, Answer.CONFLICT)),
                expectViolation(
                        "label held by invalid load",
                        Promise.ONCE,
                        createDefectiveWrite(Payload.INVALID, Answer.REJECTED),
                        createWrite(20, ROWS, Answer.CONFLICT)),
                expectViolation(
                        "lost batch",
                        Promise.DURABLE,
                        COMMIT,
                        new Read(createInterval(20), "node-1", 0, true, 0, 1, Map.of())),
                expectViolation("stale read", Promise.VISIBLE, COMMIT, createRead(20, 1, null)),
                expectViolation(
                        "read goes backwards",
                        Promise.VISIBLE,
                        TIMED_OUT,
                        createRead(20, 2, ROWS),
                        createRead(30, 1, null)),
                expectViolation(
                        "stale label state",
                        Promise.VISIBLE,
                        COMMIT,
                        new LabelRead(createInterval(20), "node-1", 1, "UNKNOWN")),
                expectViolation(
                        "visible label without write",
                        Promise.VISIBLE,
                        new LabelRead(createInterval(20), "node-1", 1, "VISIBLE")),
                expectViolation(
                        "replicas differ at one snapshot",
                        Promise.NO_GAP,
                        TIMED_OUT,
                        createRead(20, 1, ROWS),
                        createRead(20, 1, null)),
                expectViolation(
                        "no progress", Promise.NO_STALL, COMMIT, new Fault(new Interval(12, 50), "pause", true)),
                expectViolation(
                        "process exit",
                        Promise.NO_STALL,
                        new HistoryEvent.Stall(createInterval(0), "node-1 has exited")),
                expectViolation("changed value", Promise.EXACT, COMMIT, createRead(20, 1, new Digest(10, 999))),
                expectViolation("rows without write", Promise.EXACT, createRead(20, 1, ROWS)),
                expectViolation("valid rows rejected", Promise.EXACT, createWrite(10, ROWS, Answer.REJECTED)),
                expectViolation(
                        "truncated body acknowledged",
                        Promise.EXACT,
                        createDefectiveWrite(Payload.TRUNCATED, Answer.COMMITTED)),
                expectViolation(
                        "rejected load visible",
                        Promise.EXACT,
                        createDefectiveWrite(Payload.INVALID, Answer.REJECTED),
                        createRead(20, 1, ROWS)));
    }

    private static DynamicTest expectViolation(String name, Promise expected, HistoryEvent... events) {
        return DynamicTest.dynamicTest(
                name,
                () -> assertThat(HistoryChecker.checkHistory(completeHistory(events))
                                .getViolatedPromises())
                        .as(name)
                        .containsExactly(expected));
    }

    /// Adds a correct batch 2 and a final read of it.
    private static List<HistoryEvent> completeHistory(HistoryEvent... events) {
        List<HistoryEvent> history = new ArrayList<>(List.of(events));
        history.add(new Write(createInterval(0), "node-1", 2, ROWS, Payload.VALID, Answer.COMMITTED, 1, ""));
        history.replaceAll(event -> event instanceof Read read ? addSecondBatch(read) : event);
        history.add(new Read(createInterval(100), "node-1", 0, true, 2, 100, Map.of(2L, ROWS)));
        return history;
    }

    private static Read addSecondBatch(Read read) {
        Map<Long, Digest> batches = new HashMap<>(read.batches());
        batches.put(2L, ROWS);
        return new Read(
                read.interval(), read.node(), read.replicaNumber(), read.afterRecovery(), 0, read.snapshot(), batches);
    }

    private static Write createWrite(long time, Digest digest, Answer answer) {
        return new Write(createInterval(time), "node-1", 1, digest, Payload.VALID, answer, 7, "");
    }

    private static Write createDefectiveWrite(Payload payload, Answer answer) {
        return new Write(createInterval(0), "node-1", 1, ROWS, payload, answer, 6, "");
    }

    private static Read createRead(long time, long snapshot, Digest digest) {
        return new Read(
                createInterval(time),
                "node-1",
                null,
                false,
                0,
                snapshot,
                digest == null ? Map.of() : Map.of(1L, digest));
    }

    private static HistoryEvent createReceiptRead(@Nullable Digest headers, @Nullable Digest lines) {
        return new HistoryEvent.ReceiptRead(
                createInterval(20),
                1,
                0,
                headers == null ? Map.of() : Map.of(1L, headers),
                lines == null ? Map.of() : Map.of(1L, lines));
    }

    private static Interval createInterval(long time) {
        return new Interval(time, time + 5);
    }
}
