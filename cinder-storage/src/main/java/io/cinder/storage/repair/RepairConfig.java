package io.cinder.storage.repair;

import java.time.Duration;

/// Limits of repair.
///
/// @param delay how long background repair waits for segments that may be in flight
/// @param maxMessageBytes the segment bytes in one response
/// @param maxConcurrentCount the replicas in background repair at once; reads may start as many again
public record RepairConfig(Duration delay, int maxMessageBytes, int maxConcurrentCount) {
    public static final RepairConfig DEFAULT = new RepairConfig(
            // Far above the latency of a prepare, so healthy replicas fetch nothing.
            Duration.ofSeconds(1),
            // Larger messages cost no less CPU per byte, and delay others on the connection.
            1 << 20,
            // Hides the round trips for small tablets, and bounds the responses in flight to 32 MB.
            16);
}
