package io.cinder.simulation.cluster;

import io.cinder.coordinator.consensus.ConsensusConfig;
import io.cinder.coordinator.machine.CoordinatorConfig;
import io.cinder.load.LoadConfig;
import io.cinder.load.file.FileTaskConfig;
import io.cinder.load.pipeline.PipelineConfig;
import io.cinder.load.routine.RoutineLoadConfig;
import io.cinder.query.engine.QueryConfig;
import io.cinder.query.routing.RoutingConfig;
import io.cinder.query.scan.ScanConfig;
import io.cinder.server.config.NodeConfig;
import io.cinder.storage.StorageConfig;
import io.cinder.storage.compaction.CompactionConfig;
import io.cinder.storage.file.FileConfig;
import io.cinder.storage.repair.RepairConfig;
import java.time.Duration;
import java.util.random.RandomGenerator;

/// The shape and the settings of one seed's cluster.
///
/// Sizes and delays are far below the defaults, so that a few hundred small loads cause snapshots, log file changes,
/// compactions, truncated publish feeds and replica moves.
record ClusterSettings(
        int coordinatorCount,
        int nodeCount,
        int rackCount,
        CoordinatorConfig coordinator,
        ConsensusConfig consensus,
        NodeConfig node) {
    private static final RoutineLoadConfig ROUTINE_LOADS =
            new RoutineLoadConfig(Duration.ofMillis(500), Duration.ofSeconds(1), 2_000, 2_000, Duration.ofSeconds(10));

    static ClusterSettings drawSettings(RandomGenerator random) {
        return new ClusterSettings(
                random.nextInt(5) == 0 ? 5 : 3,
                random.nextInt(3, 6),
                random.nextInt(1, 5),
                drawCoordinatorConfig(random),
                new ConsensusConfig(random.nextInt(30, 400), 1 << 20, 4 << 10, random.nextInt(2 << 10, 32 << 10)),
                drawNodeConfig(random));
    }

    ClusterSettings withMinRunBytes(long minRunBytes) {
        FileTaskConfig tasks = node.fileTasks();
        var newNode = new NodeConfig(
                node.storage(),
                node.load(),
                new FileTaskConfig(tasks.slotCount(), tasks.chunkBytes(), tasks.bufferBytes(), minRunBytes),
                node.routineLoads(),
                node.query(),
                node.remoteCacheBytes());
        return new ClusterSettings(coordinatorCount, nodeCount, rackCount, coordinator, consensus, newNode);
    }

    ClusterSettings withRemoteCacheBytes(long cacheBytes) {
        var newNode = new NodeConfig(
                node.storage(), node.load(), node.fileTasks(), node.routineLoads(), node.query(), cacheBytes);
        return new ClusterSettings(coordinatorCount, nodeCount, rackCount, coordinator, consensus, newNode);
    }

    /// The target size gives most sets a bucket per node, and fills some.
    ClusterSettings withRewrites() {
        long seedBits = coordinator.nodeTimeout().toMillis();
        return withTabletTarget(1_000L << (seedBits % 11), Duration.ofMillis(1 + seedBits % 200));
    }

    ClusterSettings withTabletTarget(long targetTabletBytes, Duration rewriteDelay) {
        var newCoordinator = new CoordinatorConfig(
                coordinator.taskInterval(),
                coordinator.nodeTimeout(),
                coordinator.replacementGracePeriod(),
                coordinator.maxIncomingReplicasPerNode(),
                coordinator.tabletRemovalDelay(),
                coordinator.historyRetention(),
                coordinator.snapshotRetention(),
                rewriteDelay,
                coordinator.publishFeedBytes(),
                coordinator.assignmentPageSize(),
                targetTabletBytes,
                coordinator.maxPushMessagesPerSecond());
        return new ClusterSettings(coordinatorCount, nodeCount, rackCount, newCoordinator, consensus, node);
    }

    private static NodeConfig drawNodeConfig(RandomGenerator random) {
        return new NodeConfig(
                drawStorageConfig(random),
                drawLoadConfig(random),
                new FileTaskConfig(
                        /* slotCount= */ random.nextInt(1, 4),
                        /* chunkBytes= */ 64 << random.nextInt(4),
                        /* bufferBytes= */ 256 << random.nextInt(6),
                        /* minRunBytes= */ 256),
                ROUTINE_LOADS,
                drawQueryConfig(random),
                /* remoteCacheBytes= */ 0);
    }

    private static QueryConfig drawQueryConfig(RandomGenerator random) {
        QueryConfig defaults = QueryConfig.forHeap(1 << 30);
        RoutingConfig routing = defaults.routing()
                .withResultLimits(
                        random.nextBoolean() ? 16 << 10 : 8 << 20,
                        random.nextBoolean() ? 16 << 10 : 64 << 20,
                        64 << 20);
        var scan = new ScanConfig(random.nextInt(32 << 10), ScanConfig.DEFAULT_MAX_SCAN_COUNT);
        return new QueryConfig(defaults.maxTotalMemoryBytes(), defaults.maxQueryMemoryBytes(), scan, routing);
    }

    private static CoordinatorConfig drawCoordinatorConfig(RandomGenerator random) {
        int nodeTimeoutMillis = random.nextInt(1500, 4000);
        boolean addsStripes = nodeTimeoutMillis % 3 == 0;
        return new CoordinatorConfig(
                /* taskInterval= */ Duration.ofMillis(400),
                /* nodeTimeout= */ Duration.ofMillis(nodeTimeoutMillis),
                /* replacementGracePeriod= */ Duration.ofMillis(random.nextInt(3000)),
                /* maxIncomingReplicasPerNode= */ random.nextInt(1, 8),
                /* tabletRemovalDelay= */ Duration.ofMillis(random.nextInt(3000)),
                /* historyRetention= */ Duration.ofSeconds(random.nextInt(5, 60)),
                /* snapshotRetention= */ Duration.ofSeconds(12),
                /* rewriteDelay= */ Duration.ZERO,
                /* publishFeedBytes= */ random.nextBoolean() ? random.nextInt(1_200, 12_000) : 2_400_000,
                random.nextInt(8, 100),
                /* targetTabletBytes= */ addsStripes ? 300 : Long.MAX_VALUE,
                // Makes the nodes of half of the clusters batch their requests.
                /* maxPushMessagesPerSecond= */ nodeTimeoutMillis % 2 == 0 ? 1 : 8_000);
    }

    private static StorageConfig drawStorageConfig(RandomGenerator random) {
        int logFileBytes = (16 << 10) << random.nextInt(3);
        var files = new FileConfig(
                logFileBytes,
                /* logCacheBytes= */ (long) logFileBytes * random.nextInt(1, 4),
                /* sharedFileBytes= */ 16 << 10,
                /* maxSharedSegmentBytes= */ random.nextInt(500, 4000),
                /* minPackedBytes= */ logFileBytes >> 7,
                /* packFileBytes= */ logFileBytes >> 3,
                /* maxOpenFileCount= */ random.nextInt(2, 16),
                /* reclaimDelay= */ Duration.ofMillis(random.nextInt(500, 4000)));
        int activeSegmentCount = random.nextInt(4, 16);
        var compaction = new CompactionConfig(
                activeSegmentCount,
                /* idleSegmentCount= */ 3,
                /* maxSegmentCount= */ 4 * activeSegmentCount,
                /* idleDelay= */ Duration.ofSeconds(1),
                /* mediumSegmentBytes= */ 1 << (8 + activeSegmentCount % 5),
                /* largeSegmentBytes= */ 1 << (10 + activeSegmentCount % 5),
                /* largeSegmentCount= */ 4,
                /* maxFanIn= */ random.nextInt(4, 16),
                /* maxMergeBytes= */ 1 << 20,
                /* memoryBytes= */ activeSegmentCount % 4 == 0 ? 8 << 10 : 1 << 30,
                /* deferral= */ Duration.ofSeconds(activeSegmentCount));
        return new StorageConfig(
                files,
                compaction,
                new RepairConfig(
                        Duration.ofMillis(random.nextInt(200, 1500)),
                        random.nextInt(512, 16 << 10),
                        random.nextInt(2, 16),
                        /* sendBytesPerSecond= */ 4L * logFileBytes,
                        /* receiveBytesPerSecond= */ 16_000L * activeSegmentCount),
                StorageConfig.DEFAULT.heartbeatInterval(),
                /* checkpointInterval= */ Duration.ofMillis(random.nextInt(400, 3000)),
                /* pendingCheckInterval= */ Duration.ofMillis(random.nextInt(500, 3000)),
                /* scrubInterval= */ Duration.ofSeconds(random.nextInt(5, 30)));
    }

    private static LoadConfig drawLoadConfig(RandomGenerator random) {
        long maxLateWriteBytes = random.nextBoolean() ? 16 << 10 : 4 << 20;
        LoadConfig defaults = LoadConfig.forMachine(64 << 20, 2);
        var pipeline = new PipelineConfig(
                /* chunkBytes= */ 256 << random.nextInt(5),
                /* mergeBytes= */ random.nextInt(4 << 10),
                /* memoryBudgetBytes= */ 16 << 20,
                maxLateWriteBytes,
                defaults.pipeline().admissionTimeout(),
                defaults.pipeline().stallTimeout(),
                defaults.pipeline().maxInputBytes());
        return new LoadConfig(defaults.transaction(), pipeline, defaults.push());
    }
}
