package io.cinder.storage;

import static io.cinder.storage.StorageCluster.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.cinder.core.codec.StoredFormats;
import io.cinder.core.runtime.DiskFile;
import io.cinder.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TornLogWriteTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ignoresRecordWithOldSegmentOfRecycledFile(boolean isTorn) throws IOException {
        var cluster = new StorageCluster(36, StorageConfig.DEFAULT, 1);
        SimulatedDisk disk = cluster.getNode(0).getDisk();
        // The next checkpoint is then not due before the node ends.
        cluster.simulation.runFor(Duration.ofMillis(200));
        StorageCluster.Load load = cluster.beginLoad(cluster.getTabletIds(), 1, 100);
        cluster.prepareLoad(load, ALL_NODES);
        byte[] segment = copyBytes(load.segments().getFirst().bytes());
        ByteBuffer oldSegment = Stream.generate(() -> cluster.beginLoad(cluster.getTabletIds(), 1, 100)
                        .segments()
                        .getFirst()
                        .bytes())
                .filter(bytes -> bytes.remaining() == segment.length
                        && StoredFormats.computeChecksum(bytes)
                                == StoredFormats.computeChecksum(ByteBuffer.wrap(segment)))
                .findFirst()
                .orElseThrow();
        cluster.getNode(0).kill();
        DiskFile log = disk.mount().openFile("data/000000000001.log");

        if (isTorn) {
            // Only the headers of the record have reached the disk.
            log.writeFully(Bytes.indexOf(copyBytes(log.readAllBytes()), segment), oldSegment);
            log.sync();
        }
        cluster.restartNode(0);
        assertThat(cluster.getStatistics(0).pendingPartCount()).isEqualTo(isTorn ? 0 : 1);
        cluster.commitLoad(load);

        cluster.assertReadsAreExact(0);
    }

    private static byte[] copyBytes(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.duplicate().get(bytes);
        return bytes;
    }
}
