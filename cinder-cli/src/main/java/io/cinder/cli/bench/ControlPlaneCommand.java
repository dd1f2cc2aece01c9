package io.cinder.cli.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.cinder.cli.cluster.ClusterOptions;
import io.cinder.cli.cluster.DiskState;
import io.cinder.cli.cluster.LocalCluster;
import io.cinder.cli.cluster.LocalProcess;
import io.cinder.cli.cluster.ProcessStatistics;
import io.cinder.cli.cluster.TemporaryCluster;
import io.cinder.cli.control.ControlTraffic;
import io.cinder.cli.control.NodeFleet;
import io.cinder.cli.support.BaseCommand;
import io.cinder.cli.support.Directories;
import io.cinder.cli.support.Waits;
import io.cinder.cli.workload.RequestSamples;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `cinder bench control-plane`.
@Command(
        name = "control-plane",
        description =
                "Measure real coordinators under lightweight nodes, which use the real protocol and store no rows.")
final class ControlPlaneCommand extends BaseCommand {
    private static final int MAX_LOAD_P99_MILLIS = 50;
    private static final int MAX_FAILOVER_MILLIS = 2_000;
    private static final double MAX_SLOWDOWN_WITH_LABELS = 1.5;

    /// Longer than the timeout after which a new leader would declare nodes dead.
    private static final Duration FAILOVER_WINDOW = Duration.ofSeconds(12);

    @Option(names = "--nodes", paramLabel = "COUNT", description = "Lightweight nodes. Default: ${DEFAULT-VALUE}.")
    int nodeCount = 1_000;

    @Option(
            names = "--coordinators",
            paramLabel = "COUNT",
            description = "Coordinator processes. Default: ${DEFAULT-VALUE}.")
    int coordinatorCount = 3;

    @Option(names = "--replicas", paramLabel = "COUNT", description = "Replicas in all. Default: ${DEFAULT-VALUE}.")
    int replicaCount = 1_000_000;

    @Option(names = "--tables", paramLabel = "COUNT", description = "Tables. Default: ${DEFAULT-VALUE}.")
    int tableCount = 100;

    @Option(names = "--buckets", paramLabel = "COUNT", description = "Tablets per load. Default: ${DEFAULT-VALUE}.")
    int bucketCount = 32;

    @Option(names = "--rate", paramLabel = "PER_SECOND", description = "Rate of loads. Default: ${DEFAULT-VALUE}.")
    int loadsPerSecond = 667;

    @Option(
            names = "--snapshot-rate",
            paramLabel = "PER_SECOND",
            description = "Rate of query snapshots. Default: ${DEFAULT-VALUE}.")
    int snapshotsPerSecond = 2_000;

    @Option(
            names = "--duration",
            defaultValue = "20s",
            paramLabel = "DURATION",
            description = "Length of the warm-up and of each measurement. Default: ${DEFAULT-VALUE}.")
    Duration duration = Duration.ZERO;

    @Option(
            names = "--labels",
            paramLabel = "COUNT",
            description =
                    "Commit this many labels at saturation, then measure again and restart a coordinator with an empty disk.")
    long labelCount;

    @Option(
            names = "--coordinator-heap-mb",
            paramLabel = "MIB",
            description = "Heap of each coordinator. Default: ${DEFAULT-VALUE}.")
    int heapMebibytes = 1_024;

    @Option(names = "--jvm-option", paramLabel = "FLAG", description = "Extra JVM flag for the coordinators.")
    List<String> jvmOptions = new ArrayList<>();

    private final BenchReport report = new BenchReport();

    @Override
    public Integer call() throws IOException {
        checkArgument(
                nodeCount >= 3 && coordinatorCount >= 3,
                "--nodes=%s and --coordinators=%s must be at least 3",
                nodeCount,
                coordinatorCount);
        checkArgument(
                IntStream.of(replicaCount, tableCount, bucketCount, loadsPerSecond)
                        .allMatch(value -> value > 0),
                "--replicas, --tables, --buckets and --rate must be positive");
        var options = new ClusterOptions();
        options.nodeCount = 0;
        options.coordinatorCount = coordinatorCount;
        options.coordinatorHeapMebibytes = heapMebibytes;
        options.jvmOptions = jvmOptions;
        getErrorOutput().printf("Starting %d lightweight nodes and creating %d replicas...%n", nodeCount, replicaCount);
        try (var temporary = TemporaryCluster.start(options);
                var fleet = new NodeFleet()) {
            fleet.startNodes(temporary.getCluster(), nodeCount);
            return temporary.runKeepingFailure(() -> runBenchmark(temporary.getCluster(), fleet), getErrorOutput());
        }
    }

    private int runBenchmark(LocalCluster cluster, NodeFleet fleet) {
        var traffic = new ControlTraffic(fleet, tableCount, bucketCount, replicaCount);
        long nodesVersion = fleet.readNodesVersion();
        getErrorOutput().println("Warming up, then measuring latency and failover...");
        var _ = runSteady(traffic);
        int initialResynchronizationCount = fleet.countResynchronizations();
        report.addSetting("scenario", "control-plane");
        report.addCount("nodeCount", nodeCount);
        report.addCount("replicaCount", replicaCount);
        double loadP99Millis = reportSteadyState(cluster, traffic);
        double failoverMillis = measureFailoverMillis(cluster, traffic, DiskState.OWN);
        report.addWithMaximum("failoverMs", failoverMillis, MAX_FAILOVER_MILLIS);
        report.addExpectingZero(
                "resynchronizationCount", (long) fleet.countResynchronizations() - initialResynchronizationCount);
        report.addExpectingZero("nodeStateChanged", fleet.readNodesVersion() == nodesVersion ? 0 : 1);
        report.addFigure("restartSeconds", measureRestartSeconds(cluster, traffic));
        reportSaturation(traffic);
        if (labelCount > 0) {
            report.addCount("labelCount", labelCount);
            report.addFigure(
                    "coordinatorDiskMb",
                    Directories.getSizeBytes(cluster.findLeader().getDataDirectory()) / 1e6);
            report.addWithMaximum(
                    "loadP99WithLabelsMs",
                    runSteady(traffic).loads().getPercentileMillis(99),
                    MAX_SLOWDOWN_WITH_LABELS * loadP99Millis);
            report.addWithMaximum(
                    "failoverWithLabelsMs",
                    measureFailoverMillis(cluster, traffic, DiskState.EMPTY),
                    MAX_SLOWDOWN_WITH_LABELS * failoverMillis);
            report.addFigure("emptyRestartSeconds", measureRestartSeconds(cluster, traffic));
        }
        report.addFigure("peakResidentMb", cluster.getPeakResidentBytes() / 1e6);
        long forgottenCount = traffic.countForgottenLabels();
        report.addExpectingZero("wrongAnswerCount", forgottenCount);
        report.printTo(getOutput());
        return forgottenCount == 0 ? 0 : 1;
    }

    private double reportSteadyState(LocalCluster cluster, ControlTraffic traffic) {
        long leaderPid = cluster.findLeader().getPid();
        long ownPid = ProcessHandle.current().pid();
        double leaderCpuSeconds = ProcessStatistics.getCpuSeconds(leaderPid);
        double ownCpuSeconds = ProcessStatistics.getCpuSeconds(ownPid);
        ControlTraffic.Samples samples = runSteady(traffic);
        RequestSamples loads = samples.loads();
        report.addFigure(
                "leaderCpuCores",
                (ProcessStatistics.getCpuSeconds(leaderPid) - leaderCpuSeconds) / loads.getElapsedSeconds());
        report.addFigure(
                "generatorCpuCores",
                (ProcessStatistics.getCpuSeconds(ownPid) - ownCpuSeconds) / loads.getElapsedSeconds());
        report.addFigure("loadsPerSecond", loads.getRatePerSecond());
        report.addFigure("loadP50Ms", loads.getPercentileMillis(50));
        report.addWithMaximum("loadP99Ms", loads.getPercentileMillis(99), MAX_LOAD_P99_MILLIS);
        report.addFigure("snapshotP99Ms", samples.snapshots().getPercentileMillis(99));
        return loads.getPercentileMillis(99);
    }

    private void reportSaturation(ControlTraffic traffic) {
        getErrorOutput().println("Committing at saturation...");
        long endNanos = System.nanoTime() + duration.toNanos();
        LongPredicate shouldContinue = count -> labelCount > 0 ? count < labelCount : System.nanoTime() < endNanos;
        traffic.runDuring(
                0,
                snapshotsPerSecond,
                () -> report.addFigure("saturationLoadsPerSecond", traffic.runAtSaturation(shouldContinue)));
    }

    private ControlTraffic.Samples runSteady(ControlTraffic traffic) {
        return traffic.runDuring(loadsPerSecond, snapshotsPerSecond, () -> Waits.sleepFor(duration));
    }

    /// Kills the leader under load, and returns the longest time without a commit.
    private double measureFailoverMillis(LocalCluster cluster, ControlTraffic traffic, DiskState diskState) {
        LocalProcess leader = cluster.findLeader();
        Runnable fault = () -> {
            Waits.sleepFor(Duration.ofSeconds(1));
            leader.killWithDisk(diskState);
            Waits.sleepFor(FAILOVER_WINDOW);
        };
        return traffic.runDuring(loadsPerSecond, snapshotsPerSecond, fault)
                .loads()
                .getLongestGapMillis();
    }

    private double measureRestartSeconds(LocalCluster cluster, ControlTraffic traffic) {
        long startNanos = System.nanoTime();
        traffic.runDuring(loadsPerSecond, snapshotsPerSecond, cluster::start);
        return Waits.getSecondsSince(startNanos);
    }
}
