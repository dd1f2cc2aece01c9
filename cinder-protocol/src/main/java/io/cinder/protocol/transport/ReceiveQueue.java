package io.cinder.protocol.transport;

import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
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
    private final MemoryReservation memory;
    private boolean sliceScheduled;

    ReceiveQueue(NettyScheduler scheduler, MemoryPool pool) {
        this.memory = pool.openReservation("received frames");
        this.scheduler = scheduler;
    }

    void addDelivery(int sizeBytes, Runnable handler) {
        deliveries.add(new Delivery(sizeBytes, handler));
        memory.forceAddBytes(sizeBytes);
        while (memory.getSizeBytes() > MAX_QUEUED_BYTES) {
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
        memory.addBytes(-delivery.sizeBytes());
        scheduler.runTask(delivery.handler());
    }
}
