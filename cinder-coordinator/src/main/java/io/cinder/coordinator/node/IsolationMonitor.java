package io.cinder.coordinator.node;

import io.cinder.coordinator.consensus.ReplicatedLog;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.transport.Address;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Transfers the leadership when the heartbeats of all nodes stop. Confined to the event loop.
///
/// Raft replaces only a leader that its peers cannot reach; one that only the nodes cannot reach would stall file
/// loads. The monitor outlives a term, because that coordinator can win the next election too.
public final class IsolationMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(IsolationMonitor.class);
    /// Four heartbeats of every node. A needless transfer costs about 100 ms.
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(2);
    /// Allows for several failed transfers, and stops the leadership from moving forever if all nodes are down.
    private static final Duration MAX_HEARTBEAT_AGE = Duration.ofSeconds(20);

    private final Scheduler scheduler;
    /// Silence is counted in passes, so that a pause of this process does not count.
    private final long maxSilentPassCount;

    private long transferDeadlineNanos;
    private long silentPassCount;
    private @Nullable Address lastRelay;

    public IsolationMonitor(Scheduler scheduler, Duration taskInterval) {
        this.scheduler = scheduler;
        this.maxSilentPassCount = Math.ceilDiv(SILENCE_TIMEOUT.toNanos(), taskInterval.toNanos());
        this.transferDeadlineNanos = scheduler.getNanoTime();
    }

    /// @param relay null if the heartbeat came directly from its node
    public void recordHeartbeat(@Nullable Address relay) {
        transferDeadlineNanos = scheduler.getNanoTime() + MAX_HEARTBEAT_AGE.toNanos();
        lastRelay = relay;
        if (relay == null) {
            silentPassCount = 0;
        }
    }

    /// Returns the task of a term that starts now.
    public LeaderTask startTerm(ReplicatedLog log) {
        silentPassCount = 0;
        return _ -> {
            if (++silentPassCount >= maxSilentPassCount && scheduler.getNanoTime() - transferDeadlineNanos < 0) {
                LOG.warn(
                        "Transferring the leadership: no heartbeat arrived directly for timeoutMillis={}",
                        SILENCE_TIMEOUT.toMillis());
                silentPassCount = 0;
                log.transferLeadership(lastRelay);
                lastRelay = null;
            }
            return List.of();
        };
    }
}
