package io.cinder.load.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.cinder.protocol.fileload.SourceFile;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Reads from a store that ignores `Range`, and `If-Match` too unless its value is `"refused"`.
class S3FileSourceTest {
    private static final String THROTTLED_PAGE = "throttled";

    private final Queue<String> listingPages = new ConcurrentLinkedQueue<>();
    private final Queue<String> listingQueries = new ConcurrentLinkedQueue<>();
    private final CountDownLatch uploadStarted = new CountDownLatch(1);
    private final CountDownLatch testEnded = new CountDownLatch(1);
    private HttpServer server;
    private S3FileSource source;

    @BeforeEach
    void startStore() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
            try (exchange) {
                if (exchange.getRequestMethod().equals("PUT")) {
                    uploadStarted.countDown();
                    Uninterruptibles.awaitUninterruptibly(testEnded);
                    return;
                }
                if (exchange.getRequestURI().getPath().matches("/exports/\\d+")) {
                    exchange.sendResponseHeaders(
                            Integer.parseInt(exchange.getRequestURI().getPath().substring("/exports/".length())), -1);
                    return;
                }
                if (exchange.getRequestURI().getPath().endsWith("/truncated.csv")) {
                    sendOneByte(exchange);
                    return;
                }
                if (exchange.getRequestURI().getQuery() != null) {
                    listingQueries.add(exchange.getRequestURI().getQuery());
                    if (listingPages.element().equals(THROTTLED_PAGE)) {
                        listingPages.remove();
                        exchange.sendResponseHeaders(503, -1);
                        return;
                    }
                    exchange.sendResponseHeaders(200, 0);
                    String page = listingPages.remove();
                    boolean isEncoded = exchange.getRequestURI().getQuery().contains("encoding-type=url");
                    exchange.getResponseBody()
                            .write((isEncoded ? page : URLDecoder.decode(page, UTF_8)).getBytes(UTF_8));
                    return;
                }
                boolean isRefused =
                        exchange.getRequestHeaders().getFirst("If-Match").equals("refused");
                exchange.getResponseHeaders().set("ETag", "\"current\"");
                exchange.sendResponseHeaders(isRefused ? 412 : 200, 0);
                exchange.getResponseBody().write("1\n2\n".getBytes(UTF_8));
            }
        });
        server.start();
        source = new S3FileSource(Map.of(
                "s3.endpoint",
                "http://127.0.0.1:" + server.getAddress().getPort(),
                "s3.region",
                "us-east-1",
                "s3.access_key",
                "loader",
                "s3.secret_key",
                "secret",
                "use_path_style",
                "true"));
    }

    @AfterEach
    void stopStore() {
        testEnded.countDown();
        source.close();
        server.stop(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"refused", "older"})
    void reportsObjectThatChangedAfterItsListing(String listedVersion) {
        assertThatThrownBy(() -> readLine(listedVersion, 0)).isInstanceOf(FileChangedException.class);
    }

    @Test
    void refusesBytesFromAnotherPosition() throws IOException {
        assertThat(readLine("current", 0)).isEqualTo("1\n");
        assertThatThrownBy(() -> readLine("current", 2)).hasMessageContaining("position=2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"})
    void refusesIncompleteListing(String secondPage) {
        listingPages.add("""
                <ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>a</NextContinuationToken>
                <Contents><Key>a.csv</Key><Size>4</Size><ETag>current</ETag></Contents></ListBucketResult>""");
        listingPages.add(secondPage);

        assertThatThrownBy(() -> source.listFiles("s3://exports/*.csv", 10))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("incomplete");
    }

    @Test
    void findsRootOfTableFormatAmongPartitionsWithoutListingEach() throws IOException {
        listingPages.add("""
                <ListBucketResult><IsTruncated>false</IsTruncated>
                <Contents><Key>env=a/1.parquet</Key><Size>4</Size><ETag>a</ETag></Contents>
                <Contents><Key>env=b/1.parquet</Key><Size>4</Size><ETag>a</ETag></Contents>
                <Contents><Key>env=b/_delta_log/0.json</Key><Size>4</Size><ETag>a</ETag></Contents></ListBucketResult>""");
        // One for each format in the bucket's root.
        listingPages.addAll(
                Collections.nCopies(3, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"));
        var check = new TableFormatCheck(source);
        check.visitFiles("s3://exports/env=*/*.parquet", _ -> {});

        check.checkFile("s3://exports/env=a/1.parquet");
        assertThatThrownBy(() -> check.checkFile("s3://exports/env=b/1.parquet"))
                .hasMessageContaining("Delta Lake");
        assertThat(listingQueries).hasSize(4);
    }

    @Test
    void continuesThrottledListingAtItsPage() throws IOException {
        listingPages.add("""
                <ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>a</NextContinuationToken>
                <Contents><Key>a.csv</Key><Size>4</Size><ETag>current</ETag></Contents></ListBucketResult>""");
        listingPages.addAll(Collections.nCopies(3, THROTTLED_PAGE));
        listingPages.add("""
                <ListBucketResult><IsTruncated>false</IsTruncated>
                <Contents><Key>b.csv</Key><Size>4</Size><ETag>current</ETag></Contents></ListBucketResult>""");

        assertThat(source.listFiles("s3://exports/*.csv", 10)).hasSize(2);
    }

    @Test
    void listsOnlySubdirectoriesThatCanHoldMatches() throws IOException {
        listingPages.add("""
                <ListBucketResult><IsTruncated>false</IsTruncated><CommonPrefixes><Prefix>d//</Prefix></CommonPrefixes>
                <CommonPrefixes><Prefix>d/archive/</Prefix></CommonPrefixes></ListBucketResult>""");
        listingPages.add("""
                <ListBucketResult><IsTruncated>false</IsTruncated>
                <Contents><Key>d//a.csv</Key><Size>4</Size><ETag>current</ETag></Contents></ListBucketResult>""");

        assertThat(source.listFiles("s3://exports/d/*.csv", 10))
                .map(SourceFile::uri)
                .containsExactly("s3://exports/d//a.csv");
        assertThat(listingQueries).hasSize(2).allMatch(query -> query.contains("delimiter=/"));
    }

    @Test
    void continuesTruncatedBodyAtItsNextByte() throws IOException {
        ByteBuffer target = ByteBuffer.allocate(4);
        source.readRange(new SourceFile("s3://exports/truncated.csv", 4, "current"), 0, target);

        assertThat(UTF_8.decode(target.flip()).toString()).isEqualTo("0123");
    }

    @Test
    void listsKeyWithCharacterThatXmlCannotRepresent() throws IOException {
        listingPages.add("""
                <ListBucketResult><IsTruncated>false</IsTruncated><EncodingType>url</EncodingType>
                <Contents><Key>a%01+%2B%2541.csv</Key><Size>4</Size><ETag>current</ETag></Contents></ListBucketResult>""");

        assertThat(source.listFiles("s3://exports/*.csv", 10))
                .containsExactly(new SourceFile("s3://exports/a\u0001 +%41.csv", 4, "current"));
    }

    @Test
    void refusesBodyThatExceedsTheListedSize() {
        assertThatThrownBy(() ->
                        source.readRange(new SourceFile("s3://exports/a.csv", 3, "current"), 0, ByteBuffer.allocate(3)))
                .hasMessageContaining("sizeBytes=3");
    }

    @Test
    void endsStalledUploadOfCancelledTask() {
        var activity = new TaskActivity();
        FileSource taskSource = source.bindToTask(activity);
        Thread.ofPlatform().daemon().start(() -> {
            Uninterruptibles.awaitUninterruptibly(uploadStarted);
            activity.cancel();
        });

        assertThatThrownBy(() -> taskSource.writeFile("s3://exports/a.csv", new byte[16 << 20]))
                .isInstanceOf(InterruptedIOException.class);
    }

    @Test
    void distinguishesOutageFromRefusal() {
        assertThatThrownBy(
                        () -> source.readRange(new SourceFile("s3://exports/503", 1, "a"), 0, ByteBuffer.allocate(1)))
                .isInstanceOf(SourceOutageException.class);
        assertThatThrownBy(
                        () -> source.readRange(new SourceFile("s3://exports/408", 1, "a"), 0, ByteBuffer.allocate(1)))
                .isInstanceOf(SourceOutageException.class);
        assertThatThrownBy(
                        () -> source.readRange(new SourceFile("s3://exports/403", 1, "a"), 0, ByteBuffer.allocate(1)))
                .isExactlyInstanceOf(IOException.class);
    }

    /// Answers with the digit of the first position, of an object of four bytes.
    private static void sendOneByte(HttpExchange exchange) throws IOException {
        char position = exchange.getRequestHeaders().getFirst("Range").charAt("bytes=".length());
        exchange.getResponseHeaders().set("Content-Range", "bytes " + position + "-3/4");
        exchange.sendResponseHeaders(206, 0);
        exchange.getResponseBody().write(position);
    }

    private String readLine(String version, long position) throws IOException {
        ByteBuffer line = ByteBuffer.allocate(2);
        source.readRange(new SourceFile("s3://exports/a.csv", 4, version), position, line);
        return UTF_8.decode(line.flip()).toString();
    }

    @ParameterizedTest
    @ValueSource(strings = {"s3.access_key", "s3.session_token"})
    void refusesCredentialWithLineBreakWithoutQuotingIt(String name) {
        Map<String, String> properties = new HashMap<>(Map.of(
                "s3.endpoint", "http://127.0.0.1:1", "s3.region", "test", "s3.access_key", "a", "s3.secret_key", "b"));
        properties.put(name, "FIRSTPART\nSECONDPART");

        assertThatThrownBy(() -> new S3FileSource(properties).close())
                .hasMessageContaining(name)
                .hasMessageNotContaining("PART");
    }
}
