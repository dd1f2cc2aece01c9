package io.cinder.coordinator.ddl;

import io.cinder.coordinator.correction.VersionHistory;
import io.cinder.coordinator.node.HeartbeatTracker;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.node.NodeReport;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/// The time by which partitions expire, which any correct wall clock bounds. Confined to the event loop.
///
/// It is the earliest of the leader's clock, the clock of each live node, and the time of the oldest change in the
/// history plus the log time since. The last one covers processes that share a clock.
public record ExpiryClock(
        InstantSource leaderClock, NodeRegistry nodes, HeartbeatTracker heartbeats, VersionHistory history) {
    /// Returns nothing until every live node has sent a heartbeat, and one of them its clock.
    Optional<Instant> findTime(long logTimeMillis) {
        List<Optional<NodeReport>> reports = nodes.getNodes().stream()
                .filter(NodeRecord::isAlive)
                .map(node -> heartbeats.findReport(node.getId()))
                .toList();
        OptionalLong minNodeMillis = reports.stream()
                .flatMap(Optional::stream)
                .mapToLong(report -> report.getHeartbeat().epochMillis())
                .filter(epochMillis -> epochMillis != 0)
                .min();
        if (minNodeMillis.isEmpty() || reports.stream().anyMatch(Optional::isEmpty)) {
            return Optional.empty();
        }

        long clockMillis = Math.min(leaderClock.millis(), minNodeMillis.getAsLong());
        long historyMillis = history.findOldestStamp()
                .map(stamp -> stamp.epochMillis() + logTimeMillis - stamp.logTimeMillis())
                .orElse(Long.MAX_VALUE);
        return Optional.of(Instant.ofEpochMilli(Math.min(clockMillis, historyMillis)));
    }
}
