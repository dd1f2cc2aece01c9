package io.cinder.query.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.metadata.ViewSnapshot;
import io.cinder.query.plan.PlanNode;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ScanWorkersTest {
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
    private static final ScanRequest.Start SHORT_SCAN = createRequest(null, 1000);
    private static final ScanRequest.Start LONG_SCAN = createRequest(null, SECOND_NANOS);
    private static final ScanRequest.Start VIEW_SCAN = createRequest(new ViewSnapshot(0, 0, 1, List.of()), 1000);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess node = simulation.addProcess("node");
    private final Environment environment = node.getEnvironment();
    private final ScanWorkers workers = new ScanWorkers(environment, new ScanConfig(1 << 20, 1000));

    @ParameterizedTest
    @EnumSource(names = {"QUERY", "LONG_QUERY", "VIEW_QUERY"})
    void runsOtherKindsOfScansWhileThreadsOfOneAreBlocked(WorkClass blockedClass) {
        node.stallWorkers(Set.of(blockedClass));

        List<CompletableFuture<Boolean>> results =
                List.of(submitSlice(SHORT_SCAN), submitSlice(LONG_SCAN), submitSlice(VIEW_SCAN));
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(results)
                .map(CompletableFuture::isDone)
                .containsExactly(
                        blockedClass != WorkClass.QUERY,
                        blockedClass != WorkClass.LONG_QUERY,
                        blockedClass != WorkClass.VIEW_QUERY);
    }

    /// A scan of a view holds the lock of its buffer, so it keeps its priority.
    @Test
    void demotesOnlyScansOfTables() {
        assertThat(ScanWorkers.selectWorkClass(SHORT_SCAN, SECOND_NANOS)).isEqualTo(WorkClass.LONG_QUERY);
        assertThat(ScanWorkers.selectWorkClass(VIEW_SCAN, SECOND_NANOS)).isEqualTo(WorkClass.VIEW_QUERY);
    }

    private CompletableFuture<Boolean> submitSlice(ScanRequest.Start request) {
        var work = new SliceWork<Boolean>(_ -> true, new CompletableFuture<>());
        var _ = workers.submitSlice(
                environment.workers(), ScanWorkers.selectWorkClass(request, 0), request.getPriority(), 0, 1, work);
        return work.result();
    }

    private static ScanRequest.Start createRequest(@Nullable ViewSnapshot view, long expectedNanos) {
        return new ScanRequest.Start(
                1,
                0,
                new PlanNode.TabletScan(List.of(), List.of(), List.of(), 1),
                List.of(new ScanRequest.TabletVersion(new TabletId(1), 1, false, new long[0], view, null, List.of())),
                Duration.ofSeconds(10),
                1 << 20,
                1,
                new ScanPriority("user", expectedNanos, 0),
                /* isRedirectable= */ false);
    }
}
