package io.cinder.bench.scenario;

import static io.cinder.tools.support.UsageException.checkUsage;
import static java.util.Objects.requireNonNull;

import com.google.common.math.Quantiles;
import io.cinder.bench.workload.BodyFormat;
import io.cinder.bench.workload.ReceiptBatch;
import io.cinder.bench.workload.SalesGenerator;
import io.cinder.client.CinderClient;
import io.cinder.tools.cluster.ConnectionOptions;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.BaseCommand;
import io.cinder.tools.support.RawHttpClient;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.TaskGroup;
import io.cinder.tools.support.UsageException;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `cinder bench receipts`: compares pushes with a child table to flat pushes of the same rows, in alternating
/// rounds.
@Command(
        name = "receipts",
        description =
                "Compare nested receipts with the same rows as flat JSON, on a local cluster, and check the totals. The last line of output is JSON.")
public final class ReceiptsCommand extends BaseCommand {
    private static final double MIN_CPU_EFFICIENCY = 0.7;
    private static final double MAX_P99_RATIO = 1.25;

    /// Batches are generated in advance and repeated, because formatting them takes longer than loading them.
    private static final int PREPARED_RECEIPT_COUNT = 200_000;

    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);

    private enum Form {
        /// One push into both tables.
        NESTED,
        /// One push for each table: the baseline of the CPU time.
        FLAT,
        /// One push of the lines alone: the baseline of the latency.
        LINES
    }

    private static final class Totals {
        final List<Double> latenciesMillis = Collections.synchronizedList(new ArrayList<>());
        final LongAdder rowCount = new LongAdder();
        double cpuSeconds;

        double getPercentileMillis(int percent) {
            return Quantiles.percentiles().index(percent).compute(latenciesMillis);
        }

        double getRowsPerCpuSecond() {
            return rowCount.sum() / cpuSeconds;
        }
    }

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(
            names = "--receipts",
            paramLabel = "N",
            description = "In each batch, with 6.5 lines each. Default: ${DEFAULT-VALUE}.")
    int receiptCount = 2_000;

    @Option(names = "--clients", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int clientCount = 8;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description =
                    "Batches a second, at which it compares latencies. Without it, the clients send as fast as they can, and it compares CPU times.")
    double batchesPerSecond = Double.POSITIVE_INFINITY;

    @Option(names = "--duration", paramLabel = "DURATION", description = "Of each form in each round. Default: 5s.")
    Duration duration = Duration.ofSeconds(5);

    @Option(
            names = "--rounds",
            paramLabel = "N",
            description = "After one that is not measured. Default: ${DEFAULT-VALUE}.")
    int roundCount = 3;

    private final String database = "bench_receipts_" + Long.toHexString(new Random().nextLong());
    private final AtomicLong lastBatchIndex = new AtomicLong();
    private final LongAdder headerCents = new LongAdder();
    private final LongAdder lineCents = new LongAdder();
    private List<ReceiptBatch> batches = List.of();

    @Override
    public Integer call() throws IOException {
        checkUsage(
                receiptCount > 0 && clientCount > 0 && batchesPerSecond > 0 && roundCount > 0,
                "--receipts, --clients, --rate and --rounds must be positive");
        LocalCluster cluster =
                connection.openLocalCluster().orElseThrow(() -> new UsageException("This benchmark needs --dir"));
        var generator = new SalesGenerator(new Random().nextLong(), BodyFormat.JSON, 2_000 * receiptCount);
        batches = LongStream.range(0, Math.ceilDiv(PREPARED_RECEIPT_COUNT, receiptCount))
                .parallel()
                .mapToObj(index -> ReceiptBatch.generateBatch(generator.openCursor(index), receiptCount))
                .toList();
        List<URI> coordinators =
                cluster.getCoordinators().stream().map(LocalProcess::getHttpUrl).toList();
        try (var client = new CinderClient(cluster.getClientConfig());
                var monitor = new ClusterMonitor(cluster.getClientConfig(), coordinators)) {
            client.executeStatement(null, "CREATE DATABASE " + database);
            Map.of("receipts", ReceiptBatch.HEADER_COLUMNS, "receipt_lines", ReceiptBatch.LINE_COLUMNS)
                    .forEach((table, columns) -> client.executeStatement(
                            database,
                            "CREATE TABLE %s (%s) DUPLICATE KEY (store_id, receipt_id) DISTRIBUTED BY HASH (receipt_id)"
                                    .formatted(table, columns)));

            List<Form> forms = List.of(Form.NESTED, hasRate() ? Form.LINES : Form.FLAT);
            Map<Form, Totals> totals = new EnumMap<>(Form.class);
            for (int round = 0; round <= roundCount; round++) {
                for (Form form : round % 2 == 0 ? forms : forms.reversed()) {
                    runPhase(
                            cluster,
                            monitor,
                            form,
                            round == 0 ? new Totals() : totals.computeIfAbsent(form, _ -> new Totals()));
                }
            }
            boolean isCorrect = hasTotal(client, "SUM(total) FROM receipts", headerCents)
                    && hasTotal(client, "SUM(amount) FROM receipt_lines", lineCents);
            if (isCorrect) {
                client.executeStatement(null, "DROP DATABASE %s FORCE".formatted(database));
            }
            printReport(totals, isCorrect);
            return isCorrect ? 0 : 1;
        }
    }

    private boolean hasRate() {
        return Double.isFinite(batchesPerSecond);
    }

    /// Without a rate, the CPU time includes the merges that follow the pushes.
    private void runPhase(LocalCluster cluster, ClusterMonitor monitor, Form form, Totals totals) {
        double startCpuSeconds = monitor.fetchAllMetrics().getCpuSeconds();
        long startNanos = System.nanoTime();
        var startedCount = new AtomicLong();
        try (var clients = new TaskGroup(Thread.ofPlatform().factory())) {
            for (int index = 0; index < clientCount; index++) {
                RawHttpClient node = cluster.getNodes()
                        .get(index % cluster.getNodes().size())
                        .getHttpClient();
                clients.startTask(() -> {
                    while (System.nanoTime() - startNanos < duration.toNanos()) {
                        long scheduledNanos = !hasRate()
                                ? System.nanoTime()
                                : startNanos + (long) (startedCount.getAndIncrement() * 1e9 / batchesPerSecond);
                        Waits.sleepUntil(scheduledNanos);
                        totals.rowCount.add(pushBatch(node, form));
                        totals.latenciesMillis.add((System.nanoTime() - scheduledNanos) / 1e6);
                    }
                });
            }
        }
        if (!hasRate() && !monitor.waitUntilSettled()) {
            getErrorOutput().println("The merges have not settled, so the next form is charged for some of them.");
        }
        totals.cpuSeconds += monitor.fetchAllMetrics().getCpuSeconds() - startCpuSeconds;
    }

    /// Returns the number of rows.
    private long pushBatch(RawHttpClient node, Form form) {
        long batchIndex = lastBatchIndex.incrementAndGet();
        ReceiptBatch batch = batches.get((int) (batchIndex % batches.size()));
        BiFunction<String, ByteBuffer, RawRequest> createPush =
                (table, body) -> RawRequest.ofPush(database, table, table + batchIndex, body.duplicate())
                        .withHeader("format", "json");
        RawRequest lines = createPush.apply("receipt_lines", batch.lines());
        List<RawRequest> pushes = switch (form) {
            case NESTED ->
                List.of(createPush
                        .apply("receipts", batch.nested())
                        .withHeader("child-tables", "receipt_lines=$.lines")
                        .withHeader("parent-keys", ReceiptBatch.PARENT_KEYS)
                        .withHeader("element-index", "line_no"));
            case FLAT -> List.of(createPush.apply("receipts", batch.headers()), lines);
            case LINES -> List.of(lines);
        };
        pushes.forEach(push -> node.sendRequest(push, REQUEST_TIMEOUT).requireSuccess(push.target()));
        lineCents.add(batch.amountCents());
        headerCents.add(form == Form.LINES ? 0 : batch.amountCents());
        return (long) batch.lineCount() + (form == Form.LINES ? 0 : receiptCount);
    }

    private boolean hasTotal(CinderClient client, String query, LongAdder expectedCents) {
        Object total = client.executeQuery(database, "SELECT " + query)
                .rows()
                .getFirst()
                .getFirst();
        return new BigDecimal(String.valueOf(total)).compareTo(BigDecimal.valueOf(expectedCents.sum(), 2)) == 0;
    }

    private void printReport(Map<Form, Totals> totals, boolean isCorrect) {
        var report = new BenchReport();
        report.addSetting("receiptsPerBatch", receiptCount);
        totals.forEach((form, formTotals) -> {
            String prefix = form.name().toLowerCase(Locale.ROOT);
            report.addCount(prefix + "BatchCount", formTotals.latenciesMillis.size());
            report.addFigure(prefix + "RowsPerCpuSecond", formTotals.getRowsPerCpuSecond());
            report.addFigure(prefix + "P50Ms", formTotals.getPercentileMillis(50));
            report.addFigure(prefix + "P99Ms", formTotals.getPercentileMillis(99));
        });
        Totals nested = requireNonNull(totals.get(Form.NESTED));
        if (!hasRate()) {
            report.addWithMinimum(
                    "cpuEfficiency",
                    nested.getRowsPerCpuSecond()
                            / requireNonNull(totals.get(Form.FLAT)).getRowsPerCpuSecond(),
                    MIN_CPU_EFFICIENCY);
        } else {
            report.addWithMaximum(
                    "p99Ratio",
                    nested.getPercentileMillis(99)
                            / requireNonNull(totals.get(Form.LINES)).getPercentileMillis(99),
                    MAX_P99_RATIO);
        }
        report.addExpectingZero("wrongAnswerCount", isCorrect ? 0 : 1);
        report.printTo(getOutput());
    }
}
