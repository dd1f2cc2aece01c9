package io.cinder.load.routine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.load.LoadConfig;
import io.cinder.load.Loader;
import io.cinder.load.PushConfig;
import io.cinder.load.pipeline.PipelineConfig;
import io.cinder.load.transaction.TransactionConfig;
import io.cinder.protocol.coordinator.CoordinatorClient;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.routine.ConsumedRange;
import io.cinder.protocol.routine.JobEpoch;
import io.cinder.protocol.routine.ReportJobError;
import io.cinder.protocol.routine.RoutineLoadJob;
import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.routine.TopicOffsets;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TaskContextTest {
    private static final RoutineLoadJob JOB = new RoutineLoadJob(
            new JobEpoch(1, 1),
            "job",
            new TableId(1),
            "root",
            new RoutineLoadSpec(
                    "topic", "", List.of(), 1, new RoutineLoadSpec.ErrorTolerance(0, 0, 1), Map.of(), Map.of()),
            RoutineLoadJob.State.RUNNING,
            "",
            0,
            0,
            List.of(),
            0,
            Map.of());

    private final List<ReportJobError> reports = new ArrayList<>();

    @Test
    void reportsConsumedRange() {
        TopicOffsets.Position position =
                TopicOffsets.Position.of(0).advanceTo(5, 0, new ConsumedRange.Extension(List.of(), 0, 0, null));

        createContext().pauseJob(JOB, new TopicOffsets("id", Map.of(0, position)), "Invalid record");

        TopicOffsets.Position reported =
                reports.getFirst().offsets().positions().get(0);
        assertThat(reported.offset()).isEqualTo(5);
        assertThat(reported.consumedRange()).isEqualTo(position.consumedRange());
    }

    private TaskContext createContext() {
        SimulatedProcess process = new Simulation(1).addProcess("node");
        CoordinatorClient coordinator = Reflection.newProxy(CoordinatorClient.class, (_, _, arguments) -> {
            reports.add((ReportJobError) arguments[0]);
            return new CompletableFuture<>();
        });
        MetadataClient metadata = Reflection.newProxy(
                MetadataClient.class,
                (_, _, _) -> new Catalog(1, List.of(), List.of(), FeatureLevel.SUPPORTED, List.of()));
        var registry = new PrometheusRegistry();
        var loader = new Loader(
                new NodeContext(
                        process.getEnvironment(),
                        new NodeIncarnation(new NodeId(1), 1),
                        process.getRpc(),
                        coordinator,
                        metadata,
                        0),
                new LoadConfig(TransactionConfig.DEFAULT, PipelineConfig.forMachine(1 << 30, 2), PushConfig.DEFAULT),
                registry);
        return new TaskContext(
                loader,
                _ -> {
                    throw new UnsupportedOperationException();
                },
                RoutineLoadConfig.forHeap(1 << 30),
                new RoutineLoadMetrics(registry));
    }
}
