package io.cinder.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CinderClientTest {
    private static final Response SUCCESS = new Response(200, "{'Status':'Success','TxnId':7,'NumberLoadedRows':1}");
    private static final Response DUPLICATE =
            new Response(200, "{'Status':'Label Already Exists','ExistingJobStatus':'FINISHED','TxnId':7}");
    private static final Response OVERLOADED =
            new Response(503, "{'Status':'Fail','ErrorCode':'OVERLOADED','Retryable':true}");
    private static final Response LOST = new Response(0, "");
    private static final Push PUSH = Push.ofText("retail", "sales", "a", "1\n");

    private final Queue<Response> responses = new ConcurrentLinkedQueue<>();
    private final Queue<String> requests = new ConcurrentLinkedQueue<>();
    private HttpServer server;
    private ClientConfig config;

    private record Response(int status, String body) {}

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::answerRequest);
        server.start();
        config = ClientConfig.of(List.of(createUrl(server.getAddress().getPort())), "root", "password");
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void keepsLabelAndBodyAcrossRefusalAndLostResponse() {
        responses.addAll(List.of(OVERLOADED, LOST, DUPLICATE));
        try (var client = new CinderClient(config)) {
            assertThat(client.pushBatch(PUSH).duplicate()).isTrue();
        }
        assertThat(requests).hasSize(3).containsOnly("a 1\n");
    }

    @Test
    void failsOverFromNodeThatNeverAnswers() throws IOException {
        responses.addAll(Collections.nCopies(20, SUCCESS));
        try (var silentNode = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
                var client = new CinderClient(config.withNodeUrls(List.of(
                                createUrl(silentNode.getLocalPort()),
                                config.nodeUrls().getFirst()))
                        .withTimeouts(Duration.ofMillis(500), Duration.ofMinutes(1)))) {
            assertThat(client.pushBatch(PUSH).transactionId()).isEqualTo(7);
            assertThat(client.pushBatch(PUSH).transactionId()).isEqualTo(7);
        }
    }

    @Test
    void sendsLargePushesToNodeThatReportsItIsIdle() throws IOException {
        int pushCount = 20;
        responses.addAll(Collections.nCopies(pushCount, SUCCESS));
        server.createContext(
                IdleNodeChooser.PATH, exchange -> sendResponse(exchange, new Response(200, "{'sizeBytes':0}")));
        var stalledPushCount = new AtomicInteger();
        HttpServer stalled =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    stalledPushCount.incrementAndGet();
                    answerRequest(exchange);
                });
        stalled.createContext(IdleNodeChooser.PATH, _ -> {});
        stalled.start();
        try (var client = new CinderClient(config.withNodeUrls(List.of(
                createUrl(stalled.getAddress().getPort()), config.nodeUrls().getFirst())))) {
            for (int index = 0; index < pushCount; index++) {
                client.pushBatch(Push.ofBytes("retail", "sales", "a", new byte[1 << 20]));
            }
        } finally {
            stalled.stop(0);
        }
        // It gets half in turn, and one if the idle node's answer takes over a second.
        assertThat(stalledPushCount.get()).isLessThan(pushCount / 2);
    }

    @Test
    void timesOutWhenNodeStallsWithinItsResponse() {
        server.createContext("/api/sql", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write('{');
            exchange.getResponseBody().flush();
        });
        try (var client = new CinderClient(config.withTimeouts(Duration.ofMillis(500), Duration.ZERO))) {
            assertThatThrownBy(() -> client.executeQuery(null, "SELECT")).hasMessageStartingWith("NO_RESPONSE");
        }
    }

    @Test
    void waitsForUploadThatProgressesBeyondTheTimeout() {
        responses.add(SUCCESS);
        // The upload takes at least twice the timeout, in steps of a hundredth of it.
        var slowInput = new ByteArrayInputStream(new byte[200]) {
            @Override
            public synchronized int read(byte[] buffer, int offset, int length) {
                long endNanos = System.nanoTime() + Duration.ofMillis(30).toNanos();
                while (System.nanoTime() < endNanos) {
                    LockSupport.parkNanos(endNanos - System.nanoTime());
                }
                return super.read(buffer, offset, 1);
            }
        };
        var push = new Push("retail", "sales", "a", BodyPublishers.ofInputStream(() -> slowInput), Map.of());
        try (var client = new CinderClient(config.withTimeouts(Duration.ofSeconds(3), Duration.ZERO))) {
            assertThat(client.pushBatch(push).transactionId()).isEqualTo(7);
        }
    }

    @Test
    void refusesPushThatWouldOnlyBePrepared() {
        assertThatThrownBy(() -> PUSH.withOptions(Map.of("two_phase_commit", "true")))
                .hasMessageContaining("two_phase_commit");
    }

    @Test
    void reportsLabelConflictWithoutRetry() {
        responses.add(new Response(409, "{'Status':'Fail','ErrorCode':'LABEL_CONFLICT','Retryable':false}"));
        try (var client = new CinderClient(config)) {
            assertThatThrownBy(() -> client.pushBatch(PUSH)).hasMessageStartingWith("LABEL_CONFLICT");
        }
        assertThat(requests).hasSize(1);
    }

    @Test
    void repeatsQueryButNotStatementAfterLostResponse() {
        responses.addAll(List.of(LOST, LOST, new Response(200, "{'columns':[],'rows':[[1,null,'2.50',true]]}")));
        try (var client = new CinderClient(config)) {
            assertThatThrownBy(() -> client.executeStatement(null, "DROP DATABASE retail"))
                    .hasMessageStartingWith("NO_RESPONSE");
            assertThat(client.executeQuery(null, "SELECT").rows())
                    .containsExactly(Arrays.asList(1L, null, "2.50", true));
        }
        assertThat(requests).containsExactly("sql DROP DATABASE retail", "sql SELECT", "sql SELECT");
    }

    @Test
    void repeatsHeaderInEachBatch() {
        responses.addAll(Collections.nCopies(3, SUCCESS));
        var options = Map.of("Format", "csv_with_names", "skip_lines", "1");
        try (var client = new CinderClient(config);
                var writer =
                        new BatchingWriter(client, new BatchingWriter.Config("retail", "sales", "day", 4, options))) {
            List.of("title", "id", "1", "2").forEach(writer::writeRecord);
            writer.flush();
            List.of("title", "id", "3").forEach(writer::writeRecord);
        }
        assertThat(requests).containsExactly("day-1 title\nid\n1\n", "day-2 title\nid\n2\n", "day-3 title\nid\n3\n");
    }

    @Test
    void repeatsHeaderBelowBlankLines() {
        responses.addAll(Collections.nCopies(2, SUCCESS));
        try (var client = new CinderClient(config);
                var writer = createWriter(client, 4, Map.of("format", "csv_with_names"))) {
            List.of("", " \r", "id", "1", "2").forEach(writer::writeRecord);
        }
        assertThat(requests).containsExactly("day-1 \n \r\nid\n1\n", "day-2 \n \r\nid\n2\n");
    }

    @Test
    void refusesAmbiguousRecordAfterFlushUnlessHeaderIsDeclared() {
        responses.addAll(Collections.nCopies(3, SUCCESS));
        try (var client = new CinderClient(config);
                var writer = createWriter(client, 100, Map.of("format", "csv_with_names"))) {
            List.of("a,b", "1,2").forEach(writer::writeRecord);
            writer.flush();
            assertThatThrownBy(() -> writer.writeRecord("b,a")).hasMessageContaining("writeHeader");

            assertThatThrownBy(() -> writer.writeHeader(List.of("b,a", "4,3"))).hasMessageContaining("lineCount=2");
            writer.writeHeader(List.of("b,a"));
            writer.writeRecord("4,3");
            writer.flush();
            writer.writeRecord("6,5");
        }
        assertThat(requests).containsExactly("day-1 a,b\n1,2\n", "day-2 b,a\n4,3\n", "day-3 b,a\n6,5\n");
    }

    @Test
    void refusesHeaderLineThatContinuesInTheNextRecord() {
        try (var client = new CinderClient(config);
                var writer = createWriter(client, 100, Map.of("skip_lines", "2"))) {
            writer.writeRecord("5\" disks,\"a \"\"b\"\"\"");
            assertThatThrownBy(() -> writer.writeRecord("id,\"unit")).hasMessageContaining("quote");
        }
    }

    @Test
    void resumesAfterBatchThatCloseEndedEarly() {
        var conflict = new Response(409, "{'Status':'Fail','ErrorCode':'LABEL_CONFLICT','Retryable':false}");
        var state = new Response(200, "{'state':'VISIBLE','loadedRows':2}");
        responses.addAll(List.of(conflict, state, DUPLICATE, conflict, state, conflict));
        try (var client = new CinderClient(config)) {
            var writer = createWriter(client, 10, Map.of("skip_lines", "1"));
            List.of("h", "1", "2\n", "3", "4", "5").forEach(writer::writeRecord);
            // The second label has other rows.
            assertThatThrownBy(writer::close).hasMessageStartingWith("LABEL_CONFLICT");
        }
        assertThat(requests)
                .filteredOn(request -> request.startsWith("day"))
                .containsExactly("day-1 h\n1\n2\n\n3\n", "day-1 h\n1\n2\n\n", "day-2 h\n3\n4\n5\n", "day-2 h\n3\n4\n");
    }

    @Test
    void refusesRecordAfterClose() {
        try (var client = new CinderClient(config)) {
            var writer = createWriter(client, 100, Map.of());
            writer.close();
            assertThatThrownBy(() -> writer.writeRecord("1")).hasMessageContaining("closed");
        }
    }

    private static BatchingWriter createWriter(CinderClient client, int batchBytes, Map<String, String> options) {
        return new BatchingWriter(client, new BatchingWriter.Config("retail", "sales", "day", batchBytes, options));
    }

    @Test
    void refusesBatchOptionsThatContradictItsEncoding() {
        Map.of("line_delimiter", ";", "encoding", "windows-1252")
                .forEach((name, value) -> assertThatThrownBy(
                                () -> new BatchingWriter.Config("retail", "sales", "day", 4, Map.of(name, value)))
                        .hasMessageContaining(name));
    }

    @Test
    void refusesFileWhoseSizeIsNotItsContentLength() {
        assertThatThrownBy(() -> Push.ofFile("retail", "sales", "a", Path.of("/dev/null")))
                .hasMessageContaining("not a regular file");
    }

    @Test
    void retriesPushAfterServerErrorOfProxy() {
        responses.addAll(List.of(new Response(500, "<html>"), new Response(520, "{'error':{'code':520}}"), DUPLICATE));
        try (var client = new CinderClient(config)) {
            assertThat(client.pushBatch(PUSH).duplicate()).isTrue();
        }
    }

    @Test
    void batchKeepsItsPayloadAfterFailedFlush() {
        responses.addAll(List.of(OVERLOADED, DUPLICATE, SUCCESS, SUCCESS));
        try (var client = new CinderClient(config.withTimeouts(Duration.ofMinutes(1), Duration.ZERO));
                var writer =
                        new BatchingWriter(client, new BatchingWriter.Config("retail", "sales", "day", 4, Map.of()))) {
            writer.writeRecord("1");
            assertThatThrownBy(writer::flush).hasMessageStartingWith("OVERLOADED");
            List.of("2", "3", "4").forEach(writer::writeRecord);
        }
        assertThat(requests).containsExactly("day-1 1\n", "day-1 1\n", "day-2 2\n3\n", "day-3 4\n");
    }

    @Test
    void loadsRemainingBatchesBeforeItReportsRemovedRows() {
        responses.addAll(List.of(new Response(200, DUPLICATE.body().replace("}", ",'DataRemoved':true}")), SUCCESS));
        try (var client = new CinderClient(config)) {
            var writer = new BatchingWriter(client, new BatchingWriter.Config("retail", "sales", "day", 2, Map.of()));
            List.of("1", "2").forEach(writer::writeRecord);
            assertThatThrownBy(writer::close)
                    .hasMessageStartingWith("DATA_REMOVED")
                    .hasMessageEndingWith("day-1");
        }
        assertThat(requests).containsExactly("day-1 1\n", "day-2 2\n");
    }

    @Test
    void refusesRecordWithUnpairedSurrogate() {
        try (var client = new CinderClient(config);
                var writer =
                        new BatchingWriter(client, new BatchingWriter.Config("retail", "sales", "day", 2, Map.of()))) {
            assertThatThrownBy(() -> writer.writeRecord("a" + Character.MIN_HIGH_SURROGATE))
                    .hasMessageContaining("surrogate");
        }
        assertThat(requests).isEmpty();
    }

    private void answerRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            String resource = exchange.getRequestURI().getPath().replaceAll(".*/", "");
            requests.add(resource + " " + new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            Response response = responses.remove();
            if (!response.equals(LOST)) {
                sendResponse(exchange, response);
            }
        }
    }

    private static void sendResponse(HttpExchange exchange, Response response) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(response.status(), 0);
            exchange.getResponseBody().write(response.body().replace('\'', '"').getBytes(UTF_8));
        }
    }

    private static URI createUrl(int port) {
        return URI.create("http://127.0.0.1:" + port);
    }
}
