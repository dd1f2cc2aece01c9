package io.cinder.bench.distributed;

import static io.cinder.tools.support.UsageException.checkUsage;

import io.cinder.bench.workload.BodyFormat;
import io.cinder.bench.workload.SalesDatabase;
import io.cinder.bench.workload.SalesTable;
import io.cinder.client.ClientConfig;
import io.cinder.client.NodeShares;
import io.cinder.tools.cluster.ConnectionOptions;
import io.cinder.tools.support.BaseCommand;
import io.cinder.tools.support.Quantities;
import io.cinder.tools.support.TaskGroup;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `cinder bench drive`: one client of a run.
@Command(
        name = "drive",
        description = "Run one client's share of a schedule of phases, and record its requests for `bench report`.")
public final class DriveCommand extends BaseCommand {
    /// Long enough to create the tables and to generate the first batches.
    private static final Duration DEFAULT_START_DELAY = Duration.ofSeconds(3);

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Mixin
    ClientGroupOptions clients = new ClientGroupOptions();

    @Option(
            names = "--phase",
            required = true,
            converter = Phase.Converter.class,
            paramLabel = "SETTINGS",
            description = "One phase, with the rates of all clients together: " + Phase.SYNTAX + ".")
    List<Phase> phases = new ArrayList<>();

    @Option(names = "--output", required = true, paramLabel = "FILE", description = "The log of this client.")
    Path output = Path.of("");

    @Option(
            names = "--start-time",
            paramLabel = "SECONDS",
            description = "When all clients start the first phase, in seconds since the epoch.")
    @Nullable
    Long startEpochSecond;

    @Option(names = "--database", paramLabel = "NAME", description = "It is kept. Default: ${DEFAULT-VALUE}.")
    String databaseName = "retail_bench";

    @Option(
            names = "--day",
            paramLabel = "DATE",
            description = "The live day. Files have the day before it. Default: ${DEFAULT-VALUE}.")
    LocalDate day = LocalDate.of(2027, 1, 8);

    @Option(
            names = "--day-length",
            paramLabel = "DURATION",
            description =
                    "Start the next day this often. Client 0 scans each ended day and file load, and drops it with FORCE.")
    @Nullable
    Duration dayLength;

    @Option(names = "--buckets", paramLabel = "N", description = "Default: one for each node.")
    @Nullable
    Integer bucketCount;

    @Option(names = "--views", description = "Create materialized views for top-products, store-hours and categories.")
    boolean createsViews;

    @Option(
            names = "--batch-size",
            converter = Quantities.SizeConverter.class,
            paramLabel = "SIZE",
            description = "The largest push. Default: 50MB.")
    long batchBytes = 50_000_000;

    @Option(
            names = "--size-spread",
            paramLabel = "RATIO",
            description = "The largest push divided by the smallest; sizes are log-uniform. Default: ${DEFAULT-VALUE}.")
    double sizeSpread = 50;

    @Option(names = "--timeout", paramLabel = "DURATION", description = "Of one request. Default: 10s.")
    Duration requestTimeout = Duration.ofSeconds(10);

    @Option(
            names = "--ignore-slow-nodes",
            description = "Send the same share of the requests to every node, as a plain HTTP client does.")
    boolean ignoresSlowNodes;

    @Option(
            names = "--choose-idle-nodes",
            description = "Ask three nodes before each large push, and take the least busy, as the Java client does.")
    boolean choosesIdleNodes;

    @Option(
            names = "--file-url",
            paramLabel = "URL",
            description = "Where the nodes reach `bench serve-files`. Default: ${DEFAULT-VALUE}.")
    URI fileUrl = URI.create("http://127.0.0.1:" + ServeFilesCommand.DEFAULT_PORT);

    @Mixin
    NightlyFiles.Options fileOptions = new NightlyFiles.Options();

    @Option(names = "--kafka", paramLabel = "HOST:PORT", description = "The brokers for phases with events.")
    @Nullable
    String kafkaBrokers;

    @Option(
            names = "--kafka-partitions",
            paramLabel = "N",
            description = "Divided among the clients, which each have a topic. Default: ${DEFAULT-VALUE}.")
    int kafkaPartitionCount = 8;

    @Override
    public Integer call() throws IOException {
        checkValues();
        ClientConfig config = connection.createClientConfig();
        List<URI> coordinators = clients.listCoordinatorUrls(connection);
        try (var log = new RunLog(output);
                var database = new SalesDatabase(config, databaseName, /* hasSharedTablets= */ true)) {
            var shape = new SalesTable.Shape(
                    bucketCount == null ? database.getNodeCount() : bucketCount, BodyFormat.CSV, 1, 1, 1);
            database.createTable(SalesQuery.TABLE, shape, 0);
            if (createsViews) {
                SalesQuery.listViewStatements()
                        .forEach(sql -> database.getClient().executeQuery(databaseName, sql));
            }
            long seed = new Random().nextLong();
            var start = new RunEvent.Start(
                    String.valueOf(startEpochSecond == null ? seed : startEpochSecond),
                    clients.count,
                    seed,
                    (int) batchBytes,
                    sizeSpread,
                    day.toEpochDay());
            log.appendEvent(start);
            try (var _ = new MetricsRecorder(config, coordinators, clients.index, clients.count, log)) {
                runPhases(
                        new ClientContext(
                                database,
                                log,
                                start,
                                requestTimeout,
                                ignoresSlowNodes ? null : new NodeShares(),
                                choosesIdleNodes),
                        shape);
            } catch (RuntimeException failure) {
                log.appendEvent(new RunEvent.Failure("Client %d failed: %s".formatted(clients.index, failure)));
                throw failure;
            } finally {
                database.getFirstWrongAnswers().forEach(answer -> log.appendEvent(new RunEvent.Failure(answer)));
            }
            return database.getWrongAnswerCount() == 0 ? 0 : 1;
        }
    }

    private void checkValues() {
        clients.checkValues();
        checkUsage(clients.count == 1 || startEpochSecond != null, "Several clients need --start-time");
        checkUsage(
                batchBytes > 0 && batchBytes <= 1_000_000_000 && sizeSpread >= 1,
                "Expected a --batch-size of up to 1GB, and a --size-spread of at least 1");
        checkUsage(
                dayLength == null || dayLength.compareTo(requestTimeout.multipliedBy(2)) > 0,
                "--day-length must exceed twice the --timeout");
        checkUsage(kafkaBrokers != null || !hasEvents(), "A phase with events needs --kafka");
    }

    private boolean hasEvents() {
        return phases.stream().anyMatch(phase -> phase.eventBytesPerSecond() > 0);
    }

    private void runPhases(ClientContext context, SalesTable.Shape shape) {
        var days = new LiveDays();
        var gateway = new GatewayClient(context, days);
        var dashboard = new DashboardClient(context, days);
        NightlyLoad nightlyLoad = clients.index == 0 && phases.stream().anyMatch(phase -> phase.fileCount() > 0)
                ? new NightlyLoad(context, fileOptions, fileUrl)
                : null;
        try (EventProducer events = kafkaBrokers != null && hasEvents()
                        ? new EventProducer(
                                context, shape, kafkaBrokers, Math.ceilDiv(kafkaPartitionCount, clients.count))
                        : null;
                // Generating batches would occupy the carriers of virtual threads, and so delay the queries.
                var platformTasks = new TaskGroup(Thread.ofPlatform().factory());
                var queries = new TaskGroup();
                var schedules = new TaskGroup(Thread.ofPlatform().factory())) {
            long startNanos = context.log().toNanoTime(getStartTime());
            long runStartNanos = startNanos;
            for (Phase phase : phases) {
                var schedule =
                        new Schedule(startNanos, startNanos + phase.duration().toNanos());
                context.log()
                        .appendEvent(new RunEvent.Period(
                                phase.name(),
                                context.log().toMicros(schedule.startNanos),
                                context.log().toMicros(schedule.endNanos)));
                schedules.startTask(() -> schedule.runArrivals(
                        phase.pushesPerSecond() / clients.count,
                        gateway.getLeadTime(),
                        scheduledNanos -> gateway.startPush(scheduledNanos, platformTasks)));
                phase.queriesPerSecond().forEach((kind, rate) -> {
                    if (kind == QueryKind.FULL_SCANS) {
                        for (int index = clients.index; index < rate; index += clients.count) {
                            schedules.startTask(
                                    () -> dashboard.repeatFullScans(schedule.startNanos, schedule.endNanos));
                        }
                        return;
                    }
                    schedules.startTask(() -> schedule.runArrivals(
                            rate / clients.count,
                            Duration.ZERO,
                            scheduledNanos -> queries.startTask(() -> dashboard.sendQuery(kind, scheduledNanos))));
                });
                if (events != null) {
                    schedules.startTask(() -> schedule.runArrivals(
                            (double) phase.eventBytesPerSecond() / clients.count / EventProducer.APPEND_BYTES,
                            Duration.ZERO,
                            events::appendRecords));
                }
                if (nightlyLoad != null && phase.fileCount() > 0) {
                    schedules.startTask(() -> {
                        Waits.sleepUntil(schedule.startNanos);
                        nightlyLoad.loadFiles(phase.name(), phase.fileCount(), getOutput());
                        if (dayLength != null) {
                            context.dropDay(NightlyFiles.getSaleDate(context.getDay()));
                        }
                    });
                }
                startNanos = schedule.endNanos;
            }
            if (dayLength != null) {
                days.advanceDays(runStartNanos, startNanos, dayLength, requestTimeout.multipliedBy(2), dayIndex -> {
                    if (clients.index == 0) {
                        queries.startTask(() -> dashboard.retireDay(dayIndex));
                    }
                });
            }
            Waits.sleepUntil(startNanos);
        }
        if (clients.index == 0) {
            dashboard.scanAllReplicas();
        }
    }

    private Instant getStartTime() {
        Instant now = Instant.now();
        Instant startTime =
                startEpochSecond == null ? now.plus(DEFAULT_START_DELAY) : Instant.ofEpochSecond(startEpochSecond);
        checkUsage(
                startTime.isAfter(now),
                "--start-time=%d passed before this client was ready at %d",
                startTime.getEpochSecond(),
                now.getEpochSecond());
        return startTime;
    }

    private record Schedule(long startNanos, long endNanos) {
        /// Calls `onArrival` with the times of a Poisson process, each `leadTime` before that time.
        void runArrivals(double arrivalsPerSecond, Duration leadTime, LongConsumer onArrival) {
            double offsetNanos = 0;
            while ((offsetNanos += ThreadLocalRandom.current().nextExponential() * 1e9 / arrivalsPerSecond)
                    < endNanos - startNanos) {
                long scheduledNanos = startNanos + (long) offsetNanos;
                Waits.sleepUntil(scheduledNanos - leadTime.toNanos());
                onArrival.accept(scheduledNanos);
            }
        }
    }
}
