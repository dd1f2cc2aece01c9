package io.cinder.protocol.transport;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/// Handles received frames in order, in time slices. Confined to the event loop.
///
/// Netty reads every ready socket before it runs a timer or a task. Handling the requests of 1,000 nodes during those
/// reads would delay a Raft heartbeat by the whole backlog; with this queue, it waits for the reads and one slice.
final class ReceiveQueue {
    /// Long beside the poll of the sockets between two slices, and short beside a commit.
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /// About 10,000 commits. Beyond it, reads wait for the handlers, so TCP slows the senders down.
    private static final long MAX_QUEUED_BYTES = 16 << 20;

    private record Delivery(int sizeBytes, Runnable handler) {}

    private final NettyScheduler scheduler;
    private final Queue<Delivery> deliveries = new ArrayDeque<>();
    private long queuedBytes;
    private boolean sliceScheduled;

    ReceiveQueue(NettyScheduler scheduler) {
        this.scheduler = scheduler;
    }

    void addDelivery(int sizeBytes, Runnable handler) {
        deliveries.add(new Delivery(sizeBytes, handler));
        queuedBytes += sizeBytes;
        while (queuedBytes > MAX_QUEUED_BYTES) {
            runNextDelivery();
        }
        if (!sliceScheduled) {
            sliceScheduled = true;
            scheduler.execute(this::runSlice);
        }
    }

    private void runSlice() {
        long startNanos = scheduler.getNanoTime();
        while (!deliveries.isEmpty() && scheduler.getNanoTime() - startNanos < SLICE_NANOS) {
            runNextDelivery();
        }
        sliceScheduled = !deliveries.isEmpty();
        if (sliceScheduled) {
            // Netty polls the sockets before a timer that is due, but not before a queued task.
            scheduler.schedule(Duration.ZERO, this::runSlice);
        }
    }

    private void runNextDelivery() {
        Delivery delivery = deliveries.remove();
        queuedBytes -= delivery.sizeBytes();
        scheduler.runTask(delivery.handler());
    }
}
