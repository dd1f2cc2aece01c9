package io.cinder.protocol.transaction;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.coordinator.CoordinatorClient;
import io.cinder.protocol.rpc.Empty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Sends the requests of a node's pushes to the leader. Confined to the event loop.
///
/// Each request leaves at once, until a busy leader asks for an interval between messages. The requests of an
/// interval then share a [PushBatch], so the leader's sockets carry a bounded rate of packets at any rate of pushes.
public final class PushClient {
    /// Counts requests and their tablets, and keeps a batch near 100 KB unless one commit is larger.
    private static final int MAX_BATCH_WEIGHT = 500;

    private final Scheduler scheduler;
    private final CoordinatorClient coordinator;
    private final Duration timeout;
    private long intervalNanos;
    private long lastSendNanos;
    private @Nullable OpenBatch openBatch;

    private static final class OpenBatch {
        final List<ReserveTransaction> reservations = new ArrayList<>();
        final List<PushCommand<?>> commands = new ArrayList<>();
        final CompletableFuture<PushBatch.Response> response = new CompletableFuture<>();
        final Cancellable timer;
        int weight;

        OpenBatch(Cancellable timer) {
            this.timer = timer;
        }
    }

    public PushClient(Scheduler scheduler, CoordinatorClient coordinator, Duration timeout) {
        this.scheduler = scheduler;
        this.coordinator = coordinator;
        this.timeout = timeout;
        this.lastSendNanos = scheduler.getNanoTime();
    }

    /// Has the result of [CoordinatorClient#call].
    @SuppressWarnings("unchecked") // The outcome of a PushRequest<R> holds an R.
    public <R> CompletableFuture<R> callLeader(PushRequest<R> request) {
        long delayNanos = lastSendNanos + intervalNanos - scheduler.getNanoTime();
        CompletableFuture<R> response;
        if (openBatch == null && delayNanos <= 0) {
            lastSendNanos = scheduler.getNanoTime();
            response = coordinator.call(request, timeout);
        } else {
            response = (CompletableFuture<R>) addToBatch(request, delayNanos).thenApply(PushClient::getResponse);
        }
        return request instanceof ReserveTransaction ? response.thenApply(this::adoptInterval) : response;
    }

    private <R> R adoptInterval(R response) {
        intervalNanos = ((ReserveTransaction.Response) response).batchInterval().toNanos();
        return response;
    }

    private CompletableFuture<PushBatch.Outcome> addToBatch(PushRequest<?> request, long delayNanos) {
        if (openBatch == null) {
            openBatch = new OpenBatch(scheduler.schedule(Duration.ofNanos(delayNanos), this::sendBatch));
        }
        OpenBatch batch = openBatch;
        CompletableFuture<PushBatch.Outcome> outcome = switch (request) {
            case ReserveTransaction reservation -> {
                int index = batch.reservations.size();
                batch.reservations.add(reservation);
                yield batch.response.thenApply(
                        response -> response.reservations().isEmpty()
                                ? new PushBatch.Failed(
                                        ErrorCode.OVERLOADED, "The coordinators are at their highest rate of loads")
                                : response.reservations().get(index));
            }
            case PushCommand<?> command -> {
                int index = batch.commands.size();
                batch.commands.add(command);
                batch.weight += command.countTablets();
                yield batch.response.thenApply(response -> response.commands().get(index));
            }
        };
        if (++batch.weight >= MAX_BATCH_WEIGHT) {
            sendBatch();
        }
        return outcome;
    }

    private void sendBatch() {
        OpenBatch batch = Objects.requireNonNull(openBatch);
        openBatch = null;
        batch.timer.cancel();
        lastSendNanos = scheduler.getNanoTime();
        Futures.addCallback(
                coordinator.call(new PushBatch(batch.reservations, batch.commands), timeout),
                scheduler,
                batch.response::complete,
                batch.response::completeExceptionally);
    }

    private static Object getResponse(PushBatch.Outcome outcome) {
        return switch (outcome) {
            case PushBatch.Reserved reserved -> reserved.response();
            case PushBatch.Begun _ -> Empty.INSTANCE;
            case PushBatch.Decided decided -> decided.response();
            case PushBatch.Failed failed -> throw new CinderException(failed.code(), failed.message());
        };
    }
}
