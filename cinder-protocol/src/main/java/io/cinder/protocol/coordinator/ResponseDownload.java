package io.cinder.protocol.coordinator;

import io.cinder.core.codec.RecordCodec;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/// Collects the response to one [ChunkableRead] with [ReadResponseChunk]. Confined to the event loop.
///
/// The timeout applies to each chunk. Otherwise a slow node would start again and again, and never get a catalog.
final class ResponseDownload<R> {
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final Environment environment;
    private final CoordinatorClient client;
    private final ChunkableRead<R> read;
    private final Duration chunkTimeout;

    ResponseDownload(Environment environment, CoordinatorClient client, ChunkableRead<R> read, Duration chunkTimeout) {
        this.environment = environment;
        this.client = client;
        this.read = read;
        this.chunkTimeout = chunkTimeout;
    }

    CompletableFuture<R> readResponse() {
        long transferId = environment.random().nextLong();
        return readChunk(transferId, 0)
                .thenCompose(first -> readRemainder(
                        transferId,
                        first.responseHash(),
                        ByteBuffer.allocate(first.responseBytes()).put(first.bytes())))
                .exceptionallyCompose(failure -> CinderException.from(failure).getCode() == ErrorCode.OVERLOADED
                        ? Futures.completeAfter(environment.scheduler(), RETRY_DELAY)
                                .thenCompose(_ -> readResponse())
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<R> readRemainder(long transferId, long responseHash, ByteBuffer received) {
        if (!received.hasRemaining()) {
            return CompletableFuture.completedFuture(
                    RecordCodec.of(read.getResponseType()).decode(received.flip()));
        }
        return readChunk(transferId, received.position()).thenCompose(chunk -> {
            if (chunk.responseHash() != responseHash) {
                throw new CinderException(ErrorCode.OVERLOADED, "The leader has restarted transferId=" + transferId);
            }
            return readRemainder(transferId, responseHash, received.put(chunk.bytes()));
        });
    }

    private CompletableFuture<ReadResponseChunk.Chunk> readChunk(long transferId, int offsetBytes) {
        var request = new ReadResponseChunk(ReadResponseChunk.encodeRead(read), transferId, offsetBytes);
        return client.call(request, chunkTimeout);
    }
}
