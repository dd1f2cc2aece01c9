package io.cinder.bench.distributed;

import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multisets;
import io.cinder.bench.distributed.ReportTables.Row;
import io.cinder.bench.distributed.RunEvent.Append;
import io.cinder.bench.distributed.RunEvent.FileProgress;
import io.cinder.bench.distributed.RunEvent.Period;
import io.cinder.bench.distributed.RunEvent.Push;
import io.cinder.bench.distributed.RunEvent.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// The rates and latencies that clients saw. A request belongs to the periods in which it was due, and its latency
/// counts from then, with retries.
final class RequestReport {
    private static final int MAX_LISTED_COUNT = 3;

    private final List<Push> pushes;
    private final List<Query> queries;
    private final List<Append> appends;
    private final List<FileProgress> fileProgress;
    private final ReportTables tables;

    RequestReport(List<RunEvent> events, ReportTables tables) {
        pushes = ReportCommand.selectEvents(events, Push.class);
        queries = ReportCommand.selectEvents(events, Query.class);
        appends = ReportCommand.selectEvents(events, Append.class);
        fileProgress = ReportCommand.selectEvents(events, FileProgress.class);
        this.tables = tables;
    }

    void printPeriods(List<Period> periods) {
        printRequests("", periods);
        tables.printTable(
                "fileLoads",
                "File loads: seconds until each share of the progress",
                fileProgress.stream()
                        .collect(groupingBy(FileProgress::name, TreeMap::new, Collectors.toList()))
                        .values()
                        .stream()
                        .map(RequestReport::describeFileLoad)
                        .toList());
    }

    void printWindows(List<Period> periods, Duration window) {
        List<Period> windows = new ArrayList<>();
        long windowMicros = Math.max(1, window.toMillis()) * 1_000;
        long endMicros = 0;
        for (Period period : periods) {
            // A file load overlaps its phase.
            for (long micros = Math.max(period.startMicros(), endMicros);
                    micros < period.endMicros();
                    micros += windowMicros) {
                endMicros = Math.min(micros + windowMicros, period.endMicros());
                String name = "%s +%d s".formatted(period.name(), (micros - period.startMicros()) / 1_000_000);
                windows.add(new Period(name, micros, endMicros));
            }
        }
        printRequests("ByWindow", windows);
    }

    private void printRequests(String suffix, List<Period> periods) {
        tables.printTable(
                "pushes" + suffix,
                "Pushes: ms at p50 / p99. Server time is begin, write and commit, without waiting for the upload",
                describePeriods(periods, this::describePushes));
        tables.printTable(
                "queries" + suffix,
                "Queries: ms at p50 / p99. Answers count in the period in which they arrived",
                describePeriods(periods, this::describeQueries));
        tables.printTable(
                "events" + suffix,
                "Event log: ms from an append until it is visible, at p50 / p99",
                describePeriods(periods, this::describeAppends));
    }

    private static List<Row> describePeriods(List<Period> periods, Function<Period, Stream<Row>> describePeriod) {
        return periods.stream().flatMap(describePeriod).toList();
    }

    private Stream<Row> describePushes(Period period) {
        List<Push> selected = selectRequests(pushes, period, Push::scheduledMicros);
        if (selected.isEmpty()) {
            return Stream.empty();
        }
        Stream<String> slowestNodes = selected.stream()
                .sorted(comparingDouble(RequestReport::getServerMillis).reversed())
                .limit(Math.ceilDiv(selected.size(), 100))
                .map(Push::node);
        return Stream.of(new Row(period.name())
                .addNumber("perSecond", selected.size() / period.getSeconds())
                .addNumber(
                        "mbPerSecond",
                        selected.stream().mapToDouble(Push::bodyBytes).sum() / 1e6 / period.getSeconds())
                .addPercentiles("total", selected, RequestReport::getTotalMillis, 50, 99)
                .addPercentiles("max", selected, RequestReport::getTotalMillis, 100)
                .addPercentiles(
                        "afterLastByte", selected, push -> (push.endMicros() - push.lastByteMicros()) / 1e3, 50, 99)
                .addPercentiles("server", selected, RequestReport::getServerMillis, 50, 99)
                .addPercentiles("begin", selected, push -> push.serverMillis().begin(), 50, 99)
                .addPercentiles("write", selected, push -> push.serverMillis().write(), 50, 99)
                .addPercentiles("commit", selected, push -> push.serverMillis().commit(), 50, 99)
                .addText("retries", listMostFrequent(selected.stream().flatMap(push -> push.errorCodes().stream())))
                .addText("nodesOfSlowestPercent", listMostFrequent(slowestNodes)));
    }

    private Stream<Row> describeQueries(Period period) {
        List<Query> ended = selectRequests(queries, period, Query::endMicros);
        return selectRequests(queries, period, Query::scheduledMicros).stream()
                .collect(groupingBy(query -> query.query().kind(), TreeMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(entry -> {
                    List<Query> answered =
                            entry.getValue().stream().filter(Query::hasAnswer).toList();
                    List<Query> failed = entry.getValue().stream()
                            .filter(query -> !query.hasAnswer())
                            .toList();
                    long answerCount = ended.stream()
                            .filter(query -> query.hasAnswer() && query.query().kind() == entry.getKey())
                            .count();
                    return new Row(period.name())
                            .addText("kind", entry.getKey().getOptionName())
                            .addNumber("offeredPerSecond", entry.getValue().size() / period.getSeconds())
                            .addNumber("answeredPerSecond", answerCount / period.getSeconds())
                            .addPercentiles("answered", answered, RequestReport::getQueryMillis, 50, 99)
                            .addPercentiles("unanswered", failed, RequestReport::getQueryMillis, 50, 99)
                            .addText("errors", listMostFrequent(failed.stream().map(Query::outcome)));
                });
    }

    private Stream<Row> describeAppends(Period period) {
        List<Append> selected = selectRequests(appends, period, Append::scheduledMicros);
        if (selected.isEmpty()) {
            return Stream.empty();
        }
        return Stream.of(new Row(period.name())
                .addNumber(
                        "mbPerSecond",
                        selected.stream().mapToDouble(Append::sizeBytes).sum() / 1e6 / period.getSeconds())
                .addPercentiles(
                        "visible",
                        selected,
                        append -> (append.visibleMicros() - append.scheduledMicros()) / 1e3,
                        50,
                        99)
                .addPercentiles(
                        "produce",
                        selected,
                        append -> (append.appendedMicros() - append.scheduledMicros()) / 1e3,
                        50,
                        99)
                .addPercentiles(
                        "afterProduce",
                        selected,
                        append -> (append.visibleMicros() - append.appendedMicros()) / 1e3,
                        50,
                        99)
                .addPercentiles(
                        "lastPoll", selected, append -> (append.visibleMicros() - append.pollMicros()) / 1e3, 50, 99));
    }

    private static Row describeFileLoad(List<FileProgress> samples) {
        var row = new Row(samples.getFirst().name());
        for (int percent : new int[] {1, 50, 90, 99}) {
            row.addNumber(
                    percent + "%",
                    samples.stream()
                            .filter(sample -> sample.percent() >= percent)
                            .mapToDouble(FileProgress::elapsedSeconds)
                            .min()
                            .orElse(Double.NaN));
        }
        return row.addNumber("end", samples.getLast().elapsedSeconds())
                .addText("state", samples.getLast().state());
    }

    private static <T> List<T> selectRequests(List<T> requests, Period period, ToLongFunction<T> getMicros) {
        return requests.stream()
                .filter(request -> period.containsTime(getMicros.applyAsLong(request)))
                .toList();
    }

    private static String listMostFrequent(Stream<String> values) {
        return Multisets.copyHighestCountFirst(values.collect(ImmutableMultiset.toImmutableMultiset()))
                .entrySet()
                .stream()
                .limit(MAX_LISTED_COUNT)
                .map(Object::toString)
                .collect(Collectors.joining(", "));
    }

    private static double getTotalMillis(Push push) {
        return (push.endMicros() - push.scheduledMicros()) / 1e3;
    }

    private static double getServerMillis(Push push) {
        RunEvent.ServerMillis millis = push.serverMillis();
        return millis.begin() + millis.write() + millis.commit();
    }

    private static double getQueryMillis(Query query) {
        return (query.endMicros() - query.scheduledMicros()) / 1e3;
    }
}
