package io.cinder.storage.repair;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/// Limits of repair.
///
/// @param delay how long background repair waits for segments that may be in flight
/// @param maxMessageBytes the segment bytes in one response
/// @param maxConcurrentCount the replicas in background repair at once, which a disk without any may exceed by one;
///     reads may start as many again
/// @param sendBytesPerSecond what this node sends to the repairs of all peers
/// @param receiveBytesPerSecond what all repairs of this node receive
public record RepairConfig(
        Duration delay,
        int maxMessageBytes,
        int maxConcurrentCount,
        long sendBytesPerSecond,
        long receiveBytesPerSecond) {
    public static final RepairConfig DEFAULT = new RepairConfig(
            // Far above the latency of a prepare, so healthy replicas fetch nothing.
            Duration.ofSeconds(1),
            // Larger messages cost no less CPU per byte, and delay others on the connection.
            1 << 20,
            // Hides the round trips for small tablets, and bounds the responses in flight to 32 MB.
            16);

    public RepairConfig {
        checkArgument(
                sendBytesPerSecond > 0 && receiveBytesPerSecond > 0,
                "Repair needs a positive bandwidth: sendBytesPerSecond=%s, receiveBytesPerSecond=%s",
                sendBytesPerSecond,
                receiveBytesPerSecond);
    }

    /// Uses the default bandwidth.
    public RepairConfig(Duration delay, int maxMessageBytes, int maxConcurrentCount) {
        this(
                delay,
                maxMessageBytes,
                maxConcurrentCount,
                // 40% of 10 Gbit/s. Then 50 sources supply 10 TB in 7 minutes.
                500_000_000,
                // Lower, because writes delay the log's fsyncs. The 79 other nodes of a rack take 10 TB in 7 minutes.
                300_000_000);
    }

    public RepairConfig withBandwidth(long newSendBytesPerSecond, long newReceiveBytesPerSecond) {
        return new RepairConfig(
                delay, maxMessageBytes, maxConcurrentCount, newSendBytesPerSecond, newReceiveBytesPerSecond);
    }
}
