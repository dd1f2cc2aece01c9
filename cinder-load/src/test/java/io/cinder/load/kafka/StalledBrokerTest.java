package io.cinder.load.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.routine.TopicOffsets;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class StalledBrokerTest {
    @Test
    void startsNoConsumerThreadWhileTheBrokerStalls() throws IOException {
        try (var broker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var spec = new RoutineLoadSpec(
                    "stalled",
                    "",
                    List.of(),
                    1,
                    new RoutineLoadSpec.ErrorTolerance(0, 0, 1),
                    Map.of(),
                    Map.of(KafkaSettings.BROKER_LIST, "127.0.0.1:" + broker.getLocalPort()));
            var log = new KafkaEventLog(spec, UnaryOperator.identity(), Runnable::run);
            var _ = log.fetchBatch(new TopicOffsets("topic", Map.of(0, TopicOffsets.Position.of(0))), 1 << 20);

            try (Socket _ = broker.accept()) {
                assertThat(Thread.getAllStackTraces().keySet())
                        .extracting(Thread::getName)
                        .doesNotContain("kafka-stalled");
            } finally {
                log.close();
            }
        }
    }
}
