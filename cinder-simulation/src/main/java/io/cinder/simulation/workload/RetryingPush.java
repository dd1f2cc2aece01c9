package io.cinder.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.format.InputDialect;
import io.cinder.load.pipeline.InputQueue;
import io.cinder.load.push.PushOptions;
import io.cinder.load.push.PushOutcome;
import io.cinder.load.push.PushReport;
import io.cinder.load.push.PushRequest;
import io.cinder.load.push.PushService;
import io.cinder.server.NodeServices;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedNode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Pushes one payload as a gateway does: to any node, and again after a timeout without cancelling earlier attempts.
final class RetryingPush {
    private static final Logger LOG = LoggerFactory.getLogger(RetryingPush.class);
    static final PushOptions OPTIONS =
            PushOptions.parse(Map.of("timeout", "8", "columns", Payload.COLUMN_NAMES), InputDialect.NATIVE);
    private static final double TRUNCATION_PROBABILITY = 0.05;
    private static final double STALL_PROBABILITY = 0.02;
    private static final int MAX_CLIENT_TIMEOUT_MILLIS = 2500;
    private static final int MAX_FRAGMENT_ROW_COUNT = 20;

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final TableModel table;
    private final Payload payload;
    private final CompletableFuture<Void> finalAnswer = new CompletableFuture<>();
    private Cancellable retryTimer = () -> {};

    RetryingPush(SimulatedCluster cluster, TableModel table, Payload payload) {
        this.cluster = cluster;
        this.random = cluster.getSimulation().getRandom();
        this.table = table;
        this.payload = payload;
    }

    /// The result completes once an attempt has an answer that is not retryable.
    CompletableFuture<Void> start() {
        sendAttempt();
        return finalAnswer;
    }

    private void sendAttempt() {
        scheduleRetry(cluster.drawDuration(MAX_CLIENT_TIMEOUT_MILLIS));
        SimulatedNode node = cluster.drawElement(cluster.getNodes());
        Optional<NodeServices> services = node.findServices();
        if (services.isEmpty()) {
            scheduleRetry(Duration.ofMillis(100));
            return;
        }
        boolean truncated = random.nextDouble() < TRUNCATION_PROBABILITY;
        if (!truncated) {
            table.recordAttempt(payload);
        }
        LOG.debug("Pushing {} to {}: table={} truncated={}", payload, node, table.getName(), truncated);
        PushService pushes = services.get().pushes();
        OptionalLong declaredBytes = random.nextBoolean()
                ? OptionalLong.of(payload.formatCsv(0, payload.rowCount()).length())
                : OptionalLong.empty();
        InputQueue body = pushes.createBody(declaredBytes, () -> {});
        var request = new PushRequest(Workload.DATABASE, table.getName(), payload.getLabel(), "gateway", OPTIONS);
        Futures.addCallback(
                pushes.startPush(request, body),
                cluster.getClientScheduler(),
                report -> onReport(report, truncated),
                Workload::failSimulation);
        sendRows(body, 0, truncated ? random.nextInt(payload.rowCount()) : payload.rowCount());
    }

    private void sendRows(InputQueue body, int fromRowIndex, int endRowIndex) {
        if (fromRowIndex == payload.rowCount()) {
            body.endInput();
        } else if (fromRowIndex == endRowIndex) {
            body.failInput(new CinderException(ErrorCode.MALFORMED_INPUT, "The client disconnected"));
        } else {
            int toRowIndex = Math.min(endRowIndex, fromRowIndex + random.nextInt(1, MAX_FRAGMENT_ROW_COUNT));
            body.addBytes(
                    ByteBuffer.wrap(payload.formatCsv(fromRowIndex, toRowIndex).getBytes(UTF_8)), () -> {});
            Duration delay = cluster.drawDuration(random.nextDouble() < STALL_PROBABILITY ? 5000 : 3);
            cluster.getClientScheduler().schedule(delay, () -> sendRows(body, toRowIndex, endRowIndex));
        }
    }

    private void onReport(PushReport report, boolean truncated) {
        PushOutcome outcome = report.outcome();
        LOG.debug("Pushed {}: transactionId={} outcome={}", payload, report.transactionId(), outcome);
        if (!truncated) {
            table.checkOutcome(payload, outcome);
        } else if (!(outcome instanceof PushOutcome.Failed)) {
            throw new PromiseViolation(
                    PromiseViolation.Promise.ATOMIC,
                    "A truncated body of %s got outcome=%s".formatted(payload, outcome));
        }
        if (truncated
                || (outcome instanceof PushOutcome.Failed(CinderException error)
                        && error.getCode().isRetryable())) {
            scheduleRetry(cluster.drawDuration(300));
        } else {
            retryTimer.cancel();
            finalAnswer.complete(null);
        }
    }

    private void scheduleRetry(Duration delay) {
        retryTimer.cancel();
        if (!finalAnswer.isDone()) {
            retryTimer = cluster.getClientScheduler().schedule(delay, this::sendAttempt);
        }
    }
}
