package io.cinder.bench.stress;

import com.google.common.collect.Range;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.TaskGroup;
import io.cinder.tools.support.Waits;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/// Runs rounds of [StressKind]s in a seeded order, beside small pushes and dashboard queries, and checks the cluster.
final class StressRun {
    private static final Duration LIVE_INTERVAL = Duration.ofMillis(250);
    private static final int LIVE_BODY_BYTES = 50_000;
    private static final int JOINED_TABLE_BYTES = 40_000_000;

    /// Covers the lease of an abandoned scan, and the merges that follow the last push.
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);

    private static final Pattern USED_SHARE =
            Pattern.compile("cinder_memory_used_bytes\\{share=\"\\w+(?<!_cache)\"} .*");

    /// Holds the connection that reads the metrics, and heartbeats.
    private static final int IDLE_SHARE_BYTES = 64 << 10;

    private final LocalCluster cluster;
    private final SplittableRandom random;
    private final PrintWriter output;
    private final Outcomes outcomes = new Outcomes();
    private final long startNanos = System.nanoTime();
    private volatile boolean isFinished;

    StressRun(LocalCluster cluster, long seed, PrintWriter output) {
        this.cluster = cluster;
        this.random = new SplittableRandom(seed);
        this.output = output;
    }

    /// Returns the violations.
    List<String> runKinds(List<StressKind> kinds, int roundCount, int concurrency) {
        createTables();
        Queue<Runnable> rounds = planRounds(kinds, roundCount);
        try (var liveClients = new TaskGroup()) {
            PushBody body = PushBody.generateRows(random, LIVE_BODY_BYTES, 1);
            repeatRequest(liveClients, "small pushes", client -> client.pushBody(StressTable.LIVE, body));
            repeatRequest(
                    liveClients, "dashboard queries", client -> client.sendSql("SELECT COUNT(*), MAX(id) FROM live"));
            try {
                StressClient.runConcurrently(concurrency, _ -> runRounds(rounds));
            } finally {
                isFinished = true;
            }
        }
        outcomes.printTo(output);
        List<String> violations = new ArrayList<>(waitUntilEmpty(this::findWrongRowCounts));
        createClient("checks", random).sendSql("DROP DATABASE " + StressTable.DATABASE + " FORCE");
        violations.addAll(waitUntilEmpty(this::findReservedMemory));
        violations.addAll(outcomes.describeInternalErrors());
        violations.addAll(outcomes.describeUnloadedBatches());
        violations.addAll(findEndedProcesses());
        return violations;
    }

    private void createTables() {
        StressClient client = createClient("setup", random);
        client.sendSql("CREATE DATABASE " + StressTable.DATABASE).requireSuccess("CREATE DATABASE");
        for (StressTable table : StressTable.values()) {
            client.sendSql(table.formatCreateStatement(
                            Math.min(3, cluster.getNodes().size())))
                    .requireSuccess("CREATE TABLE");
        }
        client.pushBody(StressTable.JOINED, PushBody.generateRows(random, JOINED_TABLE_BYTES, 1))
                .requireSuccess("The first push");
    }

    private Queue<Runnable> planRounds(List<StressKind> kinds, int roundCount) {
        Queue<Runnable> rounds = new ConcurrentLinkedQueue<>();
        List<StressKind> order = new ArrayList<>(kinds);
        for (int roundIndex = 0; roundIndex < roundCount; roundIndex++) {
            Collections.shuffle(order, random);
            // All kinds of a round meet on one node.
            LocalProcess node = drawNode(random);
            for (StressKind kind : order) {
                var client = new StressClient(kind.name(), cluster, node, random.split(), outcomes);
                rounds.add(() -> {
                    output.printf("%5.0f s  %s on %s%n", Waits.getSecondsSince(startNanos), kind, node.getName());
                    kind.sendRequests(client);
                });
            }
        }
        return rounds;
    }

    private void runRounds(Queue<Runnable> rounds) {
        for (Runnable round = rounds.poll(); round != null && areAllRunning(); round = rounds.poll()) {
            round.run();
        }
    }

    private void repeatRequest(TaskGroup tasks, String name, Consumer<StressClient> sendRequest) {
        SplittableRandom taskRandom = random.split();
        tasks.startTask(() -> {
            while (!isFinished) {
                sendRequest.accept(createClient(name, taskRandom));
                Waits.sleepFor(LIVE_INTERVAL);
            }
        });
    }

    /// Returns the problems that remain after the timeout. After an exit, they would only be its consequences.
    private List<String> waitUntilEmpty(Supplier<List<String>> findProblems) {
        boolean isResolved = Waits.pollCondition(
                RECOVERY_TIMEOUT, () -> !areAllRunning() || findProblems.get().isEmpty());
        return isResolved ? List.of() : findProblems.get();
    }

    private List<String> findWrongRowCounts() {
        return Arrays.stream(StressTable.values())
                .map(this::checkRowCount)
                .flatMap(Optional::stream)
                .toList();
    }

    private Optional<String> checkRowCount(StressTable table) {
        RawResponse response = createClient("checks", random).sendSql("SELECT COUNT(*) FROM " + table.getName());
        Range<Long> expectedCounts = outcomes.getExpectedRowCounts(table);
        return response.hasSucceeded()
                        && expectedCounts.contains(
                                response.parseJson().at("/rows/0/0").asLong(-1))
                ? Optional.empty()
                : Optional.of("table=%s should have rowCount=%s, but the query returned %s"
                        .formatted(
                                table.getName(), expectedCounts, response.body().strip()));
    }

    private List<String> findReservedMemory() {
        return cluster.getNodes().stream()
                .flatMap(node -> new StressClient("checks", cluster, node, random, outcomes)
                        .sendRequest(RawRequest.ofGet("/metrics"))
                        .requireSuccess("Reading the metrics of " + node.getName())
                        .body()
                        .lines()
                        .filter(USED_SHARE.asMatchPredicate())
                        .filter(line -> Double.parseDouble(line.substring(line.indexOf(' '))) > IDLE_SHARE_BYTES)
                        .map(line -> node.getName() + " still has " + line))
                .toList();
    }

    private List<String> findEndedProcesses() {
        return cluster.getProcesses().stream()
                .filter(process -> !process.isRunning())
                .map(process -> "%s has ended: %s"
                        .formatted(
                                process.getName(), process.readLogTail().lines().reduce("", (_, last) -> last)))
                .toList();
    }

    private boolean areAllRunning() {
        return cluster.getProcesses().stream().allMatch(LocalProcess::isRunning);
    }

    private StressClient createClient(String name, SplittableRandom clientRandom) {
        return new StressClient(name, cluster, drawNode(clientRandom), clientRandom, outcomes);
    }

    private LocalProcess drawNode(SplittableRandom source) {
        return cluster.getNodes().get(source.nextInt(cluster.getNodes().size()));
    }
}
