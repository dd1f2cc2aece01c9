package io.cinder.storage;

import io.cinder.storage.compaction.CompactionConfig;
import io.cinder.storage.file.FileConfig;
import io.cinder.storage.repair.RepairConfig;
import java.time.Duration;

/// The settings of a node's storage engine.
///
/// @param heartbeatInterval also the interval at which background work is checked
/// @param checkpointInterval the least time between checkpoints; it grows with the node's segment count
/// @param pendingCheckInterval how often the coordinator is asked about pending parts of at least this age
/// @param scrubInterval the time between passes of the checksum scrub
public record StorageConfig(
        FileConfig files,
        CompactionConfig compaction,
        RepairConfig repair,
        Duration heartbeatInterval,
        Duration checkpointInterval,
        Duration pendingCheckInterval,
        Duration scrubInterval) {
    public static final StorageConfig DEFAULT = new StorageConfig(
            FileConfig.DEFAULT,
            CompactionConfig.DEFAULT,
            RepairConfig.DEFAULT,
            // 1,000 nodes then send the leader 2,000 small messages a second.
            Duration.ofMillis(500),
            // Just under two heartbeats. It bounds the log that a restart replays, and the retained binding records.
            Duration.ofMillis(800),
            // Nearly every push has committed by then, so a healthy node rarely asks.
            Duration.ofSeconds(5),
            // Short enough for several passes between daily restarts.
            Duration.ofHours(1));

    public StorageConfig withRepair(RepairConfig newRepair) {
        return new StorageConfig(
                files,
                compaction,
                newRepair,
                heartbeatInterval,
                checkpointInterval,
                pendingCheckInterval,
                scrubInterval);
    }
}
