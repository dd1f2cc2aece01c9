package io.cinder.bench.scenario;

import static io.cinder.tools.support.UsageException.checkUsage;

import io.cinder.bench.control.ControlTraffic;
import io.cinder.bench.control.LabelFill;
import io.cinder.bench.control.NodeFleet;
import io.cinder.bench.control.SampledLabel;
import io.cinder.bench.workload.RequestSamples;
import io.cinder.tools.cluster.ClusterOptions;
import io.cinder.tools.cluster.DiskState;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.cluster.ProcessLifetime;
import io.cinder.tools.cluster.ProcessStatistics;
import io.cinder.tools.cluster.TemporaryCluster;
import io.cinder.tools.support.BaseCommand;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `cinder bench control-plane`.
@Command(
        name = "control-plane",
        description =
                "Measure real coordinators under lightweight nodes, which use the real protocol and store no rows.")
final class ControlPlaneCommand extends BaseCommand {
    static final int DEFAULT_HEAP_MEBIBYTES = 1_024;

    private static final int MAX_LOAD_P99_MILLIS = 50;
    private static final int MAX_FAILOVER_MILLIS = 2_000;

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

    @Option(
            names = "--late-partitions",
            paramLabel = "COUNT",
            description = "Earlier partitions in which each load touches a tablet. Default: ${DEFAULT-VALUE}.")
    int latePartitionCount;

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
            names = "--dir",
            paramLabel = "DIR",
            description =
                    "Start the coordinators that 'cinder bench fill-labels' created there, with their own settings.")
    @Nullable
    Path directory;

    @Option(
            names = "--disk",
            paramLabel = "own|empty",
            description = "Disk with which the killed leader restarts. Default: own.")
    DiskState diskState = DiskState.OWN;

    @Option(
            names = "--coordinator-heap-mb",
            paramLabel = "MIB",
            description = "Heap of each coordinator. Default: ${DEFAULT-VALUE}.")
    int heapMebibytes = DEFAULT_HEAP_MEBIBYTES;

    @Option(names = "--jvm-option", paramLabel = "FLAG", description = "Extra JVM flag for the coordinators.")
    List<String> jvmOptions = new ArrayList<>();

    private final BenchReport report = new BenchReport();

    @Override
    public Integer call() throws IOException {
        checkUsage(
                nodeCount >= 3 && coordinatorCount >= 3,
                "--nodes=%s and --coordinators=%s must be at least 3",
                nodeCount,
                coordinatorCount);
        checkUsage(
                IntStream.of(replicaCount, tableCount, bucketCount, loadsPerSecond)
                        .allMatch(value -> value > 0),
                "--replicas, --tables, --buckets and --rate must be positive");
        checkUsage(latePartitionCount >= 0, "--late-partitions=%s is negative", latePartitionCount);
        checkUsage(diskState != DiskState.OLD, "--disk must be own or empty");
        if (directory != null) {
            LocalCluster cluster = LocalCluster.open(directory, ProcessLifetime.ATTACHED);
            LabelFill fill = LabelFill.readFrom(directory);
            report.addCount("oldLabelCount", fill.labelCount());
            try {
                cluster.start();
                return runBenchmark(cluster, fill.sampleLabels());
            } finally {
                cluster.killAll();
            }
        }
        var options = new ClusterOptions();
        options.nodeCount = 0;
        options.coordinatorCount = coordinatorCount;
        options.coordinatorHeapMebibytes = heapMebibytes;
        options.jvmOptions = jvmOptions;
        try (var temporary = TemporaryCluster.start(options)) {
            return temporary.runKeepingFailure(() -> runBenchmark(temporary.getCluster(), List.of()), getErrorOutput());
        }
    }

    private int runBenchmark(LocalCluster cluster, List<SampledLabel> oldLabels) {
        getErrorOutput().printf("Starting %d lightweight nodes and creating %d replicas...%n", nodeCount, replicaCount);
        try (var fleet = new NodeFleet()) {
            fleet.startNodes(cluster, nodeCount);
            var traffic = new ControlTraffic(fleet, tableCount, bucketCount, latePartitionCount, replicaCount);
            measureFigures(cluster, fleet, traffic);

            List<SampledLabel> labels = new ArrayList<>(oldLabels);
            labels.addAll(traffic.copySampledLabels());
            long forgottenCount = traffic.countForgottenLabels(labels);
            report.addCount("retriedLabelCount", labels.size());
            report.addExpectingZero("wrongAnswerCount", forgottenCount);
            report.printTo(getOutput());
            return forgottenCount == 0 ? 0 : 1;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private void measureFigures(LocalCluster cluster, NodeFleet fleet, ControlTraffic traffic) {
        long nodesVersion = fleet.readNodesVersion();
        getErrorOutput().println("Warming up, then measuring latency and failover...");
        var _ = runSteady(traffic);
        int initialResynchronizationCount = fleet.countResynchronizations();
        report.addSetting("scenario", "control-plane");
        report.addCount("nodeCount", nodeCount);
        report.addCount("replicaCount", replicaCount);
        reportSteadyState(cluster, traffic);
        report.addWithMaximum("failoverMs", measureFailoverMillis(cluster, traffic), MAX_FAILOVER_MILLIS);
        report.addExpectingZero(
                "resynchronizationCount", (long) fleet.countResynchronizations() - initialResynchronizationCount);
        report.addExpectingZero("nodeStateChanged", fleet.readNodesVersion() == nodesVersion ? 0 : 1);
        reportRestart(cluster, traffic);
        reportSaturation(traffic);
        report.addFigure("peakResidentMb", cluster.getPeakResidentBytes() / 1e6);
    }

    private void reportSteadyState(LocalCluster cluster, ControlTraffic traffic) {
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
    }

    private void reportSaturation(ControlTraffic traffic) {
        getErrorOutput().println("Committing at saturation...");
        traffic.runDuring(
                0,
                snapshotsPerSecond,
                () -> report.addFigure("saturationLoadsPerSecond", traffic.runAtSaturation(duration)));
    }

    private ControlTraffic.Samples runSteady(ControlTraffic traffic) {
        return traffic.runDuring(loadsPerSecond, snapshotsPerSecond, () -> Waits.sleepFor(duration));
    }

    /// Kills the leader under load, and returns the longest time without a commit.
    private double measureFailoverMillis(LocalCluster cluster, ControlTraffic traffic) {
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

    private void reportRestart(LocalCluster cluster, ControlTraffic traffic) {
        long startNanos = System.nanoTime();
        RequestSamples loads = traffic.runDuring(loadsPerSecond, snapshotsPerSecond, cluster::start)
                .loads();
        report.addFigure("restartSeconds", Waits.getSecondsSince(startNanos));
        report.addFigure("restartLoadP99Ms", loads.getPercentileMillis(99));
    }
}
