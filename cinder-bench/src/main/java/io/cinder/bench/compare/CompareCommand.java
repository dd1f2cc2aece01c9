package io.cinder.bench.compare;

import static io.cinder.tools.support.UsageException.checkUsage;

import io.cinder.tools.cluster.ClusterOptions;
import io.cinder.tools.cluster.TemporaryCluster;
import io.cinder.tools.support.BaseCommand;
import io.cinder.tools.support.JsonText;
import io.cinder.tools.support.TextTable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `cinder compare`. The engines run one after another, each in new processes for each workload.
@Command(
        name = "compare",
        subcommands = {DashboardsCommand.class, CompareKeysCommand.class},
        description =
                "Load the same files into Cinder, ClickHouse and DuckDB, and compare CPU, latency and size. It needs Node.js and npm. The last line of output is JSON.")
public final class CompareCommand extends BaseCommand {
    /// Native code needs only its caches and thread pools warmed.
    private static final Duration PEER_WARMUP = Duration.ofSeconds(1);

    enum Product {
        CINDER,
        CLICKHOUSE,
        DUCKDB
    }

    @Option(
            names = "--workloads",
            paramLabel = "REGEX",
            completionCandidates = WorkloadNames.class,
            description = "Selects among: ${COMPLETION-CANDIDATES}.")
    Pattern workloadPattern = Pattern.compile("csv-1mb|csv-10mb");

    @Option(names = "--engines", split = ",", paramLabel = "NAME", description = "Engines to run.")
    List<Product> products = new ArrayList<>(List.of(Product.values()));

    @Option(names = "--clients", paramLabel = "COUNT", description = "Concurrent clients of Cinder. A peer has one.")
    int clientCount = 1;

    @Option(
            names = "--scale",
            paramLabel = "FACTOR",
            description = "Multiplies the batch count of each workload, which has up to 1 GB.")
    double scaleFactor = 1;

    @Option(
            names = "--warmup",
            defaultValue = "20s",
            paramLabel = "DURATION",
            description = "Unmeasured load that lets Cinder's JVMs compile.")
    Duration warmup = Duration.ZERO;

    @Mixin
    PeerOptions peerOptions = new PeerOptions();

    @Mixin
    ClusterOptions clusterOptions = new ClusterOptions();

    private final List<Measurement> measurements = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<Workload> workloads = Workload.ALL.stream()
                .filter(workload -> workloadPattern.matcher(workload.name()).matches())
                .map(workload -> workload.scaleBatchCount(scaleFactor))
                .toList();
        checkUsage(!workloads.isEmpty(), "--workloads=%s matches no workload", workloadPattern);
        checkUsage(clientCount > 0, "--clients=%s is not positive", clientCount);
        checkUsage(scaleFactor > 0, "--scale=%s is not positive", scaleFactor);
        peerOptions.installPackages();
        for (Workload workload : workloads) {
            try (BatchFiles files = peerOptions.generateFiles(workload)) {
                for (Product product : products) {
                    measureProduct(product, workload, files);
                }
            }
        }
        var table = new TextTable(Measurement.HEADER);
        measurements.forEach(measurement -> table.addRow(measurement.formatRow()));
        table.printTo(getOutput());
        getOutput().println(JsonText.formatLine(measurements));
        return 0;
    }

    private void measureProduct(Product product, Workload workload, BatchFiles files) throws IOException {
        switch (product) {
            case CINDER -> {
                try (var temporary = TemporaryCluster.start(clusterOptions)) {
                    measureEngine(new CinderEngine(temporary.getCluster(), clientCount), workload, files, warmup);
                }
            }
            case CLICKHOUSE ->
                measureEngine(new ClickHouseEngine(peerOptions.packageDirectory), workload, files, PEER_WARMUP);
            case DUCKDB -> {
                // One thread uses the least CPU, and all threads give the lowest latency.
                for (int threadCount : new int[] {1, Runtime.getRuntime().availableProcessors()}) {
                    measureEngine(
                            new DuckDbEngine(peerOptions.packageDirectory, threadCount), workload, files, PEER_WARMUP);
                }
            }
        }
    }

    private void measureEngine(Engine engine, Workload workload, BatchFiles files, Duration engineWarmup) {
        try (engine) {
            Measurement measurement = new EngineRun(engine, workload, files).measure(engineWarmup);
            getErrorOutput().println("Measured " + String.join(" | ", measurement.formatRow()));
            measurements.add(measurement);
        }
    }

    static final class WorkloadNames implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return Workload.ALL.stream().map(Workload::name).iterator();
        }
    }
}
