package io.cinder.bench.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.Waits;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/// One batch and all attempts to push it, whose answers must agree with each other and with the batch. Thread-safe.
public final class CheckedPush implements AutoCloseable {
    private static final Duration RETRY_DELAY = Duration.ofMillis(20);

    /// Ends a run against a cluster that does not recover.
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(3);

    private final SalesDatabase database;
    private final SalesBatch batch;
    private final RawRequest request;
    private final Runnable onAcknowledged;
    private final AtomicInteger attemptCount = new AtomicInteger();
    private final Set<Long> transactionIds = new HashSet<>();
    private int successCount;

    CheckedPush(SalesDatabase database, SalesBatch batch, RawRequest request, Runnable onAcknowledged) {
        this.database = database;
        this.batch = batch;
        this.request = request;
        this.onAcknowledged = onAcknowledged;
    }

    /// Sends the batch as a gateway does: after a timeout or a refusal, it retries blindly on the next node.
    public RequestSample sendUntilAcknowledged(int firstNodeIndex, long scheduledNanos, Duration attemptTimeout) {
        long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        for (int failureCount = 0; ; failureCount++) {
            long attemptNanos = System.nanoTime();
            RawResponse response = sendAttempt(firstNodeIndex + failureCount, attemptTimeout);
            if (!response.allowsRetry() || attemptNanos - deadlineNanos > 0) {
                response.requireSuccess(request.target());
                return new RequestSample(
                        scheduledNanos,
                        attemptNanos,
                        System.nanoTime(),
                        failureCount,
                        request.body().remaining());
            }
            Waits.sleepFor(RETRY_DELAY);
        }
    }

    public RawResponse sendAttempt(int nodeIndex, Duration timeout) {
        attemptCount.incrementAndGet();
        return checkResponse(database.getNode(nodeIndex).sendRequest(request, timeout));
    }

    /// Sends `sentFraction` of the body, runs `duringStall`, and sends the rest.
    public RawResponse sendStalledAttempt(int nodeIndex, double sentFraction, Runnable duringStall, Duration timeout) {
        int prefixBytes = (int) (sentFraction * request.body().remaining());
        attemptCount.incrementAndGet();
        BooleanSupplier shouldContinue = () -> {
            duringStall.run();
            return true;
        };
        return checkResponse(database.getNode(nodeIndex).sendInTwoParts(request, prefixBytes, shouldContinue, timeout));
    }

    /// Spreads the body over `uploadTime`.
    public RawResponse sendSlowAttempt(int nodeIndex, Duration uploadTime, Duration timeout) {
        attemptCount.incrementAndGet();
        return checkResponse(database.getNode(nodeIndex).sendSlowly(request, uploadTime, timeout));
    }

    public int getBodyBytes() {
        return request.body().remaining();
    }

    /// Sends the whole body and disconnects, as a client does whose timeout expires before the answer.
    public void sendAndDisconnect(int nodeIndex) {
        attemptCount.incrementAndGet();
        database.getNode(nodeIndex).sendAndDisconnect(request);
    }

    @Override
    public void close() {
        batch.close();
    }

    private synchronized RawResponse checkResponse(RawResponse response) {
        if (response.hasSucceeded()) {
            if (transactionIds.isEmpty()) {
                onAcknowledged.run();
            }
            JsonNode answer = response.parseJson();
            transactionIds.add(answer.path("TxnId").asLong());
            boolean valid = switch (answer.path("Status").asText()) {
                case "Success" ->
                    ++successCount == 1
                            && answer.path("NumberLoadedRows").asLong()
                                    == batch.getTotals().getRowCount();
                case "Label Already Exists" -> attemptCount.get() > 1;
                default -> false;
            };
            if (!valid || transactionIds.size() > 1) {
                database.recordWrongAnswer("%s with rowCount=%d, attemptCount=%d, transactionIds=%s: %s"
                        .formatted(
                                request.target(),
                                batch.getTotals().getRowCount(),
                                attemptCount.get(),
                                transactionIds,
                                answer));
            }
        }
        return response;
    }
}
