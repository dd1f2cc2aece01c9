package io.cinder.bench.scenario;

import com.google.common.base.CaseFormat;
import io.cinder.bench.workload.DashboardQuery;
import io.cinder.bench.workload.RequestSample;
import io.cinder.bench.workload.RequestSamples;
import io.cinder.bench.workload.SalesGenerator.ReceiptSample;
import io.cinder.bench.workload.SalesTable;
import io.cinder.bench.workload.Traffic;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/// The latency of each reference query while loads leave a compaction backlog, and then on the settled table.
record QueriesScenario(BenchContext context) {
    /// Most of the machine then remains for the loads.
    private static final Duration LOADING_ROUND_INTERVAL = Duration.ofSeconds(1);

    private static final int SETTLED_ROUND_COUNT = 42;

    /// @param send takes the index of the round
    private record NamedQuery(String name, IntFunction<RawResponse> send) {}

    void run() {
        long pushCount = context.options()
                .getPushCount()
                .orElseThrow(() -> new IllegalArgumentException("--scenario=queries needs --total-size"));
        List<NamedQuery> queries = listQueries();
        try (Traffic traffic = context.startPushes(context.table(), context.getNodeIndexes(), pushCount)) {
            measureRounds(
                    queries,
                    "Loading",
                    LOADING_ROUND_INTERVAL,
                    _ -> traffic.getPushes().getCount() < pushCount && !traffic.hasFailed());
            RequestSamples pushes = traffic.getPushes();
            context.report().addFigure("mbPerSecond", pushes.getMegabytes() / pushes.getElapsedSeconds());
            context.report().addFigure("pushP99Ms", pushes.getPercentileMillis(99));
        }
        context.report().addWithMinimum("settled", context.monitor().waitUntilSettled() ? 1 : 0, 1);
        measureRounds(queries, "Settled", Duration.ZERO, round -> round < SETTLED_ROUND_COUNT);
    }

    /// Also loads the first batch, which has the receipt of the lookup.
    private List<NamedQuery> listQueries() {
        SalesTable table = context.table();
        Duration timeout = context.options().requestTimeout;
        List<NamedQuery> queries = new ArrayList<>();
        for (DashboardQuery query : DashboardQuery.values()) {
            queries.add(new NamedQuery(
                    CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_CAMEL, query.name()),
                    round -> table.sendQuery(
                            query, round % Traffic.MAX_QUERY_NODE_COUNT, OptionalInt.empty(), timeout)));
        }
        try (Traffic traffic = context.startPushes(table, context.getNodeIndexes(), 1)) {
            traffic.waitForPushes(1);
        }
        ReceiptSample receipt = table.getGenerator().sampleReceipts(1).getFirst();
        queries.add(new NamedQuery(
                "receiptLookup",
                round -> table.sendReceiptLookup(receipt, round % Traffic.MAX_QUERY_NODE_COUNT, timeout)));
        return queries;
    }

    /// Runs all queries once per round, and reports their medians over the second half of the rounds.
    private void measureRounds(List<NamedQuery> queries, String phase, Duration interval, IntPredicate includesRound) {
        List<List<RequestSample>> rounds = new ArrayList<>();
        while (includesRound.test(rounds.size())) {
            long startNanos = System.nanoTime();
            int round = rounds.size();
            rounds.add(queries.stream().map(query -> timeQuery(query, round)).toList());
            Waits.sleepUntil(startNanos + interval.toNanos());
        }
        for (NamedQuery query : queries) {
            var samples = new RequestSamples(rounds.stream()
                    .skip(rounds.size() / 2)
                    .map(round -> round.get(queries.indexOf(query)))
                    .toList());
            context.report().addFigure(query.name() + phase + "Ms", samples.getPercentileMillis(50));
        }
    }

    private static RequestSample timeQuery(NamedQuery query, int round) {
        long startNanos = System.nanoTime();
        return RequestSample.ofInterval(
                startNanos,
                query.send().apply(round).requireSuccess(query.name()).endNanos());
    }
}
