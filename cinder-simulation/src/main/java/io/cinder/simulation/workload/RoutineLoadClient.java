package io.cinder.simulation.workload;

import com.google.common.collect.HashMultiset;
import io.cinder.core.id.TableId;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.routine.CreateRoutineLoad;
import io.cinder.protocol.routine.ListRoutineLoads;
import io.cinder.protocol.routine.ListRoutineLoads.JobStatus;
import io.cinder.protocol.routine.OffsetRequest;
import io.cinder.protocol.routine.RoutineLoadJob.State;
import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.routine.SetRoutineLoadState;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.user.UserAccount;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedNode;
import io.cinder.simulation.workload.PromiseViolation.Promise;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/// The producer, the operator and the reader of a routine load. Every read must show a prefix of each partition that
/// agrees with the stored offsets.
final class RoutineLoadClient {
    static final String TABLE = "events";

    static final String LINE_TABLE = "event_lines";

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final SimulatedTopic topic;
    private final TableDescriptor table;
    private final RoutineLoadSpec spec;

    /// @param lineTableId the child table of a topic with receipts; otherwise null
    RoutineLoadClient(
            SimulatedCluster cluster, SimulatedTopic topic, TableDescriptor table, @Nullable TableId lineTableId) {
        spec = new RoutineLoadSpec(
                TABLE,
                "",
                List.of(),
                3,
                new RoutineLoadSpec.ErrorTolerance(100, 1, 100),
                lineTableId == null ? Map.of() : MultiTableLoads.createNestedOptions(LINE_TABLE),
                Map.of(),
                lineTableId == null ? List.of() : List.of(lineTableId));
        this.cluster = cluster;
        this.random = cluster.getSimulation().getRandom();
        this.topic = topic;
        this.table = table;
    }

    /// Lets the nodes, which have not started yet, run tasks that read the returned topic.
    static SimulatedTopic connectNodes(SimulatedCluster cluster, boolean hasReceipts) {
        var topic = new SimulatedTopic(hasReceipts);
        for (SimulatedNode node : cluster.getNodes()) {
            node.setEventLogFactory(topic::connect);
        }
        return topic;
    }

    /// Resumes the job, or creates it if there is none.
    CompletableFuture<Empty> startJob() {
        var start = new OffsetRequest(
                SimulatedTopic.TOPIC_ID, topic.getPartitionCount(), topic.getEndOffsets(), Map.of(), false);
        return listJobs()
                .thenCompose(jobs -> jobs.isEmpty() || !jobs.getLast().job().isActive()
                        ? cluster.callLeader(new CreateRoutineLoad(
                                cluster.createRequestId(), table.id(), "job", UserAccount.ROOT_NAME, spec, start))
                        : setState(jobs.getLast(), State.RUNNING));
    }

    CompletableFuture<?> interruptJob() {
        return listJobs()
                .thenCompose(jobs -> setState(jobs.getLast(), random.nextBoolean() ? State.PAUSED : State.STOPPED))
                .thenCompose(_ -> startJob());
    }

    CompletableFuture<?> changeTopic() {
        if (random.nextInt(200) == 0) {
            topic.addPartition();
        }
        if (random.nextInt(20) == 0) {
            topic.setReachable(random.nextInt(8) > 0);
        }
        topic.appendOffsets(random.nextInt(1 + random.nextInt(topic.getPartitionCount())), random.nextInt(1, 3));
        return CompletableFuture.allOf();
    }

    void endOutage() {
        topic.setReachable(true);
    }

    /// Runs `method` between two reads of the offsets, and returns its result.
    CompletableFuture<Optional<String>> readTable(SimulatedNode queryNode, TableRead.Method method) {
        List<Payload.Row> rows = new ArrayList<>();
        var read = new TableRead(cluster, table.id(), queryNode, (_, _, _) -> {}, rows::addAll);
        return readOffsets()
                .thenCompose(before -> method.runRead(read)
                        .thenCompose(failure -> failure.isPresent()
                                ? CompletableFuture.completedFuture(failure)
                                : readOffsets().thenApply(after -> {
                                    checkPrefixes(rows, before, after);
                                    return failure;
                                })));
    }

    /// Checks that one snapshot has the same rows in the table and in its child table.
    CompletableFuture<?> compareLines() {
        return ReceiptClient.scanTables(
                        cluster, table.id(), spec.childTableIds().getFirst(), null)
                .thenAccept(result -> result.ifPresent(rows -> {
                    if (!HashMultiset.create(rows.getKey()).equals(HashMultiset.create(rows.getValue()))) {
                        throw new PromiseViolation(
                                Promise.ATOMIC,
                                "A snapshot of a routine load has headerCount=%d with lineCount=%d or other lines"
                                        .formatted(
                                                rows.getKey().size(),
                                                rows.getValue().size()));
                    }
                }));
    }

    /// Describes the records that are not loaded yet. If there are none, it checks the count of the skipped ones.
    Optional<String> findBacklog() {
        List<JobStatus> jobs = cluster.getSimulation().await(listJobs());
        Map<Integer, Long> endOffsets = topic.getEndOffsets();
        if (!jobs.getLast().offsets().getOffsets().equals(endOffsets)) {
            return Optional.of("%s has not reached endOffsets=%s".formatted(jobs.getLast(), endOffsets));
        }
        long skippedCount = jobs.stream()
                .mapToLong(job -> job.counters().rejectedRowCount())
                .sum();
        long invalidCount = countInvalidRecords();
        if (skippedCount != invalidCount) {
            throw new PromiseViolation(
                    Promise.EXACT,
                    "The jobs report skippedCount=%d, but the topic has invalidCount=%d"
                            .formatted(skippedCount, invalidCount));
        }
        return Optional.empty();
    }

    long countInvalidRecords() {
        return topic.getEndOffsets().values().stream()
                .mapToLong(SimulatedTopic::countInvalidRecords)
                .sum();
    }

    private static void checkPrefixes(
            List<Payload.Row> rows, Map<Integer, Long> offsetsBefore, Map<Integer, Long> offsetsAfter) {
        offsetsAfter.forEach((partition, offsetAfter) -> {
            long offsetBefore = offsetsBefore.getOrDefault(partition, 0L);
            List<Payload.Row> actual = rows.stream()
                    .filter(row -> row.payloadId() == partition)
                    .sorted(Comparator.comparingInt(Payload.Row::rowIndex))
                    .toList();
            long rowCount = Math.max(
                    actual.size(),
                    SimulatedTopic.streamRows(partition, offsetBefore).count());
            if (!actual.equals(SimulatedTopic.streamRows(partition, offsetAfter)
                    .limit(rowCount)
                    .toList())) {
                throw new PromiseViolation(
                        Promise.OFFSETS,
                        "The %d rows of partition=%d are no prefix that ends between offsets %d and %d"
                                .formatted(actual.size(), partition, offsetBefore, offsetAfter));
            }
        });
    }

    private CompletableFuture<Map<Integer, Long>> readOffsets() {
        return listJobs().thenApply(jobs -> jobs.getLast().offsets().getOffsets());
    }

    private CompletableFuture<List<JobStatus>> listJobs() {
        return cluster.callLeader(new ListRoutineLoads(table.databaseId())).thenApply(ListRoutineLoads.Response::jobs);
    }

    private CompletableFuture<Empty> setState(JobStatus status, State state) {
        return cluster.callLeader(
                new SetRoutineLoadState(cluster.createRequestId(), status.job().getId(), state, UserAccount.ROOT_NAME));
    }
}
