package io.cinder.coordinator.machine;

import io.cinder.coordinator.consensus.ReplicatedLog;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.rpc.Empty;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/// Answers the probes of clients that search for the leader. Confined to the event loop.
///
/// A follower holds each probe before it refuses it, so clients learn of its election at once, without probing often.
public final class ProbeService {
    /// Two of a client's probe intervals, so that one of its probes is always waiting.
    private static final Duration MAX_WAIT = Duration.ofMillis(200);

    private final Scheduler scheduler;
    private final Queue<CompletableFuture<Void>> waiters = new ArrayDeque<>();
    private boolean leader;

    public ProbeService(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public CompletableFuture<Empty> answerProbe(ReplicatedLog log) {
        return waitForLeadership().thenCompose(_ -> log.confirmLeadership()).thenApply(_ -> Empty.INSTANCE);
    }

    public void onLeadershipChange(boolean isLeader) {
        leader = isLeader;
        List.copyOf(waiters).forEach(waiter -> waiter.complete(null));
    }

    /// Completes when this member leads, or after `MAX_WAIT`.
    private CompletableFuture<Void> waitForLeadership() {
        if (leader) {
            return CompletableFuture.allOf();
        }
        var waiter = new CompletableFuture<Void>();
        waiters.add(waiter);
        scheduler.schedule(MAX_WAIT, () -> waiters.remove().complete(null));
        return waiter;
    }
}
