package io.cinder.bench.scenario;

import io.cinder.bench.distributed.DriveCommand;
import io.cinder.bench.distributed.ReportCommand;
import io.cinder.bench.distributed.ServeFilesCommand;
import io.cinder.bench.workload.RequestSamples;
import io.cinder.bench.workload.SalesDatabase;
import io.cinder.bench.workload.SalesTable;
import io.cinder.bench.workload.Traffic;
import io.cinder.client.ClientConfig;
import io.cinder.tools.cluster.ClusterOptions;
import io.cinder.tools.cluster.ConnectionOptions;
import io.cinder.tools.cluster.DiskState;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.cluster.TemporaryCluster;
import io.cinder.tools.support.BaseCommand;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `cinder bench`. A wrong answer fails the command; a missed target is only reported.
@Command(
        name = "bench",
        subcommands = {
            DriveCommand.class,
            KeysCommand.class,
            ReceiptsCommand.class,
            ServeFilesCommand.class,
            ReportCommand.class,
            ControlPlaneCommand.class,
            FillLabelsCommand.class
        },
        description =
                "Measure pushes and queries, and check every answer. Without --dir or --url, it starts a temporary cluster. The last line of output is JSON.")
public final class BenchCommand extends BaseCommand {
    private static final Duration CAPACITY_DURATION = Duration.ofSeconds(10);

    @Mixin
    BenchOptions options = new BenchOptions();

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(
            names = "--coordinator-url",
            split = ",",
            paramLabel = "URL",
            description = "With --url: HTTP URLs of the coordinators, whose CPU time then counts too.")
    List<URI> coordinatorUrls = new ArrayList<>();

    @Option(names = "--keep-data", description = "Keep the benchmark's database on an existing cluster.")
    boolean keepData;

    @Option(names = "--tablet-per-bucket", description = "Create the tables with shared_tablets = false.")
    boolean hasTabletPerBucket;

    @Mixin
    ClusterOptions clusterOptions = new ClusterOptions();

    @Override
    public Integer call() throws IOException {
        options.checkValues();
        if (connection.isSpecified()) {
            return runBenchmark(connection.createClientConfig(), connection.openLocalCluster());
        }
        getErrorOutput().println("Starting a temporary cluster...");
        try (var temporary = TemporaryCluster.start(clusterOptions)) {
            LocalCluster cluster = temporary.getCluster();
            return temporary.runKeepingFailure(
                    () -> runBenchmark(cluster.getClientConfig(), Optional.of(cluster)), getErrorOutput());
        }
    }

    private int runBenchmark(ClientConfig config, Optional<LocalCluster> localCluster) {
        List<URI> coordinators = localCluster
                .map(cluster -> cluster.getCoordinators().stream()
                        .map(LocalProcess::getHttpUrl)
                        .toList())
                .orElse(coordinatorUrls);
        try (var monitor = new ClusterMonitor(config, coordinators);
                var database = new SalesDatabase(config, !hasTabletPerBucket)) {
            SalesTable table = database.createTable("sales", options.getShape(), options.seed);
            var context = new BenchContext(
                    options, database, table, monitor, localCluster, createReport(monitor), getErrorOutput());
            if (options.diskState == DiskState.OLD) {
                context.requireLocalCluster().backUpDisks();
            }
            warmUp(context);
            if (options.utilization > 0) {
                setRateFromCapacity(context);
            }
            getErrorOutput().printf("Running scenario %s in database %s...%n", options.scenario, database.getName());
            options.scenario.run(context);
            context.closeNodeConnections();
            table.checkAllReplicas();
            if (!keepData && database.getWrongAnswerCount() == 0) {
                database.drop();
            }
            database.getFirstWrongAnswers().forEach(answer -> getOutput().println("Wrong answer: " + answer));
            context.report().addExpectingZero("wrongAnswerCount", database.getWrongAnswerCount());
            context.report().printTo(getOutput());
            return database.getWrongAnswerCount() == 0 ? 0 : 1;
        }
    }

    private void warmUp(BenchContext context) {
        if (!options.warmup.isPositive() || options.scenario == Scenario.RECONNECT_BURST) {
            return;
        }
        getErrorOutput().printf("Warming up for %d s...%n", options.warmup.toSeconds());
        runUnmeasured(context, "warmup", options.warmup);
    }

    private void setRateFromCapacity(BenchContext context) {
        getErrorOutput().println("Measuring the capacity...");
        double capacity = runUnmeasured(context, "capacity", CAPACITY_DURATION).getRatePerSecond();
        options.pushesPerSecond = options.utilization * capacity;
        context.report().addFigure("capacityLoadsPerSecond", capacity);
        context.report().addSetting("rate", options.pushesPerSecond);
    }

    /// Returns the pushes.
    private RequestSamples runUnmeasured(BenchContext context, String tableName, Duration duration) {
        SalesTable table = options.scenario.hasLatencyBaseline()
                ? context.table()
                : context.database().createTable(tableName, options.getShape(), ~options.seed);
        Traffic traffic = context.startTraffic(table, context.getNodeIndexes(), Long.MAX_VALUE);
        try (traffic) {
            traffic.runFor(duration);
        }
        if (!context.monitor().waitUntilSettled()) {
            getErrorOutput()
                    .printf("Table %s has not settled, so the measurement includes some of its work.%n", tableName);
        }
        return traffic.getPushes();
    }

    private BenchReport createReport(ClusterMonitor monitor) {
        var report = new BenchReport();
        report.addSetting("scenario", options.scenario.toString());
        report.addSetting("format", options.format.getOptionValue());
        report.addSetting("batchBytes", options.getShape().batchBytes());
        report.addSetting("bucketCount", options.getShape().bucketCount());
        report.addSetting("clientCount", options.getClientCount());
        report.addSetting("rate", options.pushesPerSecond);
        report.addSetting("queryRate", options.queriesPerSecond);
        report.addSetting("seed", options.seed);
        report.addSetting("processCount", monitor.getProcessCount());
        return report;
    }
}
