package io.cinder.coordinator.node;

import io.cinder.coordinator.consensus.ReplicatedLog;
import io.cinder.core.codec.TypeId;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.coordinator.ProbeLeader;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.transport.Address;
import io.cinder.protocol.transport.TrafficClass;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Passes on the requests of nodes that reach this coordinator but not the leader. Confined to the event loop.
public final class LeaderRelay {
    /// Above the longest delay after which a client sends its request again.
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    /// Probes that arrive within this time share one request, so that all nodes cost a slow leader 20 a second.
    private static final Duration PROBE_DELAY = Duration.ofMillis(50);

    /// Tells the leader which member the node does reach.
    @TypeId(102)
    public record RelayedHeartbeat(Address relay, Heartbeat heartbeat) implements Request<Heartbeat.Response> {}

    private final Scheduler scheduler;
    private final Rpc rpc;
    private final ReplicatedLog log;
    private @Nullable CompletableFuture<?> unsentProbe;

    public LeaderRelay(Scheduler scheduler, Rpc rpc, ReplicatedLog log) {
        this.scheduler = scheduler;
        this.rpc = rpc;
        this.log = log;
    }

    public CompletableFuture<?> relayRequest(Request<?> request) {
        return switch (request) {
            case ProbeLeader probe -> shareProbe(probe);
            case Heartbeat heartbeat -> callLeader(new RelayedHeartbeat(rpc.getLocalAddress(), heartbeat));
            default -> callLeader(request);
        };
    }

    private CompletableFuture<?> shareProbe(ProbeLeader probe) {
        if (unsentProbe == null) {
            unsentProbe = Futures.completeAfter(scheduler, PROBE_DELAY).thenCompose(_ -> {
                unsentProbe = null;
                return callLeader(probe);
            });
        }
        return unsentProbe;
    }

    /// Uses Raft's connection, which is the only one that must work for the leader to keep its role.
    private <R> CompletableFuture<R> callLeader(Request<R> request) {
        return log.findLeaderAddress()
                .map(leader -> rpc.call(leader, TrafficClass.CONSENSUS, request, TIMEOUT))
                .orElseGet(() -> CompletableFuture.failedFuture(new CinderException(
                        ErrorCode.NOT_LEADER,
                        "The coordinator at address=%s knows no leader".formatted(rpc.getLocalAddress()))));
    }
}
