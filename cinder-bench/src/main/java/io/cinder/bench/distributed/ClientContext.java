package io.cinder.bench.distributed;

import static com.google.common.base.Preconditions.checkState;

import io.cinder.bench.workload.SalesDatabase;
import io.cinder.client.IdleNodeChooser;
import io.cinder.client.NodeShares;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What the gateways, dashboards and producers of one client share. Thread-safe.
///
/// @param shares null for a client that ignores which nodes are slow or have failed
/// @param newestSnapshot the highest log index that a response has shown, below which no later query may read
/// @param recentReceiptId a receipt of an acknowledged batch
record ClientContext(
        SalesDatabase database,
        RunLog log,
        RunEvent.Start start,
        Duration requestTimeout,
        @Nullable NodeShares shares,
        boolean choosesIdleNodes,
        AtomicLong newestSnapshot,
        AtomicLong recentReceiptId) {
    static final String CONNECTION_FAILED = "CONNECTION_FAILED";

    /// Ends the search if nearly all nodes are avoided.
    private static final int MAX_DRAW_COUNT = 32;

    ClientContext(
            SalesDatabase database,
            RunLog log,
            RunEvent.Start start,
            Duration requestTimeout,
            @Nullable NodeShares shares,
            boolean choosesIdleNodes) {
        this(database, log, start, requestTimeout, shares, choosesIdleNodes, new AtomicLong(), new AtomicLong());
    }

    LocalDate getDay() {
        return LocalDate.ofEpochDay(start.epochDay());
    }

    void dropDay(LocalDate day) {
        database.getClient()
                .executeQuery(
                        database.getName(),
                        "ALTER TABLE %s DROP PARTITION IF EXISTS p%s FORCE"
                                .formatted(SalesQuery.TABLE, day.format(DateTimeFormatter.BASIC_ISO_DATE)));
    }

    /// Returns a name that no other client or run has.
    String createName(String prefix) {
        return prefix + "_" + Long.toHexString(start.seed());
    }

    int drawNodeIndex() {
        int nodeIndex = ThreadLocalRandom.current().nextInt(database.getNodeCount());
        for (int drawCount = 1; drawCount < MAX_DRAW_COUNT && isAvoided(database.getNodeUrl(nodeIndex)); drawCount++) {
            nodeIndex = ThreadLocalRandom.current().nextInt(database.getNodeCount());
        }
        return nodeIndex;
    }

    int choosePushNodeIndex(long sizeBytes) {
        if (!choosesIdleNodes || sizeBytes < IdleNodeChooser.MIN_PUSH_BYTES) {
            return drawNodeIndex();
        }
        List<Integer> candidates = Stream.generate(this::drawNodeIndex)
                .limit(IdleNodeChooser.CANDIDATE_COUNT)
                .distinct()
                .toList();
        try {
            return IdleNodeChooser.chooseNode(
                    candidates,
                    index -> CompletableFuture.supplyAsync(() -> readRunningBytes(index), Thread::startVirtualThread));
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("Interrupted while choosing a node", interruption);
        }
    }

    private OptionalLong readRunningBytes(int nodeIndex) {
        RawResponse response = database.getNode(nodeIndex)
                .sendRequest(RawRequest.ofGet(IdleNodeChooser.PATH), IdleNodeChooser.TIMEOUT);
        checkState(response.status() != RawResponse.NO_STATUS, "nodeIndex=%s did not answer", nodeIndex);
        return response.status() == HttpURLConnection.HTTP_OK
                ? OptionalLong.of(response.parseJson()
                        .required(IdleNodeChooser.SIZE_FIELD)
                        .asLong())
                : OptionalLong.empty();
    }

    private boolean isAvoided(URI nodeUrl) {
        return shares != null && (shares.hasFailedRecently(nodeUrl) || !shares.drawAcceptance(nodeUrl));
    }

    void recordResponse(int nodeIndex, RawResponse response) {
        if (shares == null) {
            return;
        }
        if (response.status() == RawResponse.NO_STATUS) {
            shares.recordFailure(database.getNodeUrl(nodeIndex));
        } else {
            shares.recordResponse(database.getNodeUrl(nodeIndex), response.slowNodes());
        }
    }

    /// @param codePointer the JSON pointer of the code in a server's error
    static String getErrorCode(RawResponse response, String codePointer) {
        if (response.status() != RawResponse.NO_STATUS) {
            return response.parseJson().at(codePointer).asText("HTTP_" + response.status());
        }
        return response.body().startsWith(SocketTimeoutException.class.getName())
                ? "CLIENT_TIMEOUT"
                : CONNECTION_FAILED;
    }
}
