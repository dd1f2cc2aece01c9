package io.cinder.bench.distributed;

import io.cinder.bench.workload.SalesDatabase;
import io.cinder.client.NodeShares;
import io.cinder.tools.support.RawResponse;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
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
            @Nullable NodeShares shares) {
        this(database, log, start, requestTimeout, shares, new AtomicLong(), new AtomicLong());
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
