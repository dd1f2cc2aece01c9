package io.cinder.server.routine;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Maps;
import io.cinder.core.error.CinderException;
import io.cinder.load.kafka.KafkaSettings;
import io.cinder.load.routine.EventLog;
import io.cinder.protocol.routine.ListRoutineTasks;
import io.cinder.protocol.routine.RoutineLoadJob;
import io.cinder.protocol.routine.RoutineLoadJob.State;
import io.cinder.protocol.routine.SkippedRecord;
import io.cinder.protocol.routine.TopicOffsets;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.server.sql.ResultTable;
import io.cinder.server.sql.StatementContext;
import io.cinder.server.sql.StatementResult;
import io.cinder.sql.statement.RowFilter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// One row of `SHOW ROUTINE LOAD`.
///
/// The lag comes from the broker at the time of the statement. A cached one could report 0 while records that a
/// producer has just written are missing from the table.
///
/// @param lags null if the job has stopped or the broker gave `brokerError`
record RoutineLoadListing(
        VisibleJob visible,
        List<ListRoutineTasks.Task> tasks,
        @Nullable Map<Integer, Long> lags,
        String brokerError) {
    /// An operator needs the listing most when the brokers are down.
    private static final Duration BROKER_TIMEOUT = Duration.ofSeconds(3);
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final ResultTable<RoutineLoadListing> COLUMNS = new ResultTable<RoutineLoadListing>()
            .addNumber("Id", row -> row.getJob().getId())
            .addText("Name", row -> row.getJob().name())
            .addTime("CreateTime", row -> row.getJob().createEpochMillis())
            .addTime("PauseTime", row -> row.findChangeEpochMillis(State.PAUSED))
            .addTime("EndTime", row -> row.findChangeEpochMillis(State.STOPPED))
            .addText("DbName", row -> row.visible.databaseName())
            .addText("TableName", row -> row.visible.table().getName())
            .addText("State", row -> row.getJob().state())
            .addText("DataSourceType", _ -> "KAFKA")
            .addNumber("CurrentTaskNum", row -> row.tasks.size())
            .addText(
                    "JobProperties", row -> JSON.valueToTree(row.getJob().spec().properties()))
            .addText(
                    "DataSourceProperties",
                    row -> JSON.valueToTree(
                            KafkaSettings.maskSecrets(row.getJob().spec().sourceProperties())))
            .addText("Statistic", RoutineLoadListing::formatStatistics)
            // As in Doris, the progress is the last consumed offset, as a string.
            .addText(
                    "Progress",
                    row -> JSON.valueToTree(
                            Maps.transformValues(row.getNextOffsets(), offset -> Long.toString(offset - 1))))
            .addText("NextOffsets", row -> JSON.valueToTree(row.getNextOffsets()))
            .addText("Lag", row -> row.lags == null ? null : JSON.valueToTree(row.lags))
            .addText("Tasks", RoutineLoadListing::formatTasks)
            .addText(
                    "ReasonOfStateChanged",
                    row -> row.visible.showsValues()
                            ? row.getJob().reason()
                            : SkippedRecord.redactPauseReason(row.getJob().reason()))
            .addText("OtherMsg", RoutineLoadListing::formatTransientErrors)
            .addText("User", row -> row.getJob().userName());

    static StatementResult createResult(
            List<VisibleJob> jobs, EventLog.Connector connector, RowFilter filter, StatementContext context) {
        List<ListRoutineTasks.Task> allTasks = context.callCoordinator(new ListRoutineTasks(
                        jobs.stream().map(job -> job.getJob().getId()).toList()))
                .tasks();
        List<CompletableFuture<RoutineLoadListing>> rows =
                jobs.stream().map(job -> describeJob(job, allTasks, connector)).toList();
        return COLUMNS.withTimeZone(context.getSession().getVariables().getTimeZone())
                .createResult(rows.stream().map(context::await).toList(), filter);
    }

    private static CompletableFuture<RoutineLoadListing> describeJob(
            VisibleJob visible, List<ListRoutineTasks.Task> allTasks, EventLog.Connector connector) {
        RoutineLoadJob job = visible.getJob();
        List<ListRoutineTasks.Task> tasks = allTasks.stream()
                .filter(task -> task.report().jobId() == job.getId() && job.state() == State.RUNNING)
                .toList();
        if (!job.isActive()) {
            return CompletableFuture.completedFuture(new RoutineLoadListing(visible, tasks, null, ""));
        }
        EventLog log = connector.connect(job.spec());
        TopicOffsets offsets = visible.status().offsets();
        return log.describeTopic()
                .thenCompose(topic -> {
                    topic.checkIdentity(offsets);
                    return log.findOffsets(
                            job.spec().listPartitions(topic.partitionCount()), new EventLog.OffsetQuery.End());
                })
                .thenApply(endOffsets -> new RoutineLoadListing(visible, tasks, offsets.computeLags(endOffsets), ""))
                .exceptionally(failure -> new RoutineLoadListing(
                        visible, tasks, null, CinderException.from(failure).getMessage()))
                .completeOnTimeout(
                        new RoutineLoadListing(
                                visible,
                                tasks,
                                null,
                                "The brokers did not answer within %d s".formatted(BROKER_TIMEOUT.toSeconds())),
                        BROKER_TIMEOUT.toMillis(),
                        TimeUnit.MILLISECONDS);
    }

    private RoutineLoadJob getJob() {
        return visible.getJob();
    }

    private Map<Integer, Long> getNextOffsets() {
        return visible.status().offsets().getOffsets();
    }

    private @Nullable Long findChangeEpochMillis(State state) {
        return getJob().state() == state ? getJob().changeEpochMillis() : null;
    }

    private String formatStatistics() {
        LoadCounters counters = visible.status().counters();
        return JSON.createObjectNode()
                .put("totalRows", counters.getTotalRowCount())
                .put("loadedRows", counters.loadedRowCount())
                .put("errorRows", counters.rejectedRowCount())
                .put("unselectedRows", counters.unselectedRowCount())
                .put("receivedBytes", counters.inputBytes())
                .put("committedTaskNum", visible.status().commitCount())
                .toString();
    }

    private String formatTasks() {
        Map<String, List<Integer>> partitionsByNode = new TreeMap<>();
        tasks.forEach(
                task -> partitionsByNode.put(task.nodeName(), task.report().partitions()));
        return JSON.valueToTree(partitionsByNode).toString();
    }

    private String formatTransientErrors() {
        return Stream.concat(
                        Stream.of(brokerError),
                        tasks.stream().map(task -> task.report().lastError()))
                .filter(message -> !message.isEmpty())
                .distinct()
                .collect(Collectors.joining("; "));
    }
}
