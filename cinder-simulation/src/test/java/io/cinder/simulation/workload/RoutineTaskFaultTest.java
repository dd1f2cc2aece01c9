package io.cinder.simulation.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Futures;
import io.cinder.core.schema.TableSchema;
import io.cinder.load.routine.EventLog;
import io.cinder.protocol.routine.ListRoutineTasks;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedNode;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Fails the tasks of nodes that still poll the coordinator.
class RoutineTaskFaultTest {
    private final Simulation simulation = new Simulation(4);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation);
    private final SimulatedTopic topic = RoutineLoadClient.connectNodes(cluster, /* hasReceipts= */ false);
    private RoutineLoadClient client;
    private SimulatedNode consumer;

    @BeforeEach
    void startJob() {
        cluster.start();
        var administrator = new TableAdministrator(cluster);
        simulation.await(administrator.createDatabase());
        var schema = new TableSchema(1, Payload.COLUMNS, List.of(1), List.of(1), 2, null);
        client = new RoutineLoadClient(
                cluster, topic, simulation.await(administrator.createTable(RoutineLoadClient.TABLE, schema)), null);
        simulation.await(client.startJob());
        loadRecords(Duration.ofSeconds(10));
        String nodeName = listTasks().getFirst().nodeName();
        consumer = cluster.getNodes().stream()
                .filter(node -> node.getProcess().getName().equals(nodeName))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void movesPartitionsToTheOnlyNodeThatReachesTheBroker() {
        var unreachableTopic = new SimulatedTopic(/* hasReceipts= */ false);
        unreachableTopic.setReachable(false);
        cluster.getNodes().stream()
                .filter(node -> !node.equals(consumer))
                .forEach(node -> node.setEventLogFactory(unreachableTopic::connect));
        simulation.await(client.interruptJob());
        topic.addPartition();

        for (int round = 0; round < 8; round++) {
            loadRecords(Duration.ofSeconds(20));
        }
    }

    @Test
    void suspendsNodeWhoseTasksAreReplacedBeforeTheirRequestsTimeOut() {
        consumer.setEventLogFactory(environment -> Reflection.newProxy(
                EventLog.class,
                (_, _, _) -> Futures.completeAfter(environment.scheduler(), Duration.ofSeconds(10))
                        .thenRun(() -> {
                            throw new CinderException(ErrorCode.SOURCE_UNAVAILABLE, "The request timed out");
                        })));
        String nodeName = consumer.getProcess().getName();

        for (int second = 0;
                listTasks().stream().anyMatch(task -> task.nodeName().equals(nodeName));
                second++) {
            assertThat(second).isLessThan(25);
            topic.addPartition();
            simulation.runFor(Duration.ofSeconds(1));
        }

        loadRecords(Duration.ofSeconds(10));
    }

    @Test
    void movesPartitionsFromNodeThatCannotReachTheReplicas() {
        for (SimulatedNode peer : cluster.getNodes()) {
            if (!peer.equals(consumer)) {
                simulation
                        .getNetwork()
                        .blockLink(
                                consumer.getProcess().getAddress(),
                                peer.getProcess().getAddress());
            }
        }

        loadRecords(Duration.ofSeconds(75));
    }

    @Test
    void showsOutageOfAllNodesAndResumesAtOnce() {
        topic.setReachable(false);
        simulation.runFor(Duration.ofSeconds(3));
        for (int second = 0; second < 100; second++) {
            simulation.runFor(Duration.ofSeconds(1));
            assertThat(listTasks()).allMatch(task -> task.report().lastError().equals("The broker is down"));
        }

        topic.setReachable(true);
        loadRecords(Duration.ofSeconds(5));
    }

    @Test
    void idleTasksLoadNewRecordsAndShowAnOutage() {
        simulation.runFor(Duration.ofSeconds(15));
        assertThat(listTasks()).isNotEmpty().allMatch(task -> task.report().isIdle());
        loadRecords(Duration.ofSeconds(2));
        assertThat(listTasks()).noneMatch(task -> task.report().isIdle());

        simulation.runFor(Duration.ofSeconds(15));
        topic.setReachable(false);
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(listTasks())
                .isNotEmpty()
                .allMatch(task -> task.report().lastError().equals("The broker is down"));
        topic.setReachable(true);
        loadRecords(Duration.ofSeconds(5));
    }

    @Test
    void movesPartitionsFromTaskThatFetchesSlowly() {
        while (topic.getPartitionCount() < 12) {
            topic.addPartition();
        }
        consumer.setEventLogFactory(environment -> {
            EventLog log = topic.connect(environment);
            return Reflection.newProxy(EventLog.class, (_, method, arguments) -> {
                Object result = method.invoke(log, arguments);
                return result instanceof CompletableFuture<?> answer
                        ? Futures.completeAfter(environment.scheduler(), Duration.ofSeconds(2))
                                .thenCompose(_ -> answer)
                        : result;
            });
        });
        simulation.await(client.interruptJob());

        for (int round = 0; round < 10; round++) {
            loadRecords(Duration.ofSeconds(10));
        }

        assertThat(listTasks())
                .filteredOn(task -> task.nodeName().equals(consumer.getProcess().getName()))
                .allMatch(task -> task.report().partitions().size() == 1);
    }

    private void loadRecords(Duration timeout) {
        for (int partition = 0; partition < topic.getPartitionCount(); partition++) {
            topic.appendOffsets(partition, 7);
        }
        simulation.runFor(timeout);
        assertThat(client.findBacklog()).isEmpty();
    }

    private List<ListRoutineTasks.Task> listTasks() {
        return simulation
                .await(cluster.callLeader(new ListRoutineTasks(List.of())))
                .tasks();
    }
}
