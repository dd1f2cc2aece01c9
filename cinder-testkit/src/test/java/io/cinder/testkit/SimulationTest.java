package io.cinder.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.codec.TypeId;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Disk;
import io.cinder.core.runtime.DiskFile;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.transport.Address;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    @TypeId(1)
    public record Ping() implements Request<Empty> {}

    @Test
    void replaysIdenticallyFromSameSeed() {
        assertThat(computeTraceHash(1)).isEqualTo(computeTraceHash(1)).isNotEqualTo(computeTraceHash(2));
    }

    @Test
    void answersAfterResumeWhenPaused() {
        var simulation = new Simulation(1);
        SimulatedProcess server = addServer(simulation);
        server.pause();
        var response = simulation.addProcess("client").getRpc().call(server.getAddress(), new Ping(), TIMEOUT);
        simulation.runFor(TIMEOUT.dividedBy(2));
        assertThat(response).isNotDone();
        server.resume();
        assertThat(simulation.await(response)).isEqualTo(Empty.INSTANCE);
    }

    @Test
    void refusesCallsAfterKillAndIgnoresThemAfterPowerLoss() {
        assertThat(callAfterFault(SimulatedProcess::kill)).isEqualTo(ErrorCode.UNREACHABLE);
        assertThat(callAfterFault(SimulatedProcess::failPower)).isEqualTo(ErrorCode.TIMEOUT);
    }

    @Test
    void keepsSyncedBytesAndDropsOrTearsOthersOnPowerLoss() throws IOException {
        Set<Long> sizes = new HashSet<>();
        Set<List<String>> listings = new HashSet<>();
        for (int seed = 0; seed < 200; seed++) {
            var device = new SimulatedDisk(new SplittableRandom(seed));
            Disk disk = device.mount();
            DiskFile file = disk.createFile("old");
            file.writeFully(0, ByteBuffer.wrap(new byte[] {1, 2}));
            file.sync();
            disk.syncDirectory("");
            file.writeFully(2, ByteBuffer.wrap(new byte[] {3, 4}));
            disk.renameFile("old", "new");
            device.failPower();

            listings.add(device.listFiles());
            DiskFile recovered = device.mount().openFile(device.listFiles().getFirst());
            byte[] prefix = new byte[2];
            recovered.readFully(0, ByteBuffer.wrap(prefix));
            assertThat(prefix).containsExactly(1, 2);
            sizes.add(recovered.getSizeBytes());
        }
        assertThat(sizes).containsExactlyInAnyOrder(2L, 3L, 4L);
        assertThat(listings).isEqualTo(Set.of(List.of("old"), List.of("new")));
    }

    @Test
    void endsProcessInsideTaskAtCrashPoint() throws IOException {
        SimulatedProcess process = new Simulation(1).addProcess("node");
        Disk disk = process.getEnvironment().disk();
        process.killAfterDiskOperations(1);
        disk.createFile("first").close();
        assertThatThrownBy(() -> disk.createFile("second")).isInstanceOf(IOException.class);
        assertThat(process.isRunning()).isFalse();
        assertThat(process.getDisk().listFiles()).containsExactly("first");
    }

    private static ErrorCode callAfterFault(Consumer<SimulatedProcess> fault) {
        var simulation = new Simulation(1);
        SimulatedProcess server = addServer(simulation);
        fault.accept(server);
        var response = simulation.addProcess("client").getRpc().call(server.getAddress(), new Ping(), TIMEOUT);
        simulation.runUntil(response::isDone);
        return CinderException.from(response.exceptionNow()).getCode();
    }

    private static long computeTraceHash(long seed) {
        var simulation = new Simulation(seed);
        simulation.getNetwork().setDuplicationProbability(0.5);
        Address server = addServer(simulation).getAddress();
        Rpc client = simulation.addProcess("client").getRpc();
        for (int index = 0; index < 20; index++) {
            simulation.await(client.call(server, new Ping(), TIMEOUT));
        }
        return simulation.getTraceHash();
    }

    private static SimulatedProcess addServer(Simulation simulation) {
        SimulatedProcess server = simulation.addProcess("server");
        server.getRpc().registerHandler(Ping.class, _ -> CompletableFuture.completedFuture(Empty.INSTANCE));
        return server;
    }
}
