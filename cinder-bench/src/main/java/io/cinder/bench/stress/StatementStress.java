package io.cinder.bench.stress;

import static io.cinder.bench.stress.StressClient.runConcurrently;

import io.cinder.tools.support.RawRequest;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Statements with much state, with plans of exponential size, or with much text.
record StatementStress(StressClient client) {
    private static final Duration JOIN_DURATION = Duration.ofSeconds(15);

    private static final List<String> LARGE_QUERIES = List.of(
            "SELECT COUNT(*) FROM joined a JOIN joined b ON a.name = b.name",
            "SELECT MAX(c.name) FROM joined a JOIN joined b ON a.id = b.id JOIN joined c ON b.name = c.name",
            "SELECT name, COUNT(*), MAX(id) FROM joined GROUP BY name ORDER BY 3 LIMIT 1",
            "SELECT MAX(n) FROM (SELECT ROW_NUMBER() OVER (ORDER BY name) n FROM joined) numbered");

    void repeatJoins() {
        long deadlineNanos = System.nanoTime() + JOIN_DURATION.toNanos();
        runConcurrently(LARGE_QUERIES.size(), index -> {
            while (System.nanoTime() - deadlineNanos < 0 && client.node().isRunning()) {
                client.sendSql(LARGE_QUERIES.get(index));
            }
        });
    }

    void sendExpandingQueries() {
        String unions = joinItems(
                22, index -> "t%d AS (SELECT * FROM t%d UNION ALL SELECT * FROM t%2$d)".formatted(index + 1, index));
        List<String> queries = List.of(
                "WITH t0 AS (SELECT id FROM live), %s SELECT COUNT(*) FROM t22".formatted(unions),
                "SELECT %s id %s FROM live".formatted("NULLIF(".repeat(40), ", 1)".repeat(40)),
                "SELECT %s id %s FROM live"
                        .formatted("CASE ".repeat(40), "WHEN 1 THEN 2 WHEN 2 THEN 1 END ".repeat(40)),
                "SELECT %s id %s FROM live".formatted("(".repeat(40), "BETWEEN 0 AND 1) ".repeat(40)));
        runConcurrently(2 * queries.size(), index -> client.sendSql(queries.get(index / 2)));
    }

    void sendLargeStatements() {
        List<RawRequest> requests = Stream.of(
                        "SELECT LENGTH('%s')".formatted("x".repeat(15_000_000)),
                        "SELECT 1 /* %s */".formatted("é".repeat(7_000_000)),
                        "SELECT COUNT(*) FROM live WHERE id IN (%s)".formatted(joinItems(240_000, Integer::toString)),
                        "SELECT %s FROM live LIMIT 1".formatted(joinItems(100_000, "id+%d"::formatted)))
                .map(sql -> RawRequest.ofSql(StressTable.DATABASE, sql))
                .toList();
        // Concurrent ones are mostly refused before they are parsed.
        requests.forEach(client::sendRequest);
        runConcurrently(8 * requests.size(), index -> client.sendRequest(requests.get(index % requests.size())));
    }

    private static String joinItems(int count, IntFunction<String> formatItem) {
        return IntStream.range(0, count).mapToObj(formatItem).collect(Collectors.joining(", "));
    }
}
