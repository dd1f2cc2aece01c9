package io.cinder.bench.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.cinder.bench.history.Digest;
import io.cinder.bench.history.HistoryEvent;
import io.cinder.bench.workload.KafkaFeed;
import io.cinder.client.CinderClient;
import io.cinder.core.error.ErrorCode;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.RemoteFileLoad;
import io.cinder.tools.support.TaskGroup;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Loads receipts into a table of headers and one of lines, by each kind of load into several tables, and reads
/// both tables in one query on every replica. Nested input also has a receipt with an invalid line, which must
/// load nowhere.
///
/// A load is retried until it succeeds, also after the run has ended.
final class ReceiptWorkload implements Workload {
    private static final Map<String, String> NESTED_OPTIONS = Map.of(
            "format",
            "json",
            "child_tables",
            "receipt_lines=$.lines",
            "parent_keys",
            "batch_id",
            "max_filter_ratio",
            "0.5");

    private static final int MAX_RECEIPT_COUNT = 20;
    private static final int MAX_LINE_COUNT = 5;
    private static final int MAX_IDLE_MILLIS = 600;

    /// Keeps the history linear in the duration of the run.
    private static final int RECENT_BATCH_COUNT = 30;

    /// @param lineAmounts those of each receipt
    private record Batch(long id, List<List<Integer>> lineAmounts) {
        String getLabel() {
            return "receipts-" + id;
        }

        Digest computeDigest() {
            IntSummaryStatistics lines = lineAmounts.stream()
                    .flatMap(List::stream)
                    .mapToInt(amount -> amount)
                    .summaryStatistics();
            return new Digest(lines.getCount(), lines.getSum());
        }

        String formatHeaders() {
            return lineAmounts.stream()
                    .map(amounts -> "%d,%d,%d\n".formatted(id, amounts.size(), sumAmounts(amounts)))
                    .collect(Collectors.joining());
        }

        String formatLines() {
            return lineAmounts.stream()
                    .flatMap(List::stream)
                    .map(amount -> id + "," + amount + "\n")
                    .collect(Collectors.joining());
        }

        String formatNested() {
            return Stream.concat(
                            lineAmounts.stream().map(amounts -> formatReceipt(amounts, sumAmounts(amounts))),
                            Stream.of(formatReceipt(List.of(1, 0.5), 1)))
                    .collect(Collectors.joining());
        }

        private String formatReceipt(List<? extends Number> amounts, int total) {
            String lines = amounts.stream()
                    .map(amount -> "{\"amount\":" + amount + "}")
                    .collect(Collectors.joining(","));
            return "{\"batch_id\":%d,\"line_count\":%d,\"total\":%d,\"lines\":[%s]}\n"
                    .formatted(id, amounts.size(), total, lines);
        }

        private static int sumAmounts(List<Integer> amounts) {
            return amounts.stream().mapToInt(amount -> amount).sum();
        }
    }

    private final VerifyContext context;
    private final RetryingRequests requests;
    private final Optional<Path> importDirectory;
    private final @Nullable String kafkaBrokers;
    private final AtomicLong lastBatchId = new AtomicLong();

    ReceiptWorkload(VerifyContext context, Optional<Path> importDirectory, @Nullable String kafkaBrokers) {
        this.context = context;
        this.requests = new RetryingRequests(context);
        this.importDirectory = importDirectory;
        this.kafkaBrokers = kafkaBrokers;
    }

    @Override
    public void startClients(TaskGroup clients, SplittableRandom random) {
        for (String table : List.of(
                "receipts (batch_id BIGINT NOT NULL, line_count INT, total INT)",
                "receipt_lines (batch_id BIGINT NOT NULL, amount INT)")) {
            String sql = "CREATE TABLE IF NOT EXISTS %s PROPERTIES ('replication_num' = '%d')"
                    .formatted(table, ReadWorkload.REPLICA_COUNT);
            requests.sendUntilSuccess(RawRequest.ofSql(VerifyBatch.DATABASE, sql), random);
        }
        startWriter(clients, random.split(), "push", this::pushBatch);
        startWriter(clients, random.split(), "transaction", this::runTransaction);
        importDirectory.ifPresent(directory -> startWriter(
                clients, random.split(), "files", (batch, writerRandom) -> loadFiles(directory, batch, writerRandom)));
        IntStream.range(0, ReadWorkload.REPLICA_COUNT)
                .forEach(replicaNumber -> requests.startClient(
                        clients,
                        random.split(),
                        MAX_IDLE_MILLIS,
                        readerRandom -> readBatches(
                                lastBatchId.get() - RECENT_BATCH_COUNT,
                                replicaNumber,
                                query -> requests.sendRequest(query, readerRandom))));
        if (kafkaBrokers != null) {
            startProducer(clients, random.split(), kafkaBrokers);
        }
    }

    /// Reads all batches from every replica. Each read must succeed.
    void readFinalState() {
        for (int replicaNumber = 0; replicaNumber < ReadWorkload.REPLICA_COUNT; replicaNumber++) {
            readBatches(0, replicaNumber, query -> requests.sendUntilSuccess(query, new SplittableRandom()));
        }
    }

    private void startWriter(
            TaskGroup clients, RandomGenerator random, String kind, BiConsumer<Batch, RandomGenerator> load) {
        requests.startClient(clients, random, MAX_IDLE_MILLIS, _ -> {
            Batch batch = createBatch(random);
            long startNanos = System.nanoTime();
            load.accept(batch, random);
            recordWrite(startNanos, kind, batch);
        });
    }

    /// Each batch is one message. All count as acknowledged once the job has caught up.
    private void startProducer(TaskGroup clients, RandomGenerator random, String brokers) {
        var client = new CinderClient(context.getClientConfig());
        var feed = new KafkaFeed(brokers, 2, client, VerifyBatch.DATABASE, "receipts", NESTED_OPTIONS);
        clients.startTask(() -> {
            try (client;
                    feed) {
                long startNanos = System.nanoTime();
                List<Batch> batches = new ArrayList<>();
                while (context.isRunning()) {
                    batches.add(createBatch(random));
                    feed.sendRecord(
                            random.nextInt(2), batches.getLast().formatNested().getBytes(UTF_8));
                    context.sleepBetweenRequests(random.nextInt(MAX_IDLE_MILLIS));
                }
                feed.waitUntilLoaded(RetryingRequests.RETRY_TIMEOUT);
                batches.forEach(batch -> recordWrite(startNanos, "kafka", batch));
            }
        });
    }

    private Batch createBatch(RandomGenerator random) {
        return new Batch(
                lastBatchId.incrementAndGet(),
                Stream.generate(() -> random.ints(random.nextInt(1, MAX_LINE_COUNT + 1), 1, 10_000)
                                .boxed()
                                .toList())
                        .limit(random.nextInt(1, MAX_RECEIPT_COUNT + 1))
                        .toList());
    }

    private void recordWrite(long startNanos, String kind, Batch batch) {
        context.recordEvent(
                startNanos,
                interval -> new HistoryEvent.ReceiptWrite(interval, kind, batch.id(), batch.computeDigest()));
    }

    /// Sends some batches twice, as a gateway does that has missed the answer.
    private void pushBatch(Batch batch, RandomGenerator random) {
        RawRequest push = RawRequest.ofPush(
                VerifyBatch.DATABASE, "receipts", batch.getLabel(), UTF_8.encode(batch.formatNested()));
        for (int count = random.nextInt(1, 3); count > 0; count--) {
            requests.sendUntilSuccess(
                    new RawRequest(push.method(), push.target(), NESTED_OPTIONS, push.body()), random);
        }
    }

    /// Begins again under a new label after any failure before the commit, and repeats the commit until it has an
    /// outcome.
    private void runTransaction(Batch batch, RandomGenerator random) {
        var attemptCount = new AtomicInteger();
        Waits.waitUntil("the transaction of batchId=" + batch.id() + " commits", RetryingRequests.RETRY_TIMEOUT, () -> {
            String label = batch.getLabel() + "-" + attemptCount.incrementAndGet();
            BiFunction<String, String, String> loadRows = (table, rows) -> sendStep("load", label, table, rows, random);
            if (!sendStep("begin", label, "", "", random).equals("OK")
                    || !loadRows.apply("receipts", batch.formatHeaders()).equals("OK")
                    || !loadRows.apply("receipt_lines", batch.formatLines()).equals("OK")) {
                return false;
            }
            var outcome = new AtomicReference<>("");
            Waits.waitUntil("label " + label + " is closed", RetryingRequests.RETRY_TIMEOUT, () -> {
                outcome.set(sendStep("commit", label, "", "", random));
                return List.of("OK", ErrorCode.TRANSACTION_ABORTED.name()).contains(outcome.get());
            });
            return "OK".equals(outcome.get());
        });
    }

    /// Returns `OK`, an error code, or the empty string without an answer.
    private String sendStep(String step, String label, String table, String rows, RandomGenerator random) {
        Map<String, String> headers = Map.of(
                "db",
                VerifyBatch.DATABASE,
                "label",
                label,
                "table",
                table,
                "transaction_type",
                "multi",
                "column_separator",
                ",",
                "timeout",
                "30");
        RawResponse response = requests.sendRequest(
                new RawRequest(
                        step.equals("load") ? "PUT" : "POST", "/api/transaction/" + step, headers, UTF_8.encode(rows)),
                random);
        if (response.status() != HttpURLConnection.HTTP_OK) {
            return "";
        }
        JsonNode body = response.parseJson();
        return body.path("ErrorCode").asText(body.path("Status").asText());
    }

    /// Loads one nested file or two flat ones. A submission is repeated until its label is committed.
    private void loadFiles(Path directory, Batch batch, RandomGenerator random) {
        Path files = directory.resolve(batch.getLabel());
        try {
            Files.createDirectories(files);
            Files.writeString(files.resolve("nested.json"), batch.formatNested());
            Files.writeString(files.resolve("headers.csv"), batch.formatHeaders());
            Files.writeString(files.resolve("lines.csv"), batch.formatLines());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        String descriptions = random.nextBoolean()
                ? "DATA INFILE ('file://%s/nested.json') INTO TABLE receipts) PROPERTIES ('split_size' = '1000', %s)"
                        .formatted(files, RemoteFileLoad.formatProperties(NESTED_OPTIONS))
                : "DATA INFILE ('file://%s/headers.csv') INTO TABLE receipts, DATA INFILE ('file://%1$s/lines.csv') INTO TABLE receipt_lines)"
                        .formatted(files);
        var submission =
                RawRequest.ofSql(VerifyBatch.DATABASE, "LOAD LABEL `%s` (%s".formatted(batch.getLabel(), descriptions));
        Waits.waitUntil("the files of batchId=" + batch.id() + " are loaded", RetryingRequests.RETRY_TIMEOUT, () -> {
            context.sleepBetweenRequests(random.nextInt(MAX_IDLE_MILLIS));
            return requests.sendUntilSuccess(submission, random).body().contains("Label Already Exists");
        });
    }

    private void readBatches(long minBatchId, int replicaNumber, Function<RawRequest, RawResponse> sender) {
        String sql = """
                SELECT 0, batch_id, SUM(line_count), SUM(total) FROM receipts WHERE batch_id >= %d GROUP BY batch_id UNION ALL
                SELECT 1, batch_id, COUNT(*), SUM(amount) FROM receipt_lines WHERE batch_id >= %1$d GROUP BY batch_id""".formatted(minBatchId);
        requests.recordRead(sql, replicaNumber, sender, (interval, body) -> {
            List<Map<Long, Digest>> digests = List.of(new TreeMap<>(), new TreeMap<>());
            for (JsonNode row : body.required("rows")) {
                digests.get(row.get(0).asInt())
                        .put(
                                row.get(1).asLong(),
                                new Digest(row.get(2).asLong(), row.get(3).asLong()));
            }
            return new HistoryEvent.ReceiptRead(
                    interval, body.required("snapshot").asLong(), minBatchId, digests.getFirst(), digests.getLast());
        });
    }
}
