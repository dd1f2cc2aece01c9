package io.cinder.coordinator.transaction;

import com.google.common.collect.Lists;
import io.cinder.coordinator.label.LabelTable;
import io.cinder.coordinator.machine.CommandBatcher;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.coordinator.RetryingCoordinatorClient;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.transaction.PushBatch;
import io.cinder.protocol.transaction.ReserveTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Answers the requests of pushes, singly and in batches, for one term as leader. Confined to the event loop.
public final class PushRequestService {
    /// Lets other threads read the labels of reservations that no commit delays.
    private static final Duration PREFETCH_TIME = Duration.ofMillis(2);

    private final Scheduler scheduler;
    private final StateStore store;
    private final CommandBatcher batcher;
    private final ReservationService reservations;
    private final LabelTable labels;
    private final Runnable termCheck;
    private final PushPacer pacer;
    private @Nullable CompletableFuture<Void> nextPrefetchEnd;

    /// @param termCheck throws `NOT_LEADER` once the term has ended
    public PushRequestService(
            Scheduler scheduler,
            StateStore store,
            CommandBatcher batcher,
            ReservationService reservations,
            LabelTable labels,
            Runnable termCheck,
            int maxMessagesPerSecond) {
        this.scheduler = scheduler;
        this.store = store;
        this.batcher = batcher;
        this.reservations = reservations;
        this.labels = labels;
        this.termCheck = termCheck;
        this.pacer = new PushPacer(maxMessagesPerSecond, batcher.getLogTimeMillis());
    }

    public static void registerServices(
            HandlerRegistry handlers,
            StateStore store,
            LabelTable labels,
            OpenTransactions transactions,
            TransactionCommands commands) {
        handlers.addLeaderService(
                ReservationService.class,
                term -> new ReservationService(term.environment().scheduler(), term.batcher(), commands, transactions));
        handlers.addLeaderService(
                PushRequestService.class,
                term -> new PushRequestService(
                        term.environment().scheduler(),
                        store,
                        term.batcher(),
                        term.getService(ReservationService.class),
                        labels,
                        term::checkRunning,
                        term.config().maxPushMessagesPerSecond()));
        handlers.addLeaderRequest(
                ReserveTransaction.class,
                (term, request) -> term.getService(PushRequestService.class).answerReservation(request));
        handlers.addLeaderRequest(
                PushBatch.class,
                (term, batch) -> term.getService(PushRequestService.class).answerBatch(batch));
    }

    /// Returns whether the nodes have so many pushes that they must batch their requests.
    public boolean isBusy() {
        return getBatchInterval().isPositive();
    }

    public CompletableFuture<ReserveTransaction.Response> answerReservation(ReserveTransaction request) {
        if (!isBusy()) {
            return reserveTransaction(request);
        }
        prefetchLabel(request);
        return waitForPrefetches().thenCompose(_ -> reserveTransaction(request));
    }

    private CompletableFuture<ReserveTransaction.Response> reserveTransaction(ReserveTransaction request) {
        pacer.recordPush(request.begin().loader().nodeId());
        return reservations.reserveTransaction(request, getBatchInterval());
    }

    /// Answers the reservations last, so that other threads read their labels while the commands commit.
    public CompletableFuture<PushBatch.Response> answerBatch(PushBatch batch) {
        batch.reservations().forEach(this::prefetchLabel);
        CompletableFuture<List<PushBatch.Outcome>> commands = batch.commands().isEmpty()
                ? waitForPrefetches().thenApply(_ -> List.of())
                : collectOutcomes(batch.commands(), batcher::submitCommand);
        return commands.thenCompose(commandOutcomes -> collectOutcomes(batch.reservations(), this::reserveTransaction)
                .thenApply(outcomes -> new PushBatch.Response(outcomes, commandOutcomes)));
    }

    private void prefetchLabel(ReserveTransaction request) {
        labels.prefetchLabel(request.begin().tableId(), request.begin().label());
    }

    /// The reservations of one period share a timer, and their lookups share a task.
    private CompletableFuture<Void> waitForPrefetches() {
        if (nextPrefetchEnd == null) {
            nextPrefetchEnd = Futures.completeAfter(scheduler, PREFETCH_TIME)
                    .thenCompose(_ -> {
                        nextPrefetchEnd = null;
                        store.startPrefetches();
                        return Futures.completeAfter(scheduler, PREFETCH_TIME);
                    })
                    .thenRun(termCheck);
        }
        return nextPrefetchEnd;
    }

    private Duration getBatchInterval() {
        return Feature.PUSH_BATCHES.isEnabled(store.getFeatureLevel())
                ? pacer.getInterval(batcher.getLogTimeMillis())
                : Duration.ZERO;
    }

    private static <Q> CompletableFuture<List<PushBatch.Outcome>> collectOutcomes(
            List<Q> requests, Function<Q, CompletableFuture<?>> handler) {
        List<CompletableFuture<PushBatch.Outcome>> outcomes = new ArrayList<>(requests.size());
        for (Q request : requests) {
            CompletableFuture<?> response;
            try {
                response = handler.apply(request);
            } catch (CinderException failure) {
                response = CompletableFuture.failedFuture(failure);
            }
            outcomes.add(response.handle(
                    (value, failure) -> failure == null ? PushBatch.Outcome.of(value) : describeFailure(failure)));
        }
        return Futures.allOf(outcomes).thenApply(_ -> List.copyOf(Lists.transform(outcomes, CompletableFuture::join)));
    }

    private static PushBatch.Outcome describeFailure(Throwable thrown) {
        CinderException failure = CinderException.from(thrown);
        if (RetryingCoordinatorClient.isRetried(failure.getCode()) || failure.getCode() == ErrorCode.INTERNAL_ERROR) {
            throw failure;
        }
        return new PushBatch.Failed(failure.getCode(), failure.getMessage());
    }
}
