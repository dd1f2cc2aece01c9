package io.cinder.coordinator.ddl;

import io.cinder.coordinator.correction.VersionHistory;
import io.cinder.coordinator.node.HeartbeatTracker;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeRegistry;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;

/// The time by which partitions expire, which no single wall clock can advance. Confined to the event loop.
///
/// It is the earliest of the leader's clock, the median of the nodes' clocks, and the time of the oldest change in the
/// history plus the log time since. The last one covers processes that share a clock.
public record ExpiryClock(
        InstantSource leaderClock, NodeRegistry nodes, HeartbeatTracker heartbeats, VersionHistory history) {
    /// Returns nothing until a live node has reported its clock.
    Optional<Instant> findTime(long logTimeMillis) {
        long[] nodeMillis = nodes.getNodes().stream()
                .filter(NodeRecord::isAlive)
                .flatMap(node -> heartbeats.findReport(node.getId()).stream())
                .mapToLong(report -> report.getHeartbeat().epochMillis())
                .filter(epochMillis -> epochMillis != 0)
                .sorted()
                .toArray();
        if (nodeMillis.length == 0) {
            return Optional.empty();
        }
        long clockMillis = Math.min(leaderClock.millis(), nodeMillis[(nodeMillis.length - 1) / 2]);
        long historyMillis = history.findOldestStamp()
                .map(stamp -> stamp.epochMillis() + logTimeMillis - stamp.logTimeMillis())
                .orElse(Long.MAX_VALUE);
        return Optional.of(Instant.ofEpochMilli(Math.min(clockMillis, historyMillis)));
    }
}
