package io.cinder.coordinator.machine;

import com.google.common.collect.Lists;
import io.cinder.coordinator.consensus.ReplicatedLog;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.FeatureLevel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/// Packs concurrent commands into shared log entries, for one term as leader. Confined to the event loop.
///
/// An entry costs every member a sync and several messages, so their rate is limited. Below that rate, each command
/// gets its entry at once. Above it, an entry waits for its turn, unless no further push could join it.
public final class CommandBatcher {
    /// Enough to overlap one entry's fsync with the next ones' transfer, and few enough to batch under load.
    private static final int MAX_ENTRIES_IN_FLIGHT = 4;

    /// About 400 commits of 32 tablets, which take a few milliseconds to apply. A larger command gets its own entry.
    private static final int TARGET_ENTRY_BYTES = 128 << 10;

    /// Over 10 s of commands at the design rate; their callers would time out anyway.
    private static final int MAX_QUEUED_BYTES = 16 << 20;

    /// Limits a busy group to 200 entries a second, and delays a command by 2.5 ms on average.
    private static final long ENTRY_INTERVAL_NANOS = Duration.ofMillis(5).toNanos();

    /// Lets random arrivals at two thirds of that rate pass without a delay.
    private static final long MAX_BURST_NANOS = 10 * ENTRY_INTERVAL_NANOS;

    /// How long commands that [Command#mayWait] do so. At 67 pushes a second, 96% of them then share a commit's entry.
    private static final Duration MAX_BACKGROUND_DELAY = Duration.ofMillis(50);

    private record Submission(Command<?> command, byte[] encodedCommand, CompletableFuture<Object> response) {}

    private final Environment environment;
    private final ReplicatedLog log;
    private final CommandProcessor processor;
    private final IntSupplier runningPushCount;
    private final long startIndex;
    private final long leaderNonce;
    private final long startNanos;
    private final long startLogTimeMillis;
    private final Queue<Submission> queue = new ArrayDeque<>();

    /// The time by which the entries so far would have been appended at the limited rate.
    private long scheduleEndNanos;

    private long queuedBytes;
    private int inFlightEntryCount;
    private boolean hasUrgentCommand;
    private boolean hasTermEnded;
    private boolean flushQueued;
    private @Nullable Cancellable flushTimer;

    /// @param runningPushCount counts the pushes that started recently and have not committed, queued ones included
    public CommandBatcher(
            Environment environment, ReplicatedLog log, CommandProcessor processor, IntSupplier runningPushCount) {
        this.environment = environment;
        this.log = log;
        this.processor = processor;
        this.startIndex = processor.getStore().getLogIndex();
        this.leaderNonce = environment.random().nextLong(1, Long.MAX_VALUE);
        this.startNanos = environment.scheduler().getNanoTime();
        this.scheduleEndNanos = startNanos;
        this.runningPushCount = runningPushCount;
        this.startLogTimeMillis = processor.getStore().getLogTimeMillis();
    }

    /// Returns the current log time; see [EntryStamp].
    public long getLogTimeMillis() {
        return startLogTimeMillis
                + TimeUnit.NANOSECONDS.toMillis(environment.scheduler().getNanoTime() - startNanos);
    }

    /// Fails the commands that are not appended yet. If this member leads again, they would carry this term's stamps.
    public void endTerm() {
        hasTermEnded = true;
    }

    public boolean hasEnded() {
        return hasTermEnded;
    }

    /// Logs `command`, and returns its response once it is committed and applied.
    @SuppressWarnings("unchecked") // The handler of a Command<R> returns an R.
    public <R> CompletableFuture<R> submitCommand(Command<R> command) {
        if (queuedBytes > MAX_QUEUED_BYTES) {
            return CompletableFuture.failedFuture(new CinderException(
                    ErrorCode.OVERLOADED, "The coordinator's command queue is full: queuedBytes=" + queuedBytes));
        }
        var submission = new Submission(command, processor.encodeCommand(command), new CompletableFuture<>());
        queue.add(submission);
        if (!hasUrgentCommand && !command.mayWait()) {
            hasUrgentCommand = true;
            cancelFlushTimer();
        }
        queuedBytes += submission.encodedCommand().length;
        scheduleFlush();
        return (CompletableFuture<R>) submission.response();
    }

    private void scheduleFlush() {
        if (flushQueued || !canAppendEntry()) {
            return;
        }
        Duration delay = computeFlushDelay();
        if (!delay.isPositive()) {
            flushQueued = true;
            environment.scheduler().execute(this::flushQueue);
        } else if (flushTimer == null) {
            flushTimer = environment.scheduler().schedule(delay, this::flushQueue);
        }
    }

    private Duration computeFlushDelay() {
        if (!hasUrgentCommand) {
            return MAX_BACKGROUND_DELAY;
        }
        return queue.size() >= runningPushCount.getAsInt()
                ? Duration.ZERO
                : Duration.ofNanos(scheduleEndNanos
                        - MAX_BURST_NANOS
                        - environment.scheduler().getNanoTime());
    }

    private void cancelFlushTimer() {
        if (flushTimer != null) {
            flushTimer.cancel();
            flushTimer = null;
        }
    }

    private void flushQueue() {
        cancelFlushTimer();
        flushQueued = true;
        while (canAppendEntry()) {
            appendEntry(takeSubmissions());
        }
        hasUrgentCommand = !queue.isEmpty();
        flushQueued = false;
    }

    private boolean canAppendEntry() {
        return !queue.isEmpty() && inFlightEntryCount < MAX_ENTRIES_IN_FLIGHT;
    }

    private List<Submission> takeSubmissions() {
        var submissions = new ArrayList<Submission>();
        long entryBytes = 0;
        while (!queue.isEmpty()
                && entryBytes < TARGET_ENTRY_BYTES
                && (submissions.isEmpty() || !queue.element().command().startsEntry())) {
            submissions.add(queue.remove());
            entryBytes += submissions.getLast().encodedCommand().length;
        }
        queuedBytes -= entryBytes;
        return submissions;
    }

    private void appendEntry(List<Submission> submissions) {
        if (hasTermEnded) {
            var failure = new CinderException(
                    ErrorCode.NOT_LEADER, "The coordinator's term ended before the command was logged");
            submissions.forEach(submission -> submission.response().completeExceptionally(failure));
            return;
        }
        StateStore store = processor.getStore();
        RandomGenerator random = environment.random();
        var batch = new CommandBatch(
                submissions.stream()
                        .mapToInt(submission -> submission.command().getMinFeatureLevel())
                        .reduce(store.getFeatureLevel(), Math::max),
                store.findClusterIdentity().isPresent() ? null : new UUID(random.nextLong(), random.nextLong()),
                environment.wallClock().millis(),
                getLogTimeMillis(),
                submissions.stream().map(Submission::encodedCommand).toList(),
                startIndex,
                store.getFeatureLevel() >= FeatureLevel.LEVEL_2 ? leaderNonce : CommandBatch.NO_NONCE);
        long nowNanos = environment.scheduler().getNanoTime();
        scheduleEndNanos =
                nowNanos + Math.clamp(scheduleEndNanos - nowNanos, 0, MAX_BURST_NANOS) + ENTRY_INTERVAL_NANOS;
        inFlightEntryCount++;
        Futures.addCallback(
                log.appendEntry(processor.prepareOwnEntry(batch, Lists.transform(submissions, Submission::command))),
                environment.scheduler(),
                result -> {
                    onEntryFinished();
                    completeSubmissions(submissions, (CommandProcessor.EntryResult) result);
                },
                failure -> {
                    onEntryFinished();
                    submissions.forEach(submission -> submission.response().completeExceptionally(failure));
                });
    }

    private void onEntryFinished() {
        inFlightEntryCount--;
        scheduleFlush();
    }

    private static void completeSubmissions(List<Submission> submissions, CommandProcessor.EntryResult result) {
        for (int index = 0; index < submissions.size(); index++) {
            CompletableFuture<Object> future = submissions.get(index).response();
            switch (result.outcomes().get(index)) {
                case CommandOutcome.Applied(Object response) -> future.complete(response);
                case CommandOutcome.Refused(ErrorCode code, String message) ->
                    future.completeExceptionally(new CinderException(code, message));
            }
        }
    }
}
