package io.cinder.bench.compare;

import static com.google.common.base.Preconditions.checkState;
import static io.cinder.tools.support.UsageException.checkUsage;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Streams;
import io.cinder.tools.cluster.ClusterOptions;
import io.cinder.tools.cluster.TemporaryCluster;
import io.cinder.tools.support.BaseCommand;
import io.cinder.tools.support.JsonText;
import io.cinder.tools.support.Quantities;
import io.cinder.tools.support.TextTable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `cinder compare dashboards`. The engines run one after another, in new processes.
@Command(
        name = "dashboards",
        description =
                "Run dashboard queries of random stores on the summaries of Cinder and ClickHouse, and compare their answers and CPU time. The last line of output is JSON.")
final class DashboardsCommand extends BaseCommand {
    private static final int BATCH_BYTES = 20_000_000;
    private static final int LIVE_BATCH_BYTES = 1_000_000;
    private static final int LIVE_BATCH_COUNT = 100;

    /// Native code needs only its caches warmed.
    private static final int PEER_WARMUP_DIVISOR = 6;

    private record Row(
            String setup,
            double queriesPerCpuSecond,
            double liveQueriesPerCpuSecond,
            double liveP50Ms,
            double trivialQueryCpuMs) {}

    @Option(
            names = "--total-size",
            converter = Quantities.SizeConverter.class,
            defaultValue = "2GB",
            paramLabel = "SIZE",
            description = "The sales of one day that are loaded first.")
    long totalBytes;

    @Option(
            names = "--setups",
            split = ",",
            paramLabel = "NAME",
            description = "Of: ${COMPLETION-CANDIDATES}. Default: all.")
    List<DashboardSetup> setups = new ArrayList<>(List.of(DashboardSetup.values()));

    @Option(
            names = "--clients",
            paramLabel = "COUNT",
            description = "Concurrent clients of Cinder. ClickHouse has one.")
    int clientCount = 8;

    @Option(
            names = "--duration",
            defaultValue = "15s",
            paramLabel = "DURATION",
            description = "Of each measured phase.")
    Duration duration = Duration.ZERO;

    @Option(
            names = "--warmup",
            defaultValue = "30s",
            paramLabel = "DURATION",
            description = "Unmeasured queries before each phase, which let Cinder's JVMs compile.")
    Duration warmup = Duration.ZERO;

    @Mixin
    PeerOptions peerOptions = new PeerOptions();

    @Mixin
    ClusterOptions clusterOptions = new ClusterOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkUsage(clientCount > 0, "--clients=%s is not positive", clientCount);
        checkUsage(totalBytes > 0, "--total-size=%s is not positive", totalBytes);
        checkUsage(duration.isPositive(), "--duration=%s is not positive", duration);
        peerOptions.installPackages();
        var workload = new Workload(
                "dashboards",
                TableShape.SALES.withDatePartitions(),
                FileEncoding.CSV,
                BATCH_BYTES,
                Math.toIntExact(Math.ceilDiv(totalBytes, BATCH_BYTES)));
        List<Row> rows = new ArrayList<>();
        List<String> expectedAnswers = null;
        try (BatchFiles files = peerOptions.generateFiles(createFileWorkload(BATCH_BYTES, workload.batchCount()));
                BatchFiles liveFiles =
                        peerOptions.generateFiles(createFileWorkload(LIVE_BATCH_BYTES, LIVE_BATCH_COUNT))) {
            for (DashboardSetup setup : setups) {
                DashboardRun.Result result =
                        measureSetup(setup, engine -> new DashboardRun(engine, setup, workload, files, liveFiles));
                expectedAnswers = requireNonNullElse(expectedAnswers, result.answers());
                Streams.forEachPair(
                        expectedAnswers.stream(),
                        result.answers().stream(),
                        (expected, actual) -> checkState(
                                actual.equals(expected),
                                "%s answered %s, but %s answered %s",
                                setup,
                                actual,
                                setups.getFirst(),
                                expected));
                rows.add(new Row(
                        setup.name().toLowerCase(Locale.ROOT),
                        result.queriesPerCpuSecond(),
                        result.liveQueriesPerCpuSecond(),
                        result.liveP50Ms(),
                        result.trivialQueryCpuMs()));
                getErrorOutput().println("Measured " + rows.getLast());
            }
        }
        var table = new TextTable(List.of("Setup", "Queries/CPU-s", "Beside loads", "p50 ms", "SELECT 1, CPU ms"));
        rows.forEach(row -> table.addRow(Stream.concat(
                        Stream.of(row.setup()),
                        Stream.of(
                                        row.queriesPerCpuSecond(),
                                        row.liveQueriesPerCpuSecond(),
                                        row.liveP50Ms(),
                                        row.trivialQueryCpuMs())
                                .map(Measurement::formatFigure))
                .toList()));
        table.printTo(getOutput());
        getOutput().println(JsonText.formatLine(rows));
        return 0;
    }

    private static Workload createFileWorkload(int batchBytes, int batchCount) {
        return new Workload("files", TableShape.SALES, FileEncoding.CSV, batchBytes, batchCount);
    }

    private DashboardRun.Result measureSetup(DashboardSetup setup, Function<Engine, DashboardRun> createRun)
            throws IOException {
        if (setup != DashboardSetup.CINDER_VIEWS) {
            try (var engine = new ClickHouseEngine(peerOptions.packageDirectory)) {
                return createRun.apply(engine).measure(warmup.dividedBy(PEER_WARMUP_DIVISOR), duration);
            }
        }
        try (var temporary = TemporaryCluster.start(clusterOptions);
                var engine = new CinderEngine(temporary.getCluster(), clientCount)) {
            return createRun.apply(engine).measure(warmup, duration);
        }
    }
}
