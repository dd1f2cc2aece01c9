package io.cinder.tests.cdc;

import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.Waits;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.flink.api.common.JobID;
import org.apache.flink.cdc.cli.parser.YamlPipelineDefinitionParser;
import org.apache.flink.cdc.composer.definition.PipelineDef;
import org.apache.flink.cdc.composer.flink.FlinkPipelineComposer;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.DeploymentOptions;
import org.apache.flink.configuration.RestOptions;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;

/// A Flink session cluster in this process, which runs one pipeline as `flink-cdc.sh` submits it.
final class FlinkSession implements AutoCloseable {
    private static final Map<String, String> SETTINGS = Map.ofEntries(
            Map.entry("rest.address", "127.0.0.1"),
            Map.entry("rest.bind-address", "127.0.0.1"),
            Map.entry("rest.bind-port", "0"),
            Map.entry("jobmanager.bind-host", "127.0.0.1"),
            Map.entry("taskmanager.host", "127.0.0.1"),
            Map.entry("taskmanager.bind-host", "127.0.0.1"),
            // The connectors are already on the class path.
            Map.entry("classloader.resolve-order", "parent-first"),
            Map.entry("classloader.check-leaked-classloader", "false"),
            Map.entry("execution.checkpointing.interval", "500 ms"),
            Map.entry("restart-strategy.type", "fixed-delay"),
            Map.entry("restart-strategy.fixed-delay.attempts", "10"),
            Map.entry("restart-strategy.fixed-delay.delay", "500 ms"));

    private final MiniCluster cluster;
    private final JobID jobId;
    private int taskManagerIndex;

    FlinkSession(Path pipelineFile) throws Exception {
        Configuration configuration = Configuration.fromMap(SETTINGS);
        cluster = new MiniCluster(new MiniClusterConfiguration.Builder()
                .setConfiguration(configuration)
                .setNumSlotsPerTaskManager(2)
                .build());
        cluster.start();
        configuration.set(DeploymentOptions.TARGET, "remote");
        configuration.set(RestOptions.PORT, cluster.getRestAddress().get().getPort());
        PipelineDef pipeline = new YamlPipelineDefinitionParser()
                .parse(pipelineFile, new org.apache.flink.cdc.common.configuration.Configuration());
        jobId = JobID.fromHexString(FlinkPipelineComposer.ofRemoteCluster(configuration, List.of())
                .compose(pipeline)
                .execute()
                .getId());
    }

    /// Makes the job fail, and restart from its last checkpoint.
    void replaceTaskManager() throws Exception {
        cluster.terminateTaskManager(taskManagerIndex++).get();
        cluster.startTaskManager();
    }

    void completeCheckpoint() {
        Waits.waitUntil(
                "a checkpoint completes",
                TestCluster.TIMEOUT,
                () -> cluster.triggerCheckpoint(jobId)
                        .handle((_, failure) -> failure == null)
                        .join());
    }

    /// Returns the error of a job that has ended.
    Optional<String> findFailure() {
        return Optional.ofNullable(cluster.getArchivedExecutionGraph(jobId).join())
                .filter(graph -> graph.getState().isGloballyTerminalState())
                .map(graph -> graph.getFailureInfo().getExceptionAsString());
    }

    @Override
    public void close() {
        cluster.closeAsync().join();
    }
}
