package io.cinder.protocol.standby;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.coordinator.ProbeLeader;
import io.cinder.protocol.coordinator.RetryingCoordinatorClient;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.transport.Address;
import io.cinder.protocol.transport.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Calls the leader of a source cluster, whose log this process does not follow. It belongs to the event loop.
public final class SourceClient {
    /// Covers the first read of 700,000 tablets over a distant link.
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);

    /// A follower holds a probe for 200 ms.
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

    /// With the delay, spans an election, so that a long round survives one.
    private static final int MAX_ATTEMPT_COUNT = 4;

    private static final Duration RETRY_DELAY = Duration.ofMillis(700);

    private final Scheduler scheduler;
    private final Rpc rpc;
    private final List<Address> addresses;
    private @Nullable CompletableFuture<Address> leader;

    /// @param addresses of the source's coordinators
    public SourceClient(Scheduler scheduler, Rpc rpc, List<Address> addresses) {
        this.scheduler = scheduler;
        this.rpc = rpc;
        this.addresses = addresses;
    }

    /// Fails with `SOURCE_UNAVAILABLE` if no leader answers. The source may run `request` several times.
    public <R> CompletableFuture<R> callLeader(LeaderRequest<R> request) {
        return sendAttempt(request, 1);
    }

    private <R> CompletableFuture<R> sendAttempt(LeaderRequest<R> request, int attemptCount) {
        CompletableFuture<Address> current = leader == null ? findLeader() : leader;
        leader = current;
        return current.thenCompose(address -> rpc.call(address, TrafficClass.BULK, request, CALL_TIMEOUT))
                .exceptionallyCompose(thrown -> {
                    CinderException failure = CinderException.from(thrown);
                    if (!RetryingCoordinatorClient.isRetried(failure.getCode())) {
                        throw failure;
                    }
                    if (leader != null && leader.isDone()) {
                        leader = null;
                    }
                    if (attemptCount == MAX_ATTEMPT_COUNT) {
                        throw new CinderException(
                                ErrorCode.SOURCE_UNAVAILABLE, "The source failed: " + failure.getMessage(), failure);
                    }
                    return Futures.completeAfter(scheduler, RETRY_DELAY)
                            .thenCompose(_ -> sendAttempt(request, attemptCount + 1));
                });
    }

    private CompletableFuture<Address> findLeader() {
        var found = new CompletableFuture<Address>();
        List<CompletableFuture<Boolean>> probes = addresses.stream()
                .map(address ->
                        rpc.call(address, new ProbeLeader(null), PROBE_TIMEOUT).thenApply(_ -> found.complete(address)))
                .toList();
        var _ = Futures.allOf(probes)
                .whenComplete((_, _) -> found.completeExceptionally(new CinderException(
                        ErrorCode.UNREACHABLE,
                        "No coordinator leader answers at addresses=%s; the source must be running, and have the same cluster-secret and TLS authority"
                                .formatted(addresses))));
        return found;
    }
}
