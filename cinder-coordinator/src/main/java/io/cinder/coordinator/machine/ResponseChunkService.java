package io.cinder.coordinator.machine;

import com.google.common.hash.Hashing;
import io.cinder.core.codec.RecordCodec;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.coordinator.ChunkableRead;
import io.cinder.protocol.coordinator.ReadResponseChunk;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/// Answers [ReadResponseChunk]. It holds one response at a time, so its memory does not depend on the number of
/// nodes. Confined to the event loop.
final class ResponseChunkService {
    private static final int CHUNK_BYTES = 4 << 20;

    /// Frees the response of a caller that has died. Allows for long pauses of one that collects garbage.
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

    private record Transfer(long id, byte[] response, long responseHash) {}

    private final Scheduler scheduler;
    private @Nullable Transfer transfer;
    private Cancellable idleTimer = () -> {};

    ResponseChunkService(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /// Requires a confirmed leadership.
    ReadResponseChunk.Chunk readChunk(ReadResponseChunk request, HandlerRegistry handlers) {
        if (transfer == null && request.offsetBytes() == 0) {
            byte[] response = encodeResponse(request.decodeRead(), handlers);
            transfer = new Transfer(
                    request.transferId(),
                    response,
                    Hashing.farmHashFingerprint64().hashBytes(response).asLong());
        }
        Transfer current = transfer;
        if (current == null
                || current.id() != request.transferId()
                || request.offsetBytes() > current.response().length) {
            throw new CinderException(
                    ErrorCode.OVERLOADED, "This coordinator does not serve transferId=" + request.transferId());
        }

        int remainingBytes = current.response().length - request.offsetBytes();
        idleTimer.cancel();
        if (remainingBytes > CHUNK_BYTES) {
            idleTimer = scheduler.schedule(IDLE_TIMEOUT, () -> transfer = null);
        } else {
            transfer = null;
        }
        return new ReadResponseChunk.Chunk(
                ByteBuffer.wrap(current.response()).slice(request.offsetBytes(), Math.min(remainingBytes, CHUNK_BYTES)),
                current.response().length,
                current.responseHash());
    }

    private static <R> byte[] encodeResponse(ChunkableRead<R> read, HandlerRegistry handlers) {
        return RecordCodec.of(read.getResponseType()).encode(handlers.handleRequest(read));
    }
}
