package io.cinder.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.cinder.core.codec.TypeId;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.InputDialect;
import io.cinder.load.pipeline.InputQueue;
import io.cinder.load.push.PushOptions;
import io.cinder.load.push.PushOutcome;
import io.cinder.load.push.PushRequest;
import io.cinder.protocol.ddl.CreateDatabase;
import io.cinder.protocol.ddl.CreateTable;
import io.cinder.protocol.metadata.ReadSnapshot;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.ViewSnapshot;
import io.cinder.protocol.view.ReadViewCommits;
import io.cinder.protocol.view.SendViewDeltas;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.ScanTarget;
import io.cinder.server.NodeServices;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedNode;
import io.cinder.testkit.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Each read compares the view with its table.
class ViewRecoveryTest {
    private static final int BUCKET_COUNT = 8;
    private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(30);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = SimulatedCluster.withNodes(simulation, 24, 12);
    private final ViewClient views = new ViewClient(cluster);
    private int pushCount;

    @BeforeEach
    void createView() {
        cluster.start();
        var schema = new TableSchema(1, Payload.COLUMNS, List.of(0), List.of(0), 24, null);
        simulation.await(cluster.callLeader(new CreateDatabase(cluster.createRequestId(), "retail", false)));
        simulation.await(cluster.callLeader(new CreateTable(
                cluster.createRequestId(), "retail", new TableDefinition("sales", schema, 3, Map.of()), false)));
        TableDescriptor table = requireNonNull(simulation
                        .await(cluster.callLeader(new ReadSnapshot(0, 0, List.of())))
                        .catalog())
                .getTable("retail", "sales");
        simulation.await(views.createPlainView(table, BUCKET_COUNT));
        pushBatches(1);
        simulation.runFor(Duration.ofSeconds(10));
        pushBatches(cluster.getNodes().size());
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(views.findIncompleteView()).isEmpty();
    }

    /// A partition of the network reaches its machines one after another, so its loaders still commit for a while.
    @Test
    void replicasShareScansOfHundredsOfLostDeltas() {
        int lostCount = 300;
        dropMessages(SendViewDeltas.class);
        pushBatches(lostCount);
        simulation.getNetwork().clearFaults();

        simulation.runFor(Duration.ofSeconds(5));

        assertThat(sumCounters("cinder_view_discarded_buffers")).isZero();
        assertThat(sumCounters("cinder_view_recovered_deltas")).isGreaterThanOrEqualTo(4L * lostCount);
        assertThat(sumCounters("cinder_view_delta_scans")).isBetween((long) lostCount, lostCount * 11L / 10);
        assertThat(views.findIncompleteView()).isEmpty();
    }

    @Test
    void readsNeedNoPollOfCommits() {
        dropMessages(ReadViewCommits.class, ReadViewCommits.FromLeader.class);

        for (int round = 0; round < 3; round++) {
            pushBatches(10);
            assertThat(views.findIncompleteView()).isEmpty();
        }
    }

    @Test
    void scanFailsAtOnceIfItsReplicasHaveBeenPausedForLong() {
        NodeServices node = cluster.getNodes().getFirst().findServices().orElseThrow();
        List<SimulatedNode> paused = cluster.getNodes().subList(1, 3);
        List<NodeId> pausedIds = paused.stream()
                .map(other -> other.findServices()
                        .orElseThrow()
                        .context()
                        .incarnation()
                        .nodeId())
                .toList();
        paused.forEach(other -> other.getProcess().pause());
        simulation.runFor(Duration.ofSeconds(15));
        simulation.await(node.context().metadata().takeSnapshot(List.of(), SCAN_TIMEOUT));
        ScanTarget target = new ScanTarget(new TableId(1), new TabletId(1), 0, pausedIds, false)
                .withViewSnapshot(new ViewSnapshot(0, 0, 1));

        CompletableFuture<?> scan = node.engine()
                .getBackgroundScanner()
                .runScan(
                        new PlanNode.TabletScan(Payload.COLUMNS, List.of(), List.of(), 0),
                        List.of(target),
                        SCAN_TIMEOUT,
                        _ -> CompletableFuture.completedFuture(true));
        simulation.runFor(Duration.ofMillis(100));

        assertThat(scan).isCompletedExceptionally();
        assertThat(CinderException.from(scan.exceptionNow()).getCode()).isEqualTo(ErrorCode.UNREACHABLE);
    }

    private void dropMessages(Class<?>... types) {
        List<Integer> typeIds = Lists.transform(
                Arrays.asList(types), type -> type.getAnnotation(TypeId.class).value());
        simulation
                .getNetwork()
                .setFrameFilter(frame ->
                        !typeIds.contains((int) ByteBuffer.wrap(frame.bytes()).getShort(1)));
    }

    private void pushBatches(int count) {
        List<CompletableFuture<?>> pushes = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            SimulatedNode node =
                    cluster.getNodes().get(++pushCount % cluster.getNodes().size());
            var payload = new Payload(pushCount, 6);
            pushes.add(node.submitRequest(services -> pushPayload(services, payload))
                    .thenAccept(outcome -> assertThat(outcome).isInstanceOf(PushOutcome.Loaded.class)));
            simulation.runFor(Duration.ofMillis(2));
        }
        simulation.await(Futures.allOf(pushes));
    }

    private static CompletableFuture<PushOutcome> pushPayload(NodeServices node, Payload payload) {
        InputQueue body = node.pushes().createBody(OptionalLong.empty(), () -> {});
        body.addBytes(ByteBuffer.wrap(payload.formatCsv(0, payload.rowCount()).getBytes(UTF_8)), () -> {});
        body.endInput();
        var request = new PushRequest(
                "retail",
                "sales",
                new Label("batch-" + payload.id()),
                "root",
                PushOptions.parse(Map.of(), InputDialect.NATIVE));
        return node.pushes().startPush(request, body).thenApply(result -> result.outcome());
    }

    private long sumCounters(String name) {
        return cluster.getNodes().stream()
                .mapToLong(node -> node.readCounter(name))
                .sum();
    }
}
