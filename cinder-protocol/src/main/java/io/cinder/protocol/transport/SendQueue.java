package io.cinder.protocol.transport;

import static com.google.common.base.Preconditions.checkArgument;

import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;

/// The frames that wait for one socket, in the format of [FrameReader]. Runs on the event loop.
///
/// It refers to the senders' buffers, and copies them only when the socket can take the bytes. So a paused peer
/// holds no native memory, and many small frames leave in one write.
final class SendQueue {
    /// Holds two frames of the largest size. Senders' own budgets are smaller, so only a stalled peer reaches it.
    private static final long MAX_QUEUED_BYTES = 2L * Transport.MAX_FRAME_BYTES;

    /// Bounds the overhead of small frames to about 16 MB: over 10 s of control messages at 10,000 a second.
    private static final int MAX_BUFFER_COUNT = 1 << 18;

    /// Holds one node's share of a 1 MB push, and fits the processor's L2 cache, from which the kernel then copies it.
    static final int CHUNK_BYTES = 256 << 10;

    /// For this long, senders still wait for their frames and hold budget for the same bytes, so a full pool drops
    /// none.
    private static final long SENDER_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

    private final Deque<ByteBuffer> buffers = new ArrayDeque<>();
    private final MemoryReservation memory;
    private final LongSupplier nanoClock;
    private long queuedBytes;

    /// What remains of the bytes that were queued at `markNanos`, which measures the delay of the queue.
    private long unsentMarkedBytes;

    private long markNanos;

    SendQueue(MemoryPool pool, LongSupplier nanoClock) {
        this.memory = pool.openReservation("a send queue");
        this.nanoClock = nanoClock;
    }

    /// Returns false, and adds nothing, if the queue is full.
    boolean offerFrame(List<ByteBuffer> parts) {
        long frameBytes = 0;
        for (ByteBuffer part : parts) {
            frameBytes += part.remaining();
        }
        checkArgument(
                frameBytes <= Transport.MAX_FRAME_BYTES,
                "frameBytes=%s exceeds maxFrameBytes=%s",
                frameBytes,
                Transport.MAX_FRAME_BYTES);
        if (queuedBytes + frameBytes > MAX_QUEUED_BYTES
                || buffers.size() >= MAX_BUFFER_COUNT
                || !tryChargeBytes(Integer.BYTES + frameBytes)) {
            return false;
        }
        buffers.add(ByteBuffer.allocate(Integer.BYTES).putInt(0, (int) frameBytes));
        for (ByteBuffer part : parts) {
            if (part.hasRemaining()) {
                buffers.add(part.slice());
            }
        }
        queuedBytes += Integer.BYTES + frameBytes;
        return true;
    }

    boolean isEmpty() {
        return queuedBytes == 0;
    }

    ByteBuf removeChunk(ByteBufAllocator allocator) {
        int chunkBytes = (int) Math.min(queuedBytes, CHUNK_BYTES);
        ByteBuf chunk = allocator.directBuffer(chunkBytes, chunkBytes);
        while (chunk.isWritable()) {
            ByteBuffer buffer = buffers.removeFirst();
            int freeBytes = chunk.writableBytes();
            if (buffer.remaining() > freeBytes) {
                buffers.addFirst(buffer.slice(freeBytes, buffer.remaining() - freeBytes));
                buffer.limit(freeBytes);
            }
            chunk.writeBytes(buffer);
        }
        queuedBytes -= chunkBytes;
        memory.addBytes(-chunkBytes);
        unsentMarkedBytes -= chunkBytes;
        return chunk;
    }

    void close() {
        buffers.clear();
        queuedBytes = 0;
        memory.close();
    }

    private boolean tryChargeBytes(long sizeBytes) {
        long nowNanos = nanoClock.getAsLong();
        if (unsentMarkedBytes <= 0) {
            markNanos = nowNanos;
            unsentMarkedBytes = queuedBytes + sizeBytes;
        }
        if (nowNanos - markNanos >= SENDER_WAIT_NANOS) {
            return memory.tryAddBytes(sizeBytes);
        }
        memory.forceAddBytes(sizeBytes);
        return true;
    }
}
