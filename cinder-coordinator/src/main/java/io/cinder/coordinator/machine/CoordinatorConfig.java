package io.cinder.coordinator.machine;

import java.time.Duration;

/// The settings of a coordinator. They steer only what a leader proposes, so members may differ in them.
///
/// @param taskInterval the pause between two passes of each leader task
/// @param nodeTimeout the silence after which a node is dead: its loads abort, and new tablets avoid it
/// @param replacementGracePeriod how long a node is dead before its replicas are replaced
/// @param maxIncomingReplicasPerNode how many replicas may be moving to one node at once
/// @param tabletRemovalDelay how long dropped and moved replicas stay readable; at least the query timeout
/// @param historyRetention how long the full record of a closed transaction stays
/// @param snapshotRetention how long queries can read an earlier snapshot
/// @param publishFeedBytes the heap for recent publish events
/// @param assignmentPageSize the replicas plus table columns after which a page of a node's assignments or events ends
/// @param targetTabletBytes the mean tablet size in the last stripe of a partition at which another is added
/// @param maxPushMessagesPerSecond the rate beyond which nodes batch the requests of their pushes
/// @param rewriteDelay how long a partition has hardly grown before it is rewritten by bucket; zero for never
public record CoordinatorConfig(
        Duration taskInterval,
        Duration nodeTimeout,
        Duration replacementGracePeriod,
        int maxIncomingReplicasPerNode,
        Duration tabletRemovalDelay,
        Duration historyRetention,
        Duration snapshotRetention,
        Duration rewriteDelay,
        int publishFeedBytes,
        int assignmentPageSize,
        long targetTabletBytes,
        int maxPushMessagesPerSecond) {
    public static final CoordinatorConfig DEFAULT = new CoordinatorConfig(
            // Half a heartbeat interval.
            Duration.ofMillis(250),
            // Twenty heartbeats. No load or query waits for this verdict, so it can be slow and sure.
            Duration.ofSeconds(10),
            // Longer than a reboot, so that a routine restart copies no data.
            Duration.ofMinutes(5),
            // A move takes at least a heartbeat; this keeps a node's network busy with small tablets too.
            16,
            // The default query timeout.
            Duration.ofMinutes(5),
            // Long enough to investigate a load after a weekend.
            Duration.ofDays(7),
            // Covers the time from a nightly load to the next one.
            Duration.ofHours(24),
            // Longer than a pause of the clients, and short beside the day for which a partition is live.
            Duration.ofMinutes(10),
            // 18 s of 40,000 loads a minute on 32 tablets each, which exceeds the node timeout.
            32 << 20,
            // About 60 KB, and a few milliseconds of the event loop.
            2_000,
            // Two sources then supply the tablets of 32 neighboring partitions in 5 minutes.
            10_000_000_000L,
            // A quarter of the thread that serves the sockets. At 20,000 pushes a second, 240 nodes then wait 24 ms.
            8_000);
}
