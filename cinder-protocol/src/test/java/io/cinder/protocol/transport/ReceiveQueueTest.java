package io.cinder.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cinder.core.memory.MemoryPool;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ReceiveQueueTest {
    private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    private final NettyScheduler scheduler = new NettyScheduler(events::add);
    private final ReceiveQueue queue = new ReceiveQueue(scheduler, MemoryPool.createRoot("receive", 1 << 30));

    @AfterEach
    void stopScheduler() {
        scheduler.close();
    }

    @Test
    void runsDueTimerBeforeRestOfBacklog() throws InterruptedException {
        scheduler.execute(() -> {
            queue.addDelivery(1, () -> {
                scheduler.schedule(Duration.ZERO, () -> events.add("timer"));
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
            });
            queue.addDelivery(1, () -> events.add("second frame"));
        });

        assertThat(List.of(events.take(), events.take())).containsExactly("timer", "second frame");
    }

    @Test
    void handlesOldestFrameDuringReadWhenFull() throws InterruptedException {
        scheduler.execute(() -> {
            queue.addDelivery(10 << 20, () -> events.add("first frame"));
            queue.addDelivery(10 << 20, () -> events.add("second frame"));
            events.add("end of read");
        });

        assertThat(List.of(events.take(), events.take(), events.take()))
                .containsExactly("first frame", "end of read", "second frame");
    }
}
