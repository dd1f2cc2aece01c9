package io.cinder.coordinator.consensus;

import io.cinder.protocol.rpc.Message;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.transport.Address;
import io.cinder.protocol.transport.TrafficClass;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;

/// Disables the restart rule from outside: peers appear to know no higher term or log position than the local disk.
record RestartRuleBypass(Rpc delegate) implements Rpc {
    @Override
    @SuppressWarnings("unchecked") // The replacement has the type of the response.
    public <R> CompletableFuture<R> call(
            Address destination, TrafficClass trafficClass, Request<R> request, Duration timeout) {
        return delegate.call(destination, trafficClass, request, timeout)
                .thenApply(response -> response instanceof MemberStatus status ? (R) hideHistory(status) : response);
    }

    @Override
    public <R> CompletableFuture<R> callRelay(Address relay, Request<R> request, Duration timeout) {
        return delegate.callRelay(relay, request, timeout);
    }

    @Override
    public void registerRelay(Function<Request<?>, CompletableFuture<?>> relay) {
        delegate.registerRelay(relay);
    }

    @Override
    public Address getLocalAddress() {
        return delegate.getLocalAddress();
    }

    @Override
    public void send(Address destination, Message message) {
        delegate.send(destination, message);
    }

    @Override
    public <R, Q extends Request<R>> void registerHandler(Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
        delegate.registerHandler(type, handler);
    }

    @Override
    public <M extends Message> void registerReceiver(Class<M> type, BiConsumer<Address, M> receiver) {
        delegate.registerReceiver(type, receiver);
    }

    private static MemberStatus hideHistory(MemberStatus status) {
        return new MemberStatus(
                status.name(),
                status.address(),
                status.cluster(),
                status.diskState(),
                status.incarnations(),
                0,
                LogPosition.ZERO,
                status.initialMembers(),
                status.memberLists());
    }
}
