package io.cinder.tools.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.client.NodeShares;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.StandardSocketOptions;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/// One blocking HTTP/1.1 connection, on which each part of a request is a separate call. One thread uses it, and any
/// thread may close it.
final class RawConnection implements AutoCloseable {
    private static final Pattern STATUS_LINE = Pattern.compile("HTTP/1\\.[01] (\\d{3}).*");
    private static final int HEXADECIMAL = 16;

    private final URI url;
    private final SocketChannel channel;
    private final @Nullable SSLContext tlsContext;
    private InputStream input;
    private @Nullable WritableByteChannel tlsOutput;

    RawConnection(URI url, @Nullable SSLContext tlsContext) throws IOException {
        this.url = url;
        this.tlsContext = tlsContext;
        channel = SocketChannel.open().setOption(StandardSocketOptions.TCP_NODELAY, true);
        input = new BufferedInputStream(Channels.newInputStream(channel));
    }

    /// Sends the request's head together with `firstPart` of its body.
    void startRequest(RawRequest request, String authorization, ByteBuffer firstPart) throws IOException {
        if (!channel.isConnected()) {
            channel.socket().connect(new InetSocketAddress(url.getHost(), url.getPort()));
            if (tlsContext != null) {
                startTls(tlsContext);
            }
        }
        var head = new StringJoiner("\r\n", "", "\r\n\r\n")
                .add(request.method() + " " + request.target() + " HTTP/1.1")
                .add("Host: " + url.getAuthority());
        if (!request.headers().containsKey("Authorization")) {
            head.add("Authorization: " + authorization);
        }
        request.headers().forEach((name, value) -> head.add(name + ": " + value));
        if (request.isChunked()) {
            writeFully(encodeText(head.toString()));
            writeChunk(firstPart);
        } else {
            writeFully(
                    encodeText(head.add("Content-Length: " + request.body().remaining())
                            .toString()),
                    firstPart);
        }
    }

    void sendPart(RawRequest request, ByteBuffer part) throws IOException {
        if (request.isChunked()) {
            writeChunk(part);
        } else {
            writeFully(part);
        }
    }

    void finishRequest(RawRequest request, ByteBuffer lastPart) throws IOException {
        sendPart(request, lastPart);
        if (request.isChunked()) {
            writeFully(encodeText("0\r\n\r\n"));
        }
    }

    /// Ends the stream in the middle of the body, and leaves the response readable.
    void truncateRequest() throws IOException {
        channel.shutdownOutput();
    }

    RawResponse readResponse() throws IOException {
        Matcher statusLine = STATUS_LINE.matcher(readLine());
        if (!statusLine.matches()) {
            throw new ProtocolException("%s did not answer with HTTP".formatted(url));
        }
        List<String> headers = new ArrayList<>();
        for (String line = readLine(); !line.isEmpty(); line = readLine()) {
            headers.add(line.toLowerCase(Locale.ROOT).replace(" ", ""));
        }
        byte[] body =
                headers.contains("transfer-encoding:chunked") ? readChunks() : readFully(getContentLength(headers));
        if (headers.contains("connection:close")) {
            close();
        }
        return new RawResponse(
                Integer.parseInt(statusLine.group(1)),
                new String(body, UTF_8),
                System.nanoTime(),
                findHeader(headers, NodeShares.HEADER).orElse(""));
    }

    boolean isOpen() {
        return channel.isOpen();
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private void startTls(SSLContext context) throws IOException {
        var socket = (SSLSocket) context.getSocketFactory()
                .createSocket(channel.socket(), url.getHost(), url.getPort(), /* autoClose= */ true);
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        socket.setSSLParameters(parameters);
        input = new BufferedInputStream(socket.getInputStream());
        tlsOutput = Channels.newChannel(socket.getOutputStream());
    }

    private void writeChunk(ByteBuffer part) throws IOException {
        if (part.hasRemaining()) {
            writeFully(encodeText(Integer.toHexString(part.remaining()) + "\r\n"), part, encodeText("\r\n"));
        }
    }

    private void writeFully(ByteBuffer... buffers) throws IOException {
        for (ByteBuffer buffer : buffers) {
            while (buffer.hasRemaining()) {
                if (tlsOutput == null) {
                    channel.write(buffers);
                } else {
                    tlsOutput.write(buffer);
                }
            }
        }
    }

    private byte[] readChunks() throws IOException {
        var body = new ByteArrayOutputStream();
        int chunkBytes;
        do {
            chunkBytes = Integer.parseInt(readLine(), HEXADECIMAL);
            body.writeBytes(readFully(chunkBytes));
            readLine();
        } while (chunkBytes > 0);
        return body.toByteArray();
    }

    private byte[] readFully(int byteCount) throws IOException {
        byte[] bytes = input.readNBytes(byteCount);
        if (bytes.length < byteCount) {
            throw new EOFException("%s closed the connection within a response".formatted(url));
        }
        return bytes;
    }

    private String readLine() throws IOException {
        var line = new StringBuilder();
        for (int next = input.read(); next != '\n'; next = input.read()) {
            if (next < 0) {
                throw new EOFException("%s closed the connection".formatted(url));
            }
            line.append((char) next);
        }
        return line.toString().strip();
    }

    private static int getContentLength(List<String> headers) {
        return findHeader(headers, "content-length").map(Integer::parseInt).orElse(0);
    }

    private static Optional<String> findHeader(List<String> headers, String name) {
        String prefix = name + ":";
        return headers.stream()
                .filter(header -> header.startsWith(prefix))
                .map(header -> header.substring(prefix.length()))
                .findFirst();
    }

    private static ByteBuffer encodeText(String text) {
        return ByteBuffer.wrap(text.getBytes(UTF_8));
    }
}
