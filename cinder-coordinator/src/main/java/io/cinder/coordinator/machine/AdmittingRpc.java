package io.cinder.coordinator.machine;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.rpc.Message;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.transaction.PushBatch;
import io.cinder.protocol.transaction.ReserveTransaction;
import io.cinder.protocol.transport.Address;
import io.cinder.protocol.transport.TrafficClass;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/// Bounds the requests that wait for a coordinator's event loop. It runs on the loop of the sockets, so a refusal
/// takes no time from commits, and it is confined to that loop.
///
/// An overloaded leader refuses only new pushes, before their nodes have spent anything on them. Those that have
/// started then still commit at the leader's highest rate.
public final class AdmittingRpc implements Rpc {
    /// The commands and reservations of 150 ms at 20,000 pushes a second, which outlasts a checkpoint.
    static final int MAX_PENDING_COMMAND_COUNT = 6_000;

    /// Reached only while the event loop hangs, so callers should find another leader.
    static final int MAX_PENDING_REQUEST_COUNT = 50_000;

    private final Rpc delegate;
    private int pendingCommandCount;
    private int pendingRequestCount;

    public AdmittingRpc(Rpc delegate) {
        this.delegate = delegate;
    }

    @Override
    public <R, Q extends Request<R>> void registerHandler(Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
        delegate.registerHandler(
                type, request -> admitRequest(request, admitted -> handler.apply(type.cast(admitted))));
    }

    @Override
    public void registerRelay(Function<Request<?>, CompletableFuture<?>> relay) {
        delegate.registerRelay(request ->
                admitRequest(request, admitted -> relay.apply(admitted).thenApply(Object.class::cast)));
    }

    @Override
    public Address getLocalAddress() {
        return delegate.getLocalAddress();
    }

    @Override
    public <R> CompletableFuture<R> call(
            Address destination, TrafficClass trafficClass, Request<R> request, Duration timeout) {
        return delegate.call(destination, trafficClass, request, timeout);
    }

    @Override
    public <R> CompletableFuture<R> callRelay(Address relay, Request<R> request, Duration timeout) {
        return delegate.callRelay(relay, request, timeout);
    }

    @Override
    public void send(Address destination, TrafficClass trafficClass, Message message) {
        delegate.send(destination, trafficClass, message);
    }

    @Override
    public <M extends Message> void registerReceiver(Class<M> type, BiConsumer<Address, M> receiver) {
        delegate.registerReceiver(type, receiver);
    }

    @Override
    public void addUnreachableListener(TrafficClass trafficClass, Consumer<Address> listener) {
        delegate.addUnreachableListener(trafficClass, listener);
    }

    private <R> CompletableFuture<R> admitRequest(
            Request<?> request, Function<Request<?>, CompletableFuture<R>> handler) {
        Request<?> admitted = pendingCommandCount < MAX_PENDING_COMMAND_COUNT ? request : refuseNewPushes(request);
        if (pendingRequestCount >= MAX_PENDING_REQUEST_COUNT) {
            throw new CinderException(
                    ErrorCode.UNREACHABLE,
                    "The coordinator does not answer: pendingRequestCount=" + pendingRequestCount);
        }
        int commandCount = switch (admitted) {
            case PushBatch batch ->
                batch.reservations().size() + batch.commands().size();
            case ReserveTransaction _, Command<?> _ -> 1;
            default -> 0;
        };
        CompletableFuture<R> response = handler.apply(admitted);
        pendingCommandCount += commandCount;
        pendingRequestCount++;
        return response.whenComplete((_, _) -> {
            pendingCommandCount -= commandCount;
            pendingRequestCount--;
        });
    }

    /// Returns the part of `request` that starts no push.
    private Request<?> refuseNewPushes(Request<?> request) {
        if (request instanceof ReserveTransaction
                || (request instanceof PushBatch batch && batch.commands().isEmpty())) {
            throw new CinderException(
                    ErrorCode.OVERLOADED,
                    "The coordinators are at their highest rate of loads: pendingCommandCount=" + pendingCommandCount);
        }
        return request instanceof PushBatch batch ? batch.withoutReservations() : request;
    }
}
