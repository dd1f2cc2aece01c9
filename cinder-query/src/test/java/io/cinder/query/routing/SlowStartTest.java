package io.cinder.query.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.NodeId;
import io.cinder.protocol.membership.NodeIncarnation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlowStartTest {
    private final SlowStart slowStart = new SlowStart();

    @Test
    void raisesTheShareOfARestartedNodeOver30Seconds() {
        assertThat(countScansOf100(1, 0)).isEqualTo(100);
        assertThat(countScansOf100(2, 10)).isZero();
        assertThat(countScansOf100(2, 25)).isBetween(23, 27);
        assertThat(countScansOf100(2, 40)).isEqualTo(100);
    }

    private int countScansOf100(int incarnationNumber, int elapsedSeconds) {
        int scanCount = 0;
        for (int index = 0; index < 100; index++) {
            slowStart.recordScan(Duration.ofSeconds(elapsedSeconds).toNanos());
            scanCount += slowStart.isSkipped(new NodeIncarnation(new NodeId(1), incarnationNumber)) ? 0 : 1;
        }
        return scanCount;
    }
}
