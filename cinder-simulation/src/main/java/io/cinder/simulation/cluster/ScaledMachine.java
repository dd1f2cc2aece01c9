package io.cinder.simulation.cluster;

import io.cinder.coordinator.consensus.ConsensusConfig;
import io.cinder.coordinator.machine.CoordinatorConfig;
import io.cinder.load.LoadConfig;
import io.cinder.load.pipeline.PipelineConfig;
import io.cinder.server.config.NodeConfig;
import io.cinder.storage.StorageConfig;
import io.cinder.storage.file.FileConfig;
import io.cinder.testkit.CostModel;
import io.cinder.testkit.Simulation;
import java.time.Duration;

/// A node whose sizes and speeds are a fraction of a real one's, and whose timeouts are the defaults.
public final class ScaledMachine {
    /// Sizes and byte rates are divided by this, so that a burst of gigabytes takes seconds to simulate.
    public static final int SCALE = 64;

    /// The share of a busy machine on which a burst made release 0.1.0 collapse.
    private static final CostModel COSTS =
            new CostModel(2, 20_000_000 / SCALE, 400_000_000 / SCALE, 200_000_000 / SCALE, Duration.ofMillis(2));

    /// Twice the scaled heap of 2 GiB, because a policy counts only half of so small a heap as usable.
    private static final long HEAP_BYTES = (4L << 30) / SCALE;

    private ScaledMachine() {}

    /// Returns three coordinators without costs, and three such nodes.
    public static SimulatedCluster createCluster(Simulation simulation) {
        NodeConfig unused = ClusterSettings.drawSettings(simulation.getRandom()).node();
        var node = new NodeConfig(
                scaleStorage(), scaleLoads(), unused.fileTasks(), unused.routineLoads(), unused.query(), 0);
        var cluster = new SimulatedCluster(
                simulation, new ClusterSettings(3, 3, 3, CoordinatorConfig.DEFAULT, ConsensusConfig.DEFAULT, node));
        for (SimulatedNode simulated : cluster.getNodes()) {
            simulated.getProcess().setHeapBytes(HEAP_BYTES);
            simulated.getProcess().setCostModel(COSTS);
        }
        return cluster;
    }

    private static StorageConfig scaleStorage() {
        StorageConfig storage = StorageConfig.DEFAULT;
        FileConfig files = storage.files();
        return new StorageConfig(
                new FileConfig(
                        /* logFileBytes= */ (8 << 20) / SCALE,
                        /* logCacheBytes= */ (160 << 20) / SCALE,
                        files.sharedFileBytes() / SCALE,
                        files.maxSharedSegmentBytes() / SCALE,
                        files.minPackedBytes() / SCALE,
                        files.packFileBytes() / SCALE,
                        files.maxOpenFileCount(),
                        files.reclaimDelay()),
                storage.compaction(),
                storage.repair(),
                storage.heartbeatInterval(),
                storage.checkpointInterval(),
                storage.pendingCheckInterval(),
                storage.scrubInterval());
    }

    private static LoadConfig scaleLoads() {
        LoadConfig load = LoadConfig.forMachine(HEAP_BYTES, COSTS.processorCount());
        PipelineConfig pipeline = load.pipeline();
        return new LoadConfig(
                load.transaction(),
                new PipelineConfig(
                        /* chunkBytes= */ (4 << 20) / SCALE,
                        /* mergeBytes= */ (16 << 20) / SCALE,
                        pipeline.memoryBudgetBytes(),
                        pipeline.maxLateWriteBytes(),
                        pipeline.admissionTimeout(),
                        pipeline.stallTimeout(),
                        pipeline.maxInputBytes()),
                load.push());
    }
}
