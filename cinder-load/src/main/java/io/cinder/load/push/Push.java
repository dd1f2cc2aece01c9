package io.cinder.load.push;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.load.Loader;
import io.cinder.load.pipeline.FingerprintHasher;
import io.cinder.load.pipeline.InputQueue;
import io.cinder.load.pipeline.LoadPipeline;
import io.cinder.load.pipeline.RowCounters;
import io.cinder.load.pipeline.RowPositions;
import io.cinder.load.pipeline.SegmentSink;
import io.cinder.load.transaction.LoadTransaction;
import io.cinder.load.transaction.TableSegments;
import io.cinder.load.transform.RowMapping;
import io.cinder.load.view.ViewAggregator;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.Overwrite;
import io.cinder.storage.segment.EncodedSegment;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// The lifecycle of one request with rows: it connects a pipeline to a transaction, and reports one outcome. A subclass
/// begins and ends the transaction. It belongs to the event loop.
abstract sealed class Push permits OnePhasePush, SessionPush, TwoPhasePush {
    /// A push takes these phases in order, except that each can be followed by `ENDED`.
    private enum Phase {
        /// It waits for admission, and then for its transaction.
        BEGIN,
        WRITE,
        /// The input is complete, and its segments are on a majority.
        COMMIT,
        /// The outcome is decided, and the results of earlier steps are ignored.
        ENDED
    }

    final Loader loader;
    final Scheduler scheduler;
    final PushRequest request;
    final LoadPipeline pipeline;
    private final InputQueue body;
    private final RowCounters counters;
    private final Map<Phase, Duration> phaseTimes = new EnumMap<>(Phase.class);
    private final CompletableFuture<PushReport> result = new CompletableFuture<>();
    private Phase phase = Phase.BEGIN;
    private long phaseStartNanos;
    private long readNanos;
    private Cancellable timeoutTimer = () -> {};
    private @Nullable LoadTransaction transaction;
    private long inputBytes;
    private OptionalLong lastWriteNanos = OptionalLong.empty();

    Push(Loader loader, PushRequest request, InputQueue body) {
        this.loader = loader;
        this.scheduler = loader.node().environment().scheduler();
        this.request = request;
        this.body = body;
        this.pipeline = loader.pipelines()
                .createPipeline(
                        request.toFlowKey(body.getDeclaredBytes()),
                        body,
                        request.options().input());
        this.counters = new RowCounters(request.options().maxFilterRatio());
    }

    /// Runs on admission. It leads to [#parseInput], [#hashInput] or an outcome.
    abstract void beginTransaction();

    /// Runs when the whole input is hashed and written. It leads to an outcome.
    abstract void finishTransaction(Fingerprint fingerprint);

    /// Aborts the adopted transaction of a push that has failed. The push answers when the result completes.
    abstract CompletableFuture<?> abortTransaction(LoadTransaction adopted, String reason);

    /// Returns the table of the push and then its child tables, with the schemas that their segments must have.
    List<TableDescriptor> listTables(LoadTransaction adopted) {
        return adopted.listTables();
    }

    /// The result never fails: an error is one of its outcomes.
    final CompletableFuture<PushReport> start() {
        phaseStartNanos = scheduler.getNanoTime();
        timeoutTimer = scheduler.schedule(
                request.options().timeout(), () -> failPush(request.options().createTimeoutError()));
        continueWith(pipeline.start(this::beginTransaction), input -> {
            enterPhase(Phase.COMMIT);
            inputBytes = input.sizeBytes();
            finishTransaction(body.findFingerprint().orElse(input.fingerprint()));
        });
        return result;
    }

    /// Makes the push responsible for `begun`. If the push has ended, it aborts that instead and returns false.
    final boolean adoptTransaction(LoadTransaction begun) {
        if (phase == Phase.ENDED) {
            begun.abort("The push ended before its transaction began");
            return false;
        }
        transaction = begun;
        return true;
    }

    /// The same rows have another effect in a statement that replaces other partitions, or none.
    final Fingerprint addOperation(Fingerprint payload) {
        if (request.source() != LoadSource.INSERT || body.findFingerprint().isPresent()) {
            return payload;
        }
        Overwrite overwrite = request.overwrite();
        return FingerprintHasher.combineWithOperation(
                payload,
                overwrite == null ? "append" : overwrite.scope().name() + new TreeSet<>(overwrite.partitionKeys()));
    }

    /// @param partIndex increases with each write of the transaction; see [RowPositions]
    final void parseInput(boolean updatesViews, long partIndex, SegmentSink sink) {
        enterPhase(Phase.WRITE);
        CinderException rowError = body.getRowError();
        if (rowError != null) {
            failPush(rowError);
            return;
        }
        try {
            List<TableDescriptor> tables = listTables(requireNonNull(transaction));
            RowMapping.checkColumnOrder(
                    request.options().input(), tables.getFirst().definition());
            pipeline.startParsing(
                    tables.stream().map(TableDescriptor::definition).toList(),
                    tables.stream()
                            .map(table ->
                                    updatesViews ? ViewAggregator.createAggregators(table) : List.<ViewAggregator>of())
                            .toList(),
                    loader.node().environment().wallClock().instant(),
                    RowPositions.getFirstPosition(partIndex),
                    counters,
                    sink);
        } catch (CinderException failure) {
            failPush(failure);
        }
    }

    /// Computes only the fingerprint of the rest of the input.
    final void hashInput() {
        enterPhase(Phase.WRITE);
        pipeline.skipParsing();
    }

    final CompletableFuture<?> writeSegments(List<EncodedSegment> segments, boolean isLast) {
        LoadTransaction adopted = requireNonNull(transaction);
        List<TableSegments> batches = TableSegments.groupByTable(listTables(adopted), segments);
        lastWriteNanos = OptionalLong.of(scheduler.getNanoTime());
        return isLast ? adopted.prepareTables(batches) : adopted.writeTables(batches);
    }

    /// Precedes a request after which only the coordinator can say that the load has failed.
    final void cancelTimeout() {
        timeoutTimer.cancel();
    }

    final OptionalLong getDeclaredBytes() {
        return body.getDeclaredBytes();
    }

    final LoadCounters getCounters() {
        return counters.getCounters(inputBytes);
    }

    /// Divides the time since the last byte of a push that has just loaded its rows.
    final void recordFinalSteps(PushMetrics metrics) {
        OptionalLong lastByteNanos = body.findLastByteNanos();
        if (lastByteNanos.isPresent() && lastWriteNanos.isPresent()) {
            Duration commitTime = getPhaseTime(Phase.COMMIT);
            metrics.recordFinalSteps(
                    Duration.ofNanos(lastWriteNanos.getAsLong() - lastByteNanos.getAsLong()),
                    Duration.ofNanos(phaseStartNanos - lastWriteNanos.getAsLong())
                            .minus(commitTime),
                    commitTime);
        }
    }

    final void addEndListener(Runnable listener) {
        Futures.addCallback(result, scheduler, _ -> listener.run(), _ -> listener.run());
    }

    /// Runs `nextStep` unless the push has ended. A failure of `step` fails the push.
    final <T> void continueWith(CompletableFuture<T> step, Consumer<T> nextStep) {
        Futures.addCallback(
                step,
                scheduler,
                value -> {
                    if (phase != Phase.ENDED) {
                        nextStep.accept(value);
                    }
                },
                this::failPush);
    }

    final void failPush(CinderException failure) {
        stopPush(new PushOutcome.Failed(failure), failure);
    }

    /// Ends the push early, unless it has ended.
    final void stopPush(PushOutcome outcome, CinderException cause) {
        if (phase == Phase.ENDED) {
            return;
        }
        enterPhase(Phase.ENDED);
        pipeline.cancel(cause);
        if (transaction == null) {
            completePush(outcome);
        } else {
            Futures.addCallback(
                    abortTransaction(transaction, cause.getMessage()),
                    scheduler,
                    _ -> completePush(outcome),
                    _ -> completePush(outcome));
        }
    }

    final void completePush(PushOutcome outcome) {
        enterPhase(Phase.ENDED);
        cancelTimeout();
        var timings = new PushReport.Timings(
                getPhaseTime(Phase.BEGIN),
                Duration.ofNanos(readNanos),
                getPhaseTime(Phase.WRITE),
                getPhaseTime(Phase.COMMIT));
        result.complete(new PushReport(
                outcome,
                transaction == null ? null : transaction.getId(),
                transaction == null
                        ? List.of()
                        : listTables(transaction).stream()
                                .map(TableDescriptor::id)
                                .toList(),
                getCounters(),
                counters.getRejectedRows(),
                timings));
    }

    private void enterPhase(Phase nextPhase) {
        if (nextPhase.compareTo(phase) > 0) {
            long nowNanos = scheduler.getNanoTime();
            long phaseReadNanos = Math.min(body.getWaitNanos() - readNanos, nowNanos - phaseStartNanos);
            readNanos += phaseReadNanos;
            phaseTimes.put(phase, Duration.ofNanos(nowNanos - phaseStartNanos - phaseReadNanos));
            phaseStartNanos = nowNanos;
            phase = nextPhase;
        }
    }

    private Duration getPhaseTime(Phase measuredPhase) {
        return phaseTimes.getOrDefault(measuredPhase, Duration.ZERO);
    }
}
