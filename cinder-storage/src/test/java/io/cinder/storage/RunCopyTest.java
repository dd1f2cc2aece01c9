package io.cinder.storage;

import static io.cinder.storage.StorageCluster.TABLET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.id.TransactionId;
import io.cinder.protocol.fileload.CopyRun;
import io.cinder.protocol.fileload.ReadRun;
import io.cinder.protocol.fileload.RunId;
import io.cinder.protocol.fileload.RunRange;
import io.cinder.protocol.fileload.WriteRun;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.transport.TrafficClass;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunCopyTest {
    private static final int ROW_COUNT = 10_000;
    private static final RunId RUN_ID = new RunId(1, TABLET, 0);

    private final StorageCluster cluster = new StorageCluster(1, StorageCluster.SMALL_CONFIG, 1);
    private final StorageCluster.Load load = cluster.beginLoad(List.of(TABLET), 1, ROW_COUNT);
    private final TransactionId transactionId = load.transactionId();
    private final ByteBuffer run = load.segments().getFirst().bytes();
    private final int sizeBytes = run.remaining();
    private long copiedBytes;

    @Test
    void copiesOnlyTheRangesThatTheSenderOmitted() {
        NodeIncarnation holder = writeRange(0, run.slice());
        writeRange(1, run.slice(run.position(), sizeBytes * 3 / 4));

        copyRun(1, List.of(holder));

        assertThat(readRun(1)).isEqualTo(run);
        assertThat(copiedBytes).isBetween(sizeBytes / 4L, sizeBytes / 3L);
    }

    @Test
    void copiesWholeRunFromTheHolderThatAnswers() {
        List<NodeIncarnation> holders = List.of(writeRange(0, run.slice()), writeRange(1, run.slice()));
        cluster.restartNode(0);

        copyRun(2, holders);

        assertThat(readRun(2)).isEqualTo(run);
    }

    @Test
    void keepsNoRunWhoseEarlierRangeIsDamaged() {
        NodeIncarnation holder = writeRange(0, run.slice());
        writeRange(1, ByteBuffer.allocate(sizeBytes / 2));

        copyRun(1, List.of(holder));

        assertThatThrownBy(() -> readRun(1)).hasMessageContaining("does not hold");
    }

    private NodeIncarnation writeRange(int nodeIndex, ByteBuffer bytes) {
        return cluster.callNode(
                        nodeIndex, new WriteRun(transactionId, RUN_ID, new RunRange(sizeBytes, ROW_COUNT, 0, bytes)))
                .holder();
    }

    private void copyRun(int nodeIndex, List<NodeIncarnation> holders) {
        cluster.simulation.getNetwork().setFrameFilter(frame -> {
            copiedBytes += frame.trafficClass() == TrafficClass.BULK ? frame.bytes().length : 0;
            return true;
        });
        cluster.getNode(0)
                .getRpc()
                .send(cluster.getNode(nodeIndex).getAddress(), new CopyRun(transactionId, RUN_ID, holders));
        cluster.simulation.runFor(Duration.ofSeconds(10));
        cluster.simulation.getNetwork().setFrameFilter(_ -> true);
    }

    private ByteBuffer readRun(int nodeIndex) {
        return cluster.callNode(nodeIndex, new ReadRun(transactionId, RUN_ID, 0))
                .bytes();
    }
}
