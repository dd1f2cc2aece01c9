package io.cinder.bench.compare;

import static com.google.common.base.Preconditions.checkState;
import static io.cinder.tools.support.UsageException.checkUsage;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.cinder.bench.history.ChangeGenerator;
import io.cinder.bench.history.KeyModel;
import io.cinder.bench.workload.RequestSample;
import io.cinder.bench.workload.RequestSamples;
import io.cinder.tools.cluster.ClusterOptions;
import io.cinder.tools.cluster.TemporaryCluster;
import io.cinder.tools.support.BaseCommand;
import io.cinder.tools.support.JsonText;
import io.cinder.tools.support.TextTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `cinder compare keys`. The engines run one after another, in new processes, and get the same changes.
@Command(
        name = "keys",
        description =
                "Apply the same upserts and deletes to a key table, a ReplacingMergeTree and a DuckDB table, and compare their answers and CPU time. The last line of output is JSON.")
final class CompareKeysCommand extends BaseCommand {
    private static final int ROUND_COUNT = 20;
    private static final List<Scan> SCANS = List.of(Scan.values());

    /// The queries of each round.
    private enum Scan {
        TOTALS(KeyModel.TOTALS, "TRUE", ""),
        GROUPS("status, SUM(amount)", "TRUE", "GROUP BY status ORDER BY status"),
        FILTERED("SUM(amount)", "store_id < 92", "");

        final String selectList;
        final String condition;
        final String lastClauses;

        Scan(String selectList, String condition, String lastClauses) {
            this.selectList = selectList;
            this.condition = condition;
            this.lastClauses = lastClauses;
        }
    }

    /// @param queriedChangesPerCpuSecond with the CPU time of the scans between them
    /// @param scanCpuMs the mean of each [Scan]
    /// @param scanP50Ms likewise
    private record Row(
            String setup,
            double changesPerCpuSecond,
            double queriedChangesPerCpuSecond,
            List<Double> scanCpuMs,
            List<Double> scanP50Ms) {}

    @Option(names = "--keys", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int keyCount = 20_000_000;

    @Option(names = "--batch-rows", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int batchRowCount = 10_000;

    @Option(
            names = "--round-batches",
            paramLabel = "N",
            description =
                    "The batches between two rounds of scans. Each phase has 20 rounds. Default: ${DEFAULT-VALUE}.")
    int roundBatchCount = 50;

    @Option(names = "--buckets", paramLabel = "N", description = "Of Cinder's table. Default: ${DEFAULT-VALUE}.")
    int bucketCount = 4;

    @Option(
            names = "--setups",
            split = ",",
            paramLabel = "NAME",
            description = "Of: ${COMPLETION-CANDIDATES}. Default: all.")
    List<KeySetup> setups = new ArrayList<>(List.of(KeySetup.values()));

    @Mixin
    PeerOptions peerOptions = new PeerOptions();

    @Mixin
    ClusterOptions clusterOptions = new ClusterOptions();

    /// Those of the first setup, by the number of batches before them.
    private final Map<List<Object>, List<List<String>>> expectedAnswers = new HashMap<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkUsage(
                keyCount > 0 && batchRowCount > 0 && roundBatchCount > 0,
                "--keys, --batch-rows and --round-batches must be positive");
        peerOptions.installPackages();
        var generator = new ChangeGenerator(new Random().nextLong(), 0, keyCount, batchRowCount, 1, 0);
        List<Row> rows = new ArrayList<>();
        Path file = Files.createTempFile("cinder-changes-", ".csv");
        try {
            for (KeySetup setup : setups) {
                rows.add(measureSetup(setup, generator, file));
                getErrorOutput().println("Measured " + rows.getLast());
            }
        } finally {
            Files.delete(file);
        }
        var table = new TextTable(List.of("Setup", "Changes/CPU-s", "With scans", "Scan CPU ms", "Scan p50 ms"));
        rows.forEach(row -> table.addRow(List.of(
                row.setup(),
                Measurement.formatFigure(row.changesPerCpuSecond()),
                Measurement.formatFigure(row.queriedChangesPerCpuSecond()),
                String.join(" / ", Lists.transform(row.scanCpuMs(), Measurement::formatFigure)),
                String.join(" / ", Lists.transform(row.scanP50Ms(), Measurement::formatFigure)))));
        table.printTo(getOutput());
        getOutput().println(JsonText.formatLine(rows));
        return 0;
    }

    private Row measureSetup(KeySetup setup, ChangeGenerator generator, Path file) throws IOException {
        if (setup == KeySetup.CLICKHOUSE || setup == KeySetup.DUCKDB) {
            try (Engine engine = setup == KeySetup.CLICKHOUSE
                    ? new ClickHouseEngine(peerOptions.packageDirectory)
                    // One thread uses the least CPU.
                    : new DuckDbEngine(peerOptions.packageDirectory, 1)) {
                return new Run(setup, engine, generator, file).measurePhases();
            }
        }
        try (var temporary = TemporaryCluster.start(clusterOptions);
                var engine = new CinderEngine(temporary.getCluster(), 1)) {
            return new Run(setup, engine, generator, file).measurePhases();
        }
    }

    private final class Run {
        private final KeySetup setup;
        private final Engine engine;
        private final ChangeGenerator generator;
        private final Path file;
        private final KeyModel model;
        private final double[] scanCpuSeconds = new double[SCANS.size()];
        private final ListMultimap<Scan, RequestSample> scanSamples = ArrayListMultimap.create();
        private int batchCount;

        Run(KeySetup setup, Engine engine, ChangeGenerator generator, Path file) {
            this.setup = setup;
            this.engine = engine;
            this.generator = generator;
            this.file = file;
            model = new KeyModel(generator);
        }

        Row measurePhases() throws IOException {
            setup.createTable(engine, bucketCount);
            for (int number = 1; number <= generator.countPreloadBatches(); number++) {
                loadBatch(-number);
            }
            // The first phase lets Cinder's JVMs compile, and leaves superseded rows in every engine.
            runPhase(/* hasScans= */ true);
            double changesPerCpuSecond = runPhase(/* hasScans= */ false);
            double queriedChangesPerCpuSecond = runPhase(/* hasScans= */ true);
            return new Row(
                    setup.name().toLowerCase(Locale.ROOT),
                    changesPerCpuSecond,
                    queriedChangesPerCpuSecond,
                    Arrays.stream(scanCpuSeconds)
                            .mapToObj(seconds -> 1000 * seconds / ROUND_COUNT)
                            .toList(),
                    SCANS.stream()
                            .map(scan -> new RequestSamples(scanSamples.get(scan)).getPercentileMillis(50))
                            .toList());
        }

        /// Returns the changes per CPU-second, until the merges have ended.
        private double runPhase(boolean hasScans) throws IOException {
            Arrays.fill(scanCpuSeconds, 0);
            scanSamples.clear();
            double startSeconds = engine.getCpuSeconds();
            for (int round = 0; round < ROUND_COUNT; round++) {
                for (int index = 0; index < roundBatchCount; index++) {
                    loadBatch(batchCount++);
                }
                for (int index = 0; hasScans && index < scanCpuSeconds.length; index++) {
                    // The first scan of a round also meets the merges of its loads.
                    int scanIndex = (round + index) % scanCpuSeconds.length;
                    scanCpuSeconds[scanIndex] += runScan(SCANS.get(scanIndex));
                }
            }
            engine.waitUntilSettled();
            return (double) ROUND_COUNT * roundBatchCount * batchRowCount / (engine.getCpuSeconds() - startSeconds);
        }

        private void loadBatch(int batchIndex) throws IOException {
            setup.loadBatch(engine, generator, batchIndex, file);
            model.applyBatch(batchIndex);
        }

        /// Returns the CPU time that the engine has used meanwhile.
        private double runScan(Scan scan) {
            double startSeconds = engine.getCpuSeconds();
            long startNanos = System.nanoTime();
            List<List<String>> answer =
                    engine.executeStatement(setup.formatQuery(scan.selectList, scan.condition, scan.lastClauses));
            scanSamples.put(scan, RequestSample.ofInterval(startNanos, System.nanoTime()));
            double cpuSeconds = engine.getCpuSeconds() - startSeconds;
            List<List<String>> expected = scan == Scan.TOTALS
                    ? List.of(Splitter.on(',').splitToList(model.formatTotals()))
                    : expectedAnswers.computeIfAbsent(List.of(batchCount, scan), _ -> answer);
            checkState(answer.equals(expected), "%s answered %s with %s, expected %s", setup, scan, answer, expected);
            return cpuSeconds;
        }
    }
}
