package io.cinder.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.coordinator.store.InMemoryStore;
import io.cinder.core.runtime.Disk;
import io.cinder.core.runtime.DiskFile;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CheckpointDownloaderTest {
    private static final int IMMUTABLE_CHUNK_COUNT = 100;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess leader = simulation.addProcess("leader");
    private final SimulatedProcess follower = simulation.addProcess("follower");
    private final byte[] immutableBytes = new byte[IMMUTABLE_CHUNK_COUNT * SimulatedGroup.CONFIG.transferChunkBytes()];

    @Test
    void resumesImmutableFileAfterRestartAndNewerSnapshot() throws IOException {
        simulation.getRandom().nextBytes(immutableBytes);
        createCheckpoint(1);
        createCheckpoint(2);
        List<String> requestedFiles = new ArrayList<>();
        var source = new CheckpointSource(createContext(leader));
        leader.getRpc().registerHandler(CheckpointSource.ListFiles.class, request -> source.listFiles(request, 7));
        leader.getRpc().registerHandler(CheckpointSource.ReadFile.class, request -> {
            requestedFiles.add(request.fileName());
            return source.readFile(request);
        });

        new CheckpointDownloader(createContext(follower)).startDownload(leader.getAddress(), 1);
        simulation.runUntil(() -> requestedFiles.size() > IMMUTABLE_CHUNK_COUNT / 2);
        follower.restart();
        var downloader = new CheckpointDownloader(createContext(follower));
        downloader.startDownload(leader.getAddress(), 2);
        simulation.runUntil(() -> downloader.isDownloaded(2));
        downloader.commitDownload();

        // The chunk in flight at the restart is requested twice.
        assertThat(Collections.frequency(requestedFiles, "immutable")).isEqualTo(IMMUTABLE_CHUNK_COUNT + 1);
        try (DiskFile file = follower.getEnvironment().disk().openFile("checkpoints/2/immutable")) {
            byte[] received = new byte[(int) file.getSizeBytes()];
            file.readFully(0, ByteBuffer.wrap(received));
            assertThat(received).isEqualTo(immutableBytes);
        }
    }

    private void createCheckpoint(long snapshotIndex) throws IOException {
        Disk disk = leader.getEnvironment().disk();
        String directory = CheckpointDirectories.getSnapshotPath(snapshotIndex);
        new InMemoryStore(disk).createCheckpoint(directory);
        try (DiskFile file = disk.createFile(directory + "/immutable")) {
            file.writeFully(0, ByteBuffer.wrap(immutableBytes));
        }
    }

    private static MemberContext createContext(SimulatedProcess process) {
        var store = new InMemoryStore(process.getEnvironment().disk());
        var settings = new GroupSettings(process.getName(), Map.of(process.getName(), process.getAddress()));
        return new MemberContext(
                process.getEnvironment(),
                process.getRpc(),
                store,
                new HashChain(store, List.of()),
                settings,
                SimulatedGroup.CONFIG);
    }
}
