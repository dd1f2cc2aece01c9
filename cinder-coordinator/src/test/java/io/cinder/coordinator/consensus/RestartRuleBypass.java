package io.cinder.coordinator.consensus;

import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.transport.Address;
import io.cinder.protocol.transport.TrafficClass;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/// Disables the restart rule from outside: peers appear to know no higher term or log position than the local disk.
final class RestartRuleBypass extends ForwardingRpc {
    RestartRuleBypass(Rpc delegate) {
        super(delegate);
    }

    @Override
    @SuppressWarnings("unchecked") // The replacement has the type of the response.
    public <R> CompletableFuture<R> call(
            Address destination, TrafficClass trafficClass, Request<R> request, Duration timeout) {
        return super.call(destination, trafficClass, request, timeout)
                .thenApply(response -> response instanceof MemberStatus status ? (R) hideHistory(status) : response);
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
