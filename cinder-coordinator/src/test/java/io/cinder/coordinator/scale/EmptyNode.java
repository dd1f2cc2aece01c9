package io.cinder.coordinator.scale;

import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.coordinator.CoordinatorClient;
import io.cinder.protocol.fileload.CancelFileTask;
import io.cinder.protocol.fileload.FileTask;
import io.cinder.protocol.fileload.FileTaskResult;
import io.cinder.protocol.fileload.ListFileTasks;
import io.cinder.protocol.fileload.PollFileTask;
import io.cinder.protocol.fileload.StartFileTask;
import io.cinder.protocol.membership.ClusterIdentity;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.membership.RegisterNode;
import io.cinder.protocol.publish.PollPublishes;
import io.cinder.protocol.publish.ReadAssignmentPage;
import io.cinder.protocol.publish.ReadNodeAssignments;
import io.cinder.protocol.publish.ReplicaAssignment;
import io.cinder.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/// A node of a [LargeCluster]. It follows the publish feed, and its heartbeats claim that it holds all of its replicas.
///
/// A phase gives it further behavior by registering handlers with the RPC endpoint of `process`.
final class EmptyNode {
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(500);
    static final long CAPACITY_BYTES = 30_000_000_000_000L;
    static final long TABLET_BYTES = 1_500_000_000;
    private static final int SIZES_PER_HEARTBEAT = 128;

    final SimulatedProcess process;
    final CoordinatorClient client;
    final String rack;
    NodeIncarnation incarnation;
    boolean isSilent;
    long usableBytes = CAPACITY_BYTES / 2;

    private final LargeCluster cluster;
    private final Queue<TabletId> unreportedTabletIds = new ArrayDeque<>();
    private final Map<TabletId, Long> changedSizes = new LinkedHashMap<>();
    private ClusterIdentity identity;
    private List<Heartbeat.ReplicaGap> gaps = List.of();
    private long sequenceNumber;
    private int taskSlotCount;
    private Function<StartFileTask, CompletableFuture<FileTaskResult>> taskRunner;

    EmptyNode(LargeCluster cluster, String name, String rack) {
        this.cluster = cluster;
        this.rack = rack;
        process = cluster.simulation.addProcess(name);
        client = cluster.createClient(process);
        register();
        serveTasks();
        sendHeartbeats();
        pollEvents(cluster.getLastIndex());
    }

    void register() {
        RegisterNode.Response response = cluster.call(new RegisterNode(
                cluster.createRequestId(),
                identity,
                process.getName(),
                process.getAddress(),
                2,
                rack,
                incarnation == null ? 0 : incarnation.number(),
                FeatureLevel.SUPPORTED));
        incarnation = response.incarnation();
        identity = response.cluster();
    }

    /// Reads the node's assignments, and reports their sizes with its next heartbeats.
    void reportSizes() {
        unreportedTabletIds.addAll(readTabletIds());
    }

    void reportSize(TabletId tabletId, long sizeBytes) {
        changedSizes.put(tabletId, sizeBytes);
    }

    /// Reports that all replicas have lost their versions, or that none has.
    void reportGaps(boolean hasEmptyDisk) {
        gaps = hasEmptyDisk
                ? readTabletIds().stream()
                        .map(id -> new Heartbeat.ReplicaGap(id, 0))
                        .toList()
                : List.of();
    }

    /// Makes the node complete each task of a job after `duration`, with the result of `runner`.
    void setTaskRunner(int slotCount, Duration duration, Function<FileTask, FileTaskResult> runner) {
        setTaskRunner(
                slotCount,
                start -> Futures.completeAfter(process.getEnvironment().scheduler(), duration)
                        .thenApply(_ -> runner.apply(start.task())));
    }

    void setTaskRunner(int slotCount, Function<StartFileTask, CompletableFuture<FileTaskResult>> runner) {
        taskSlotCount = slotCount;
        taskRunner = runner;
    }

    boolean hasReportedSizes() {
        return unreportedTabletIds.isEmpty();
    }

    private List<TabletId> readTabletIds() {
        ReadNodeAssignments.Response page = cluster.call(new ReadNodeAssignments(incarnation, identity.epoch()));
        var assignments = new ArrayList<>(page.assignments());
        while (page.nextTabletId() != null) {
            page = cluster.call(new ReadAssignmentPage(
                    incarnation.nodeId(), identity.epoch(), page.nextTabletId(), page.logIndex(), true));
            assignments.addAll(page.assignments());
        }
        return assignments.stream().map(ReplicaAssignment::tabletId).toList();
    }

    private void serveTasks() {
        record RunningTask(FileTask task, CompletableFuture<FileTaskResult> result) {}
        Map<Long, RunningTask> tasks = new LinkedHashMap<>();
        Scheduler scheduler = process.getEnvironment().scheduler();
        process.getRpc().registerHandler(StartFileTask.class, start -> {
            var task = new RunningTask(start.task(), taskRunner.apply(start));
            tasks.put(start.taskId(), task);
            var _ = task.result()
                    .whenComplete((_, _) -> scheduler.schedule(PollFileTask.LEASE, () -> tasks.remove(start.taskId())));
            return CompletableFuture.completedFuture(new StartFileTask.Response(taskSlotCount));
        });
        process.getRpc().registerHandler(PollFileTask.class, poll -> {
            CompletableFuture<PollFileTask.Response> response =
                    tasks.get(poll.taskId()).result().thenApply(result -> new PollFileTask.Response(result, 0, null));
            scheduler.schedule(
                    PollFileTask.MAX_WAIT, () -> response.complete(new PollFileTask.Response(null, 0, null)));
            return response;
        });
        process.getRpc().registerHandler(ListFileTasks.class, request -> {
            List<ListFileTasks.Task> attempts = new ArrayList<>();
            tasks.forEach((id, running) -> {
                if (running.task() instanceof FileTask.LoadSplit split
                        && split.transactionId().equals(request.transactionId())) {
                    attempts.add(new ListFileTasks.Task(id, split.attempt()));
                }
            });
            return CompletableFuture.completedFuture(new ListFileTasks.Response(attempts));
        });
        process.getRpc().registerReceiver(CancelFileTask.class, (_, _) -> {});
    }

    private void pollEvents(long afterIndex) {
        var request = new PollPublishes(
                incarnation.nodeId(), afterIndex, Duration.ofSeconds(30), identity.epoch(), identity.clusterId());
        var _ = process.getRpc()
                .call(cluster.coordinatorProcess.getAddress(), request, LargeCluster.TIMEOUT)
                .thenAccept(response -> pollEvents(
                        response instanceof PollPublishes.Events events
                                ? events.throughIndex()
                                : cluster.getLastIndex()));
    }

    private void sendHeartbeats() {
        cluster.simulation.schedule(HEARTBEAT_INTERVAL, this::sendHeartbeats);
        if (isSilent) {
            return;
        }
        var sizes = new ArrayList<Heartbeat.ReplicaSize>();
        while (sizes.size() < SIZES_PER_HEARTBEAT && !unreportedTabletIds.isEmpty()) {
            sizes.add(new Heartbeat.ReplicaSize(unreportedTabletIds.remove(), TABLET_BYTES));
        }
        changedSizes.forEach((tabletId, sizeBytes) -> sizes.add(new Heartbeat.ReplicaSize(tabletId, sizeBytes)));
        changedSizes.clear();
        var heartbeat = new Heartbeat(
                incarnation,
                ++sequenceNumber,
                cluster.getLastIndex(),
                cluster.getLastIndex(),
                1,
                usableBytes,
                CAPACITY_BYTES,
                new Heartbeat.GapReport(0, gaps, List.of()),
                FeatureLevel.SUPPORTED,
                new Heartbeat.SizeReport(hasReportedSizes() ? Long.MAX_VALUE : 0, sizes),
                /* pendingLossCount= */ 0,
                process.getEnvironment().wallClock().millis(),
                /* refusesLoads= */ false,
                /* reclaimableBytes= */ 0,
                /* refusesCopies= */ false,
                /* taskDelayMicros= */ 0,
                /* pushDelayMicros= */ 0);
        var _ = client.call(heartbeat, HEARTBEAT_INTERVAL);
    }
}
