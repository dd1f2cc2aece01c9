package io.cinder.bench.distributed;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.cinder.bench.workload.SalesGenerator;
import io.cinder.tools.support.BaseCommand;
import io.cinder.tools.support.JsonText;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// `cinder bench report`. A wrong answer or a failed load fails the command.
@Command(
        name = "report",
        description =
                "Merge the logs of `bench drive`, check every answer exactly, and show where the time went. The last line of output is JSON.")
public final class ReportCommand extends BaseCommand {
    private static final int MAX_PRINTED_ERROR_COUNT = 20;

    @Parameters(
            arity = "1..*",
            paramLabel = "FILE",
            description = "The logs of all clients and runs that have pushed to the same days of one database.")
    List<Path> paths = new ArrayList<>();

    @Option(
            names = "--window",
            paramLabel = "DURATION",
            description = "Also show each phase in windows of this length.")
    @Nullable
    Duration window;

    private record ClientLog(RunEvent.Start start, List<RunEvent> events) {}

    @Override
    public Integer call() {
        List<ClientLog> logs = paths.parallelStream()
                .map(RunLog::readEvents)
                .map(events -> new ClientLog((RunEvent.Start) events.getFirst(), events))
                .toList();
        List<RunEvent> events =
                logs.stream().flatMap(log -> log.events().stream()).toList();
        List<RunEvent.Period> periods = selectEvents(events, RunEvent.Period.class).stream()
                .distinct()
                .sorted(comparingLong(RunEvent.Period::startMicros))
                .toList();
        var tables = new ReportTables(getOutput());
        var requests = new RequestReport(events, tables);
        requests.printPeriods(periods);
        if (window != null) {
            requests.printWindows(periods, window);
        }
        new ResourceReport(events, tables).printPeriods(periods);
        getOutput().flush();

        List<String> errors = findErrors(logs);
        errors.stream()
                .limit(MAX_PRINTED_ERROR_COUNT)
                .forEach(error -> getOutput().println("Error: " + error));
        long answerCount = selectEvents(events, RunEvent.Query.class).stream()
                .filter(RunEvent.Query::hasAnswer)
                .count();
        getOutput().printf("Checked %d answers: %d errors.%n", answerCount, errors.size());
        Map<String, Object> fields = new LinkedHashMap<>(tables.getRowsByTable());
        fields.put("checkedAnswerCount", answerCount);
        fields.put("errorCount", errors.size());
        getOutput().println(JsonText.formatLine(fields));
        return errors.isEmpty() ? 0 : 1;
    }

    static <T extends RunEvent> List<T> selectEvents(Collection<RunEvent> events, Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }

    private static List<String> findErrors(List<ClientLog> logs) {
        List<String> errors = new ArrayList<>();
        logs.stream().collect(groupingBy(log -> log.start().runName())).forEach((runName, runLogs) -> {
            int clientCount = runLogs.getFirst().start().clientCount();
            if (runLogs.size() != clientCount) {
                errors.add("Run %s has %d logs, but clientCount=%d".formatted(runName, runLogs.size(), clientCount));
            }
        });
        logs.forEach(log -> selectEvents(log.events(), RunEvent.Failure.class)
                .forEach(failure -> errors.add(failure.description())));
        errors.addAll(checkAnswers(logs));
        return errors;
    }

    private static List<String> checkAnswers(List<ClientLog> logs) {
        ListMultimap<Long, SnapshotChecker.Batch> batchesByDay = ArrayListMultimap.create();
        ListMultimap<Long, RunEvent.Query> answersByDay = ArrayListMultimap.create();
        for (ClientLog log : logs) {
            Map<Integer, SalesGenerator> generators = new HashMap<>();
            for (RunEvent event : log.events()) {
                if (event instanceof RunEvent.Push push) {
                    SalesGenerator generator =
                            generators.computeIfAbsent(push.dayIndex(), log.start()::createGenerator);
                    batchesByDay.put(
                            log.start().epochDay() + push.dayIndex(),
                            new SnapshotChecker.Batch(
                                    generator, push.batchIndex(), push.rowCount(), push.commitIndex()));
                } else if (event instanceof RunEvent.Query query && query.hasAnswer()) {
                    answersByDay.put(log.start().epochDay() + query.dayIndex(), query);
                }
            }
        }
        return List.copyOf(answersByDay.keySet()).parallelStream()
                .flatMap(day -> SnapshotChecker.findErrors(batchesByDay.get(day), answersByDay.get(day)).stream())
                .toList();
    }
}
