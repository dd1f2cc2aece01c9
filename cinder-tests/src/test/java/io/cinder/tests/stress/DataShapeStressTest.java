package io.cinder.tests.stress;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.bench.scenario.ClusterMonitor;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.DiskState;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.TaskGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// Loads, queries, compacts, purges, backs up, restores and repairs tables of all [TableShape]s at once.
///
/// For other seeds, pass `-Dcinder.longTests -Dcinder.firstSeed=7 -Dcinder.seedCount=1`.
class DataShapeStressTest {
    @Test
    void smallShapesFitSmallHeaps() throws IOException {
        runSeed(1, 512, 3, 3);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    @EnabledIfSystemProperty(
            named = "cinder.longTests",
            matches = ".*",
            disabledReason = "Takes minutes; needs -Dcinder.longTests")
    void largeShapesFit(long seed) throws IOException {
        runSeed(seed, seed % 2 == 0 ? 512 : 1024, 100, 6);
    }

    @Test
    void checkerReportsEachKindOfViolation() throws IOException {
        try (var cluster = TestCluster.start(options -> {
            options.coordinatorCount = 1;
            options.nodeCount = 1;
        })) {
            var checker = new StressChecker(cluster.getLocalCluster(), Duration.ZERO);
            String database = cluster.createDatabase();
            RawRequest small = RawRequest.ofSql(database, "SELECT 1");
            RawRequest oversized = RawRequest.ofSql(database, "SELECT 1" + ",1".repeat(300_000));
            checker.checkRows("right", small, "[[1]]");
            checker.checkSuccessOrLimit("limited", oversized);
            assertThat(checker.listViolations()).isEmpty();

            checker.checkRows("wrong", small, "[[2]]");
            checker.checkSuccess("refused", oversized);
            cluster.getNodes().getFirst().kill();
            checker.checkSuccessOrLimit("retryable", small);

            assertThat(checker.listViolations())
                    .map(violation -> violation.substring(0, violation.indexOf(':')))
                    .containsExactly("node-1 has ended", "wrong", "refused", "retryable");
        }
    }

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("cinder.firstSeed", 2);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("cinder.seedCount", 4));
    }

    private static void runSeed(long seed, int heapMebibytes, int scalePercent, int batchCount) throws IOException {
        try (var cluster = TestCluster.start(options -> {
            options.coordinatorCount = 1;
            options.nodeCount = 3;
            options.nodeHeapMebibytes = heapMebibytes;
        })) {
            LocalCluster processes = cluster.getLocalCluster();
            var checker = new StressChecker(processes, TestCluster.TIMEOUT);
            var random = new SplittableRandom(seed);
            List<ShapeWorkload> workloads = TableShape.drawShapes(random, scalePercent).stream()
                    .map(shape -> new ShapeWorkload(cluster, checker, shape, random.split()))
                    .toList();

            runConcurrently(checker, workloads, workload -> {
                workload.loadBatches(batchCount);
                workload.sendLargeQueries(checker);
                workload.sendBurst(Math.ceilDiv(scalePercent, 5));
                workload.rewriteRows();
            });
            checker.runStep("repair", () -> {
                processes.getNodes().get(random.nextInt(3)).killWithDisk(DiskState.EMPTY);
                processes.start();
                processes.waitUntilCaughtUp();
            });
            checker.runStep("compaction", () -> {
                try (var monitor = new ClusterMonitor(processes.getClientConfig(), List.of())) {
                    checkState(monitor.waitUntilSettled(), "Replicas are still incomplete or not compacted");
                }
            });
            runConcurrently(checker, workloads, ShapeWorkload::checkAllReplicas);
            assertThat(checker.listViolations()).isEmpty();

            // On an idle cluster, a retryable error would repeat for ever.
            var idleChecker = new StressChecker(processes, Duration.ZERO);
            workloads.forEach(workload -> workload.sendLargeQueries(idleChecker));
            assertThat(idleChecker.listViolations()).isEmpty();
        }
    }

    private static void runConcurrently(
            StressChecker checker, List<ShapeWorkload> workloads, Consumer<ShapeWorkload> step) {
        try (var tasks = new TaskGroup(Thread.ofPlatform().factory())) {
            for (ShapeWorkload workload : workloads) {
                tasks.startTask(() -> checker.runStep(workload.describeStep("a step"), () -> step.accept(workload)));
            }
        }
    }
}
