package io.cinder.server.http;

import io.cinder.protocol.rpc.Empty;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/// The body of a response, written by one thread that blocks while the client is slow.
///
/// Nothing is sent until a whole chunk has accumulated, so the handler of a small response can still drop the stream
/// and send an error instead. Only [#finish] completes the response: closing the stream after a failure does not.
public final class ResponseStream extends OutputStream {
    private static final int CHUNK_BYTES = 256 << 10;

    private final HttpExchange exchange;
    private final HttpConnection connection;
    private final String contentType;
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private CompletableFuture<Empty> previousWrite = CompletableFuture.completedFuture(Empty.INSTANCE);
    private boolean committed;

    ResponseStream(HttpExchange exchange, HttpConnection connection, String contentType) {
        this.exchange = exchange;
        this.connection = connection;
        this.contentType = contentType;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        buffer.write(bytes, offset, length);
        if (buffer.size() >= CHUNK_BYTES) {
            sendChunk();
        }
    }

    public void finish() throws IOException {
        if (committed) {
            sendChunk();
            connection.runIfCurrent(exchange, connection::endChunkedResponse);
        } else {
            exchange.sendBytes(200, contentType, buffer.toByteArray());
        }
    }

    private void sendChunk() throws IOException {
        if (!committed) {
            committed = true;
            exchange.startChunkedResponse(contentType);
        }
        try {
            previousWrite.get(HttpLimits.WRITE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException failure) {
            throw new IOException("The client does not read the response", failure);
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
            throw new IOException("The response was interrupted", interruption);
        }
        previousWrite = connection.writeChunk(buffer.toByteArray());
        buffer.reset();
    }
}
