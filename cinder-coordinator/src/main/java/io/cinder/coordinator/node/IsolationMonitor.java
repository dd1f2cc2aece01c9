package io.cinder.coordinator.node;

import io.cinder.coordinator.consensus.ReplicatedLog;
import io.cinder.protocol.transport.Address;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Transfers the leadership to a member that relays heartbeats, when none arrive directly. Confined to the event loop.
///
/// Relays keep pushes and queries going, but file loads also need the leader to call nodes.
public final class IsolationMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(IsolationMonitor.class);
    /// Four heartbeats of every node.
    private static final Duration ISOLATION_TIMEOUT = Duration.ofSeconds(2);

    private final ReplicatedLog log;
    private long transferLogTimeMillis = Long.MAX_VALUE;

    public IsolationMonitor(ReplicatedLog log) {
        this.log = log;
    }

    /// @param relay null if the heartbeat came directly from its node
    public void recordHeartbeat(@Nullable Address relay, long logTimeMillis) {
        if (relay == null) {
            transferLogTimeMillis = Long.MAX_VALUE;
        } else if (logTimeMillis < transferLogTimeMillis) {
            transferLogTimeMillis = Math.min(transferLogTimeMillis, logTimeMillis + ISOLATION_TIMEOUT.toMillis());
        } else {
            LOG.warn("Transferring the leadership to address={}: no node reaches this coordinator directly", relay);
            transferLogTimeMillis = Long.MAX_VALUE;
            log.transferLeadership(relay);
        }
    }
}
