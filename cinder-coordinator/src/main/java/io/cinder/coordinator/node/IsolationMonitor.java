package io.cinder.coordinator.node;

import io.cinder.coordinator.consensus.ReplicatedLog;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.protocol.coordinator.Command;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Transfers the leadership when the heartbeats of all nodes stop. Confined to the event loop.
///
/// Raft replaces only a leader that its peers cannot reach; one that only the nodes cannot reach would stall every load
/// and query. A term without any heartbeat does not transfer, so the leadership moves only once if all nodes are down.
public final class IsolationMonitor implements LeaderTask {
    private static final Logger LOG = LoggerFactory.getLogger(IsolationMonitor.class);
    /// Four heartbeats of every node. A needless transfer costs about 100 ms.
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(2);

    private final HeartbeatTracker heartbeats;
    private final ReplicatedLog log;
    /// Silence is counted in passes, so that a pause of this process does not count.
    private final long maxSilentPassCount;

    private long heartbeatCount;
    private long silentPassCount;

    public IsolationMonitor(HeartbeatTracker heartbeats, ReplicatedLog log, Duration taskInterval) {
        this.heartbeats = heartbeats;
        this.log = log;
        this.maxSilentPassCount = Math.ceilDiv(SILENCE_TIMEOUT.toNanos(), taskInterval.toNanos());
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        if (heartbeats.getHeartbeatCount() > heartbeatCount) {
            heartbeatCount = heartbeats.getHeartbeatCount();
            silentPassCount = 0;
        } else if (heartbeatCount > 0 && ++silentPassCount == maxSilentPassCount) {
            LOG.warn(
                    "Transferring the leadership: no node sent a heartbeat for timeoutMillis={}",
                    SILENCE_TIMEOUT.toMillis());
            var _ = log.transferLeadership();
        }
        return List.of();
    }
}
