package io.cinder.bench.stress;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Closer;
import io.cinder.tools.support.TaskGroup;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;

/// Many connections whose clients stop sending or reading.
record ConnectionStress(StressClient client) {
    private static final Duration STALL_DURATION = Duration.ofSeconds(10);

    /// The server's writes then block early.
    private static final int RECEIVE_BUFFER_BYTES = 4 << 10;

    private interface SocketScript {
        void run(Socket socket) throws IOException;
    }

    void stallHeaders() {
        String requestLine = "GET /api/health HTTP/1.1\r\n";
        holdConnections(
                getHttpPort(),
                1_000,
                sendText(requestLine + "a:\r\n".repeat(15_000)),
                sendText(requestLine + ("a: " + "x".repeat(300) + "\r\n").repeat(195)));
    }

    void stallUploads() {
        String push =
                formatHead("PUT /api/%s/%s/loads/stalled".formatted(StressTable.DATABASE, StressTable.BULK.getName()));
        String partialBody = "Content-Length: 10000000\r\n\r\n" + "x".repeat(4_000_000);
        holdConnections(
                getHttpPort(),
                100,
                sendText(push + partialBody),
                sendText(push + "Transfer-Encoding: chunked\r\n\r\n" + "1\r\nx\r\n".repeat(100_000)),
                sendText(formatHead("POST /api/sql") + partialBody));
    }

    void leaveResponsesUnread() {
        String sql = "SELECT * FROM %s.%s".formatted(StressTable.DATABASE, StressTable.JOINED.getName());
        holdConnections(
                getHttpPort(),
                50,
                sendText("GET / HTTP/1.1\r\n\r\n".repeat(20_000)),
                sendText(formatHead("POST /api/sql") + "Content-Length: " + sql.length() + "\r\n\r\n" + sql));
    }

    void stallMysqlHandshakes() {
        byte[] partialLogin = Arrays.copyOf(MysqlPackets.encodePacket(1, new byte[16_000]), 16_000);
        holdConnections(client.node().getMysqlPort(), 2_000, sendBytes(partialLogin));
    }

    void holdMysqlStatements() {
        byte[] partialQuery = Arrays.copyOf(MysqlPackets.encodeQuery("x".repeat(8_000_000)), 8_000_000);
        holdConnections(
                client.node().getMysqlPort(),
                30,
                repeatAfterLogin(partialQuery, 1),
                repeatAfterLogin(MysqlPackets.encodePrepare("COMMIT"), 4_000),
                repeatAfterLogin(
                        MysqlPackets.encodePrepare("INSERT INTO t VALUES (" + "?,".repeat(60_000) + "?)"), 20));
    }

    /// Runs each script on `connectionCount` connections, and then leaves them all open for a while.
    private void holdConnections(int port, int connectionCount, SocketScript... scripts) {
        var address = new InetSocketAddress(client.node().getHttpUrl().getHost(), port);
        // Closing the sockets ends the scripts that still block.
        try (var tasks = new TaskGroup();
                Closer sockets = Closer.create()) {
            for (int index = 0; index < connectionCount * scripts.length; index++) {
                Socket socket = sockets.register(new Socket());
                SocketScript script = scripts[index % scripts.length];
                tasks.startTask(
                        () -> client.outcomes().recordOutcome(client.name(), runScript(script, socket, address)));
            }
            Waits.sleepFor(STALL_DURATION);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static String runScript(SocketScript script, Socket socket, InetSocketAddress address) {
        try {
            socket.setReceiveBufferSize(RECEIVE_BUFFER_BYTES);
            socket.connect(address);
            script.run(socket);
            return "sent";
        } catch (IOException _) {
            return "blocked or closed";
        }
    }

    private SocketScript repeatAfterLogin(byte[] packet, int count) {
        return socket -> {
            MysqlPackets.logIn(socket, client.cluster().getClientConfig());
            for (int index = 0; index < count; index++) {
                socket.getOutputStream().write(packet);
            }
        };
    }

    private static SocketScript sendText(String text) {
        return sendBytes(text.getBytes(UTF_8));
    }

    private static SocketScript sendBytes(byte[] bytes) {
        return socket -> socket.getOutputStream().write(bytes);
    }

    private String formatHead(String methodAndTarget) {
        return "%s HTTP/1.1\r\nAuthorization: %s\r\n"
                .formatted(methodAndTarget, client.cluster().getClientConfig().formatAuthorization());
    }

    private int getHttpPort() {
        return client.node().getHttpUrl().getPort();
    }
}
