package io.cinder.server.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.format.parquet.ParquetWriter;
import io.cinder.protocol.fileload.SourceScope;
import io.cinder.protocol.transport.Address;
import io.cinder.query.DivisibleResult;
import io.cinder.query.QueryCancellation;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.ScanTarget;
import io.cinder.server.export.ExportRequest.StartPart;
import io.cinder.server.export.ExportRequest.UploadedFile;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/// Runs the protocol on a simulated network. A part writes one file for each tablet, whose token names the tablet.
class PartDispatcherTest {
    private static final int NODE_COUNT = 6;
    private static final int TABLET_COUNT = 40;
    private static final Duration TIMEOUT = Duration.ofMinutes(30);

    private final List<SimulatedProcess> nodes = new ArrayList<>();
    private final List<QueryCancellation> cancellations = new ArrayList<>();
    private Simulation simulation;
    private SimulatedProcess driver;
    private CinderException partFailure;

    static IntStream listSeeds() {
        return IntStream.range(0, 100);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void acceptsEachTabletOnceThroughFaults(int seed) {
        startNodes(seed);
        simulation.getNetwork().setLossProbability(0.01);
        simulation.getNetwork().setDuplicationProbability(0.1);
        RandomGenerator random = simulation.getRandom();
        simulation.schedule(Duration.ofMillis(random.nextInt(5000)), nodes.get(0)::kill);
        simulation.schedule(Duration.ofMillis(random.nextInt(5000)), nodes.get(1)::pause);
        simulation.schedule(Duration.ofMillis(5000 + random.nextInt(20_000)), nodes.get(1)::resume);
        simulation.schedule(Duration.ofMillis(random.nextInt(5000)), () -> {
            nodes.get(2).kill();
            nodes.get(2).restart();
            startService(nodes.get(2));
        });

        List<UploadedFile> files = simulation.await(startExport(), TIMEOUT);

        assertThat(files)
                .extracting(file -> Integer.parseInt(file.token()))
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.rangeClosed(1, TABLET_COUNT).boxed().toList());
        assertThat(files).extracting(UploadedFile::uri).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @EnumSource(names = {"SOURCE_UNAVAILABLE", "NUMERIC_OVERFLOW"})
    void reportsFailureThatNoReplicaAvoids(ErrorCode code) {
        startNodes(1);
        partFailure = new CinderException(code, "The part has failed");

        assertThatThrownBy(() -> simulation.await(startExport(), TIMEOUT)).hasMessageContaining("The part has failed");
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(cancellations).allMatch(QueryCancellation::isCancelled);
        assertThat(cancellations.size() > 2 * NODE_COUNT).isEqualTo(code.isRetryable());
    }

    @Test
    void cancelsPartsOfDeadDriver() {
        startNodes(1);
        var _ = startExport();
        simulation.runUntil(() -> cancellations.size() == 2 * NODE_COUNT);
        driver.kill();
        simulation.runFor(ExportRequest.LEASE_TIME.plusSeconds(1));

        assertThat(cancellations).allMatch(QueryCancellation::isCancelled);
    }

    private void startNodes(int seed) {
        simulation = new Simulation(seed);
        driver = simulation.addProcess("driver");
        for (int index = 0; index < NODE_COUNT; index++) {
            nodes.add(simulation.addProcess("node-" + index));
            startService(nodes.getLast());
        }
    }

    private void startService(SimulatedProcess node) {
        Scheduler scheduler = node.getEnvironment().scheduler();
        new PartService(scheduler, node.getRpc(), (part, cancellation) -> {
            cancellations.add(cancellation);
            return Futures.completeAfter(
                            scheduler,
                            Duration.ofMillis(100 + simulation.getRandom().nextInt(6000)))
                    .thenApply(_ -> listFiles(part));
        });
    }

    private List<UploadedFile> listFiles(StartPart part) {
        if (partFailure != null) {
            throw partFailure;
        }
        return Streams.mapWithIndex(
                        part.rows().targets().stream(),
                        (target, index) -> new UploadedFile(
                                part.spec().getFileUri(part.partIndex(), (int) index),
                                Long.toString(target.tabletId().value()),
                                1,
                                1))
                .toList();
    }

    private CompletableFuture<List<UploadedFile>> startExport() {
        List<ScanTarget> targets = IntStream.rangeClosed(1, TABLET_COUNT)
                .mapToObj(id -> new ScanTarget(
                        new TableId(1),
                        new TabletId(id),
                        1,
                        IntStream.range(id, id + 3)
                                .mapToObj(index -> new NodeId(1 + index % NODE_COUNT))
                                .toList(),
                        false))
                .toList();
        var rows = new DivisibleResult(List.of(), new PlanNode.Gather("t", new PlanNode.SingleRow(), 4), targets);
        var spec = new ExportSpec("id", "file:///d/", "", Map.of(), SourceScope.CLUSTER, ParquetWriter.Codec.SNAPPY, 1);
        var directory = new PartDispatcher.Nodes() {
            @Override
            public Optional<Address> findAddress(NodeId nodeId) {
                return Optional.of(nodes.get(nodeId.value() - 1).getAddress());
            }

            @Override
            public boolean isHealthy(NodeId nodeId) {
                return true;
            }
        };
        Scheduler scheduler = driver.getEnvironment().scheduler();
        var whole = new StartPart(spec, 0, rows, "root", TIMEOUT);
        return Futures.callOnEventLoop(
                scheduler, new PartDispatcher(scheduler, driver.getRpc(), directory, whole, 2)::start);
    }
}
