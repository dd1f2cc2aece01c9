package io.cinder.server.config;

import io.cinder.core.runtime.Environment;
import io.cinder.load.LoadConfig;
import io.cinder.load.file.FileTaskConfig;
import io.cinder.load.routine.RoutineLoadConfig;
import io.cinder.query.engine.QueryConfig;
import io.cinder.storage.StorageConfig;
import io.cinder.storage.repair.RepairConfig;

/// The settings of all services of a node.
///
/// @param remoteCacheBytes the disk space for parts of remote files; negative for a tenth of the disk
public record NodeConfig(
        StorageConfig storage,
        LoadConfig load,
        FileTaskConfig fileTasks,
        RoutineLoadConfig routineLoads,
        QueryConfig query,
        long remoteCacheBytes) {
    public static NodeConfig forMachine(
            Environment environment, int processorCount, RepairConfig repair, long remoteCacheBytes) {
        long heapBytes = environment.memory().getPolicy().heapBytes();
        LoadConfig load = LoadConfig.forMachine(heapBytes, processorCount);
        return new NodeConfig(
                StorageConfig.DEFAULT.withRepair(repair),
                load,
                FileTaskConfig.forMachine(heapBytes, environment.workers(), load.pipeline()),
                RoutineLoadConfig.forHeap(heapBytes),
                QueryConfig.forHeap(heapBytes),
                remoteCacheBytes);
    }
}
