package io.cinder.server.sql;

import com.google.common.collect.Comparators;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/// Counts the queries of this node by outcome, by user, by materialized view, and by their text without literals.
/// Thread-safe.
public final class QueryStatistics {
    /// Each takes up to 4 KB, for its text.
    private static final int MAX_STATEMENT_COUNT = 500;

    /// A report covers the current period and the one before it.
    private static final Duration PERIOD = Duration.ofMinutes(5);

    /// The sums of some queries.
    ///
    /// @param refusedCount those that failed with `OVERLOADED`
    /// @param failedCount those that failed otherwise
    /// @param cpuNanos includes their scans on other nodes
    public record Totals(long queryCount, long refusedCount, long failedCount, long cpuNanos, long elapsedNanos) {
        static final Totals NONE = new Totals(0, 0, 0, 0, 0);

        public Totals add(Totals other) {
            return new Totals(
                    queryCount + other.queryCount,
                    refusedCount + other.refusedCount,
                    failedCount + other.failedCount,
                    cpuNanos + other.cpuNanos,
                    elapsedNanos + other.elapsedNanos);
        }
    }

    /// @param userCreationIndex tells the user from an earlier one of that name
    /// @param shapeHash see [QueryShapes]
    public record Statement(String userName, long userCreationIndex, String databaseName, long shapeHash) {}

    /// @param text has `?` for each literal
    public record StatementTotals(Statement statement, String text, Totals totals) {}

    /// The recent queries of one user, or of all.
    ///
    /// @param statements the heaviest
    public record Report(
            Map<String, Totals> totalsByUser, List<StatementTotals> statements, Map<TableId, Long> queryCountsByView) {}

    private record User(String name, long creationIndex) {}

    private static final class Period {
        final Map<User, Totals> users = new HashMap<>();
        final Map<Statement, StatementTotals> statements = new HashMap<>();
        final Map<User, Map<TableId, Long>> views = new HashMap<>();
    }

    private final LongSupplier nanoClock;
    private final Counter outcomeCounts;
    private final CounterDataPoint answeredCount;
    private Period current = new Period();
    private Period previous = new Period();
    private long startNanos;

    public QueryStatistics(LongSupplier nanoClock, PrometheusRegistry registry) {
        this.nanoClock = nanoClock;
        startNanos = nanoClock.getAsLong();
        outcomeCounts = Counter.builder()
                .name("cinder_queries_total")
                .help("SELECT statements by outcome: answered, refused (OVERLOADED) or failed")
                .labelNames("outcome")
                .withoutExemplars()
                .register(registry);
        answeredCount = outcomeCounts.labelValues("answered");
    }

    /// @param outcome `OK`, or the name of an error
    /// @param getText is called for a statement that is not yet known
    void recordQuery(
            Statement statement,
            String outcome,
            long cpuNanos,
            long elapsedNanos,
            List<TableId> viewIds,
            Supplier<String> getText) {
        boolean isAnswered = outcome.equals("OK");
        boolean isRefused = !isAnswered && outcome.equals(ErrorCode.OVERLOADED.name());
        (isAnswered ? answeredCount : outcomeCounts.labelValues(isRefused ? "refused" : "failed")).inc();
        var totals = new Totals(1, isRefused ? 1 : 0, isAnswered || isRefused ? 0 : 1, cpuNanos, elapsedNanos);
        var user = new User(statement.userName(), statement.userCreationIndex());
        synchronized (this) {
            advancePeriod();
            current.users.merge(user, totals, Totals::add);
            for (TableId viewId : viewIds) {
                current.views.computeIfAbsent(user, _ -> new HashMap<>()).merge(viewId, 1L, Long::sum);
            }
            StatementTotals known = current.statements.get(statement);
            if (known == null && current.statements.size() == MAX_STATEMENT_COUNT) {
                removeLightestStatements();
            }
            current.statements.put(
                    statement,
                    known == null
                            ? new StatementTotals(statement, getText.get(), totals)
                            : new StatementTotals(
                                    statement, known.text(), known.totals().add(totals)));
        }
    }

    /// Returns the queries of the last five to ten minutes that `caller` may see.
    synchronized Report createReport(ClusterSessions.Caller caller, int maxStatementCount) {
        advancePeriod();
        var report = new Report(new HashMap<>(), new ArrayList<>(), new HashMap<>());
        List<StatementTotals> statements = new ArrayList<>();
        for (Period period : List.of(previous, current)) {
            period.users.forEach((user, totals) -> {
                if (caller.canAccess(user.name(), user.creationIndex())) {
                    report.totalsByUser().merge(user.name(), totals, Totals::add);
                    period.views
                            .getOrDefault(user, Map.of())
                            .forEach((viewId, count) ->
                                    report.queryCountsByView().merge(viewId, count, Long::sum));
                }
            });
            period.statements.values().stream()
                    .filter(entry -> caller.canAccess(
                            entry.statement().userName(), entry.statement().userCreationIndex()))
                    .forEach(statements::add);
        }
        report.statements().addAll(selectHeaviest(statements, maxStatementCount));
        return report;
    }

    /// Adds up the entries of each statement, and returns those with the most CPU time first.
    static List<StatementTotals> selectHeaviest(Collection<StatementTotals> entries, int maxCount) {
        return entries.stream()
                .collect(Collectors.toMap(
                        StatementTotals::statement,
                        entry -> entry,
                        (first, second) -> new StatementTotals(
                                first.statement(), first.text(), first.totals().add(second.totals()))))
                .values()
                .stream()
                .collect(Comparators.greatest(
                        maxCount,
                        Comparator.comparingLong(entry -> entry.totals().cpuNanos())));
    }

    private void removeLightestStatements() {
        List<StatementTotals> kept = selectHeaviest(current.statements.values(), MAX_STATEMENT_COUNT / 2);
        current.statements.clear();
        kept.forEach(entry -> current.statements.put(entry.statement(), entry));
    }

    private void advancePeriod() {
        long periodCount = (nanoClock.getAsLong() - startNanos) / PERIOD.toNanos();
        if (periodCount > 0) {
            previous = periodCount == 1 ? current : new Period();
            current = new Period();
            startNanos += periodCount * PERIOD.toNanos();
        }
    }
}
