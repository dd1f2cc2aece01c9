package io.cinder.bench.verify;

import static io.cinder.tools.support.UsageException.checkUsage;

import io.cinder.bench.history.Findings;
import io.cinder.bench.history.HistoryChecker;
import io.cinder.bench.history.HistoryEvent;
import io.cinder.bench.history.HistoryFile;
import io.cinder.bench.history.Promise;
import io.cinder.tools.cluster.ClusterOptions;
import io.cinder.tools.cluster.ConnectionOptions;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.cluster.TemporaryCluster;
import io.cinder.tools.support.BaseCommand;
import io.cinder.tools.support.TextTable;
import io.cinder.tools.support.UsageException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `cinder verify`.
@Command(
        name = "verify",
        description =
                "Run loads and queries on a temporary cluster while its processes fail, record every request and response, and check that history against each promise.")
public final class VerifyCommand extends BaseCommand {
    @Option(
            names = "--duration",
            defaultValue = "60s",
            paramLabel = "DURATION",
            description = "How long to start new faults. Default: ${DEFAULT-VALUE}.")
    Duration duration = Duration.ZERO;

    @Option(
            names = "--seed",
            paramLabel = "NUMBER",
            description = "Seed of the faults and the clients; random by default.")
    long seed = new Random().nextInt(Integer.MAX_VALUE);

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "NAME",
            description = "Faults to inject. Default: ${DEFAULT-VALUE}.")
    List<FaultKind> faultKinds = new ArrayList<>(List.of(FaultKind.values()));

    @Option(
            names = "--history",
            paramLabel = "FILE",
            description = "Where to write the history. By default, it is kept only after a violation.")
    @Nullable
    Path historyPath;

    @Option(names = "--check", paramLabel = "FILE", description = "Check an existing history, and run nothing.")
    @Nullable
    Path existingHistoryPath;

    @Option(
            names = "--kafka",
            paramLabel = "HOST:PORT",
            description = "Also run a routine load from a temporary topic on these brokers.")
    @Nullable
    String kafkaBrokers;

    @Option(
            names = "--storage-policy",
            paramLabel = "NAME",
            description =
                    "With --dir or --url: give the tables this policy, which should have a cooldown_ttl of seconds.")
    @Nullable
    String storagePolicy;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Mixin
    ClusterOptions clusterOptions = new ClusterOptions();

    @Override
    public Integer call() throws IOException {
        if (existingHistoryPath != null) {
            return checkHistory(existingHistoryPath) ? 0 : 1;
        }
        if (connection.isSpecified()) {
            return verifyExistingCluster() ? 0 : 1;
        }
        checkUsage(
                Math.min(clusterOptions.nodeCount, clusterOptions.coordinatorCount) >= ReadWorkload.REPLICA_COUNT,
                "--nodes and --coordinators must be at least %s to tolerate a fault",
                ReadWorkload.REPLICA_COUNT);
        checkUsage(storagePolicy == null, "--storage-policy needs --dir or --url");
        // A run then has rewrites into several buckets, whose sources are deleted before it ends.
        Map.of("rewrite-delay-seconds", "1", "removal-delay-seconds", "30", "target-tablet-bytes", "1000000")
                .forEach(clusterOptions.coordinatorSettings::putIfAbsent);
        getOutput().printf("Starting a temporary cluster; --seed %d%n", seed);
        try (var temporary = TemporaryCluster.start(clusterOptions)) {
            Path path = Objects.requireNonNullElse(
                    historyPath, temporary.getCluster().getDirectory().resolve("history.jsonl"));
            return temporary.runKeepingFailure(() -> verifyCluster(temporary.getCluster(), path) ? 0 : 1, getOutput());
        }
    }

    private boolean verifyExistingCluster() throws IOException {
        if (historyPath == null) {
            throw new UsageException("--dir and --url need --history");
        }
        var cluster = new VerifiedCluster(connection.createClientConfig(), connection.openLocalCluster());
        new Verifier(cluster, seed, kafkaBrokers, storagePolicy, getOutput())
                .recordHistory(historyPath, faultKinds, duration, () -> {});
        return checkHistory(historyPath);
    }

    private boolean verifyCluster(LocalCluster cluster, Path path) {
        new Verifier(VerifiedCluster.of(cluster), seed, kafkaBrokers, getOutput())
                .recordHistory(path, faultKinds, duration, () -> {});
        cluster.killAll();
        return checkHistory(path);
    }

    private boolean checkHistory(Path path) {
        List<HistoryEvent> events = HistoryFile.readEvents(path);
        Findings findings = HistoryChecker.checkHistory(events);
        getOutput()
                .printf(
                        "%nEvents: %s%n%n",
                        events.stream()
                                .collect(Collectors.groupingBy(
                                        VerifyCommand::classifyEvent, TreeMap::new, Collectors.counting())));
        var table = new TextTable(List.of("Promise", "Statement", "Checks", "Violations"));
        for (Promise promise : Promise.values()) {
            table.addRow(List.of(
                    promise,
                    promise.getStatement(),
                    findings.getCheckCount(promise),
                    findings.getViolationCount(promise)));
        }
        table.printTo(getOutput());
        getOutput().println();
        findings.getExamples().forEach(getOutput()::println);
        Set<Promise> violated = findings.getViolatedPromises();
        getOutput()
                .println(
                        violated.isEmpty()
                                ? "PASSED: the history keeps every promise."
                                : "FAILED: the history violates " + violated);
        return violated.isEmpty();
    }

    private static String classifyEvent(HistoryEvent event) {
        return event instanceof HistoryEvent.Write write
                ? "Write " + write.answer()
                : event.getClass().getSimpleName();
    }
}
