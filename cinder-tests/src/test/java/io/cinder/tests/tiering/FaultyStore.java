package io.cinder.tests.tiering;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Bytes;
import io.cinder.tests.harness.S3Server;
import io.cinder.tools.support.Waits;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// An S3 server with the bucket `cold`, behind an HTTP relay that counts its requests and injects faults.
public final class FaultyStore implements Closeable {
    public enum Action {
        FORWARD,
        /// Answers 503, as S3 does to slow a client down.
        THROTTLE,
        /// Closes the connection halfway through the response.
        TRUNCATE,
        /// The server executes the request, and the client gets no response.
        DROP_RESPONSE,
        /// Closes the connection at once.
        RESET,
        /// Does not answer, and closes the connection when the faults end.
        HANG
    }

    private static final Pattern CONTENT_LENGTH = Pattern.compile("(?im)^content-length: *(\\d+)");
    private static final String HEAD_END = "\r\n\r\n";

    private final Path bucketDirectory;
    private final S3Server server;
    private final ServerSocket listener = new ServerSocket(0, 256, InetAddress.getLoopbackAddress());
    private final Multiset<String> readBytesByRootPath = ConcurrentHashMultiset.create();
    private volatile CompletableFuture<Void> faultEnd = new CompletableFuture<>();
    private volatile Function<String, Action> fault = _ -> Action.FORWARD;
    private volatile Duration latency = Duration.ZERO;

    public FaultyStore(Path directory) throws Exception {
        bucketDirectory = Files.createDirectories(directory.resolve("cold"));
        server = S3Server.start(directory);
        Thread.ofPlatform().daemon().start(this::acceptConnections);
    }

    /// Returns the SQL properties that lead to the relay.
    public String formatAccessProperties(String secretKey) {
        Map<String, String> properties = new TreeMap<>(server.createProperties(secretKey));
        properties.put("s3.endpoint", "http://127.0.0.1:" + listener.getLocalPort());
        return "'%s'".formatted(Joiner.on("', '").withKeyValueSeparator("' = '").join(properties));
    }

    /// Returns the statement that creates a resource under the root path `name`.
    String formatCreateResource(String name, String secretKey) {
        return "CREATE RESOURCE '%s' PROPERTIES ('type' = 's3', 's3.bucket' = 'cold', 's3.root.path' = '%<s', %s)"
                .formatted(name, formatAccessProperties(secretKey));
    }

    /// @param newFault gets each request line, such as `GET /cold/key HTTP/1.1`, on that request's own thread
    public void setFault(Function<String, Action> newFault) {
        faultEnd = new CompletableFuture<>();
        fault = newFault;
    }

    void setLatency(Duration newLatency) {
        latency = newLatency;
    }

    public void clearFaults() {
        fault = _ -> Action.FORWARD;
        latency = Duration.ZERO;
        faultEnd.complete(null);
    }

    /// Returns the size of the bodies of all successful reads under a root path so far.
    long getReadBytes(String rootPath) {
        return readBytesByRootPath.count(rootPath);
    }

    /// Returns the objects and the parts of uploads of the remote files under a root path.
    List<Path> listObjects(String rootPath) {
        while (true) {
            try (Stream<Path> paths = Files.walk(bucketDirectory.resolve(rootPath))) {
                return paths.filter(path -> Files.isRegularFile(path) && !path.endsWith("resource"))
                        .sorted()
                        .toList();
            } catch (UncheckedIOException _) {
                // The server has deleted a directory during the walk.
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        server.close();
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = listener.accept();
                Thread.ofPlatform().daemon().start(() -> relayRequest(client));
            }
        } catch (IOException _) {
            // The relay is closed.
        }
    }

    private void relayRequest(Socket client) {
        try (client) {
            var input = new BufferedInputStream(client.getInputStream());
            OutputStream output = client.getOutputStream();
            String head = readHead(input);
            if (head.toLowerCase(Locale.ROOT).contains("expect: 100-continue")) {
                output.write(("HTTP/1.1 100 Continue" + HEAD_END).getBytes(UTF_8));
            }
            Matcher length = CONTENT_LENGTH.matcher(head);
            byte[] body = input.readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0);
            Waits.sleepFor(latency);
            switch (fault.apply(head.lines().findFirst().orElseThrow())) {
                case FORWARD -> output.write(forwardRequest(head, body));
                case THROTTLE ->
                    output.write(("HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\nConnection: close" + HEAD_END)
                            .getBytes(UTF_8));
                case TRUNCATE -> {
                    byte[] response = forwardRequest(head, body);
                    output.write(
                            response, 0, (new String(response, ISO_8859_1).indexOf(HEAD_END) + response.length) / 2);
                }
                case DROP_RESPONSE -> forwardRequest(head, body);
                case RESET -> {}
                case HANG -> faultEnd.join();
            }
        } catch (IOException _) {
            // The client has closed the connection.
        }
    }

    private byte[] forwardRequest(String head, byte[] body) throws IOException {
        try (var upstream =
                new Socket(InetAddress.getLoopbackAddress(), server.proxy().getPort())) {
            String forwarded = head.replaceAll("(?im)^(expect|connection):.*\r\n", "")
                    .replaceFirst("\r\n", "\r\nConnection: close\r\n");
            upstream.getOutputStream().write(Bytes.concat(forwarded.getBytes(ISO_8859_1), body));
            var input = new BufferedInputStream(upstream.getInputStream());
            String responseHead = readHead(input);
            byte[] responseBody = input.readAllBytes();
            if (responseHead.startsWith("HTTP/1.1 206")) {
                readBytesByRootPath.add(Splitter.on('/').splitToList(head).get(2), responseBody.length);
            }
            return Bytes.concat(responseHead.getBytes(ISO_8859_1), responseBody);
        }
    }

    private static String readHead(InputStream input) throws IOException {
        var head = new StringBuilder();
        while (head.indexOf(HEAD_END, head.length() - HEAD_END.length()) < 0) {
            int next = input.read();
            if (next < 0) {
                throw new EOFException();
            }
            head.append((char) next);
        }
        return head.toString();
    }
}
