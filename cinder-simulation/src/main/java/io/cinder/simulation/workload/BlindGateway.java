package io.cinder.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Futures;
import io.cinder.format.InputDialect;
import io.cinder.load.pipeline.InputQueue;
import io.cinder.load.push.PushOptions;
import io.cinder.load.push.PushOutcome;
import io.cinder.load.push.PushReport;
import io.cinder.load.push.PushRequest;
import io.cinder.load.push.PushService;
import io.cinder.simulation.cluster.ScaledMachine;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedNode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/// Pushes one payload as fast as a node reads it. After a fixed timeout it disconnects, and retries on any node.
final class BlindGateway {
    private static final PushOptions OPTIONS =
            PushOptions.parse(Map.of("columns", Payload.COLUMN_NAMES), InputDialect.NATIVE);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final int FRAGMENT_BYTES = 8 << 10;

    /// A node reads this much more before it learns that the client has gone.
    private static final int SOCKET_BUFFER_BYTES = (4 << 20) / ScaledMachine.SCALE;

    private final SimulatedCluster cluster;
    private final TableModel table;
    private final Payload payload;
    private final byte[] body;
    private final CompletableFuture<Void> confirmation = new CompletableFuture<>();

    BlindGateway(SimulatedCluster cluster, TableModel table, Payload payload) {
        this.cluster = cluster;
        this.table = table;
        this.payload = payload;
        this.body = payload.formatCsv(0, payload.rowCount()).getBytes(UTF_8);
    }

    /// The result completes once an attempt has succeeded within its timeout.
    CompletableFuture<Void> start() {
        sendAttempt();
        return confirmation;
    }

    private void sendAttempt() {
        new Attempt(cluster.drawElement(cluster.getNodes())).start();
    }

    private final class Attempt {
        private final SimulatedNode node;
        private final PushService pushes;
        private final InputQueue input;
        private int sentBytes;
        private int endOffset = body.length;
        private boolean isDisconnected;

        Attempt(SimulatedNode node) {
            this.node = node;
            pushes = node.findServices().orElseThrow().pushes();
            input = pushes.createBody(
                    OptionalLong.of(body.length),
                    () -> cluster.getClientScheduler().execute(this::sendFragments));
        }

        void start() {
            table.recordAttempt(payload);
            cluster.getClientScheduler().schedule(TIMEOUT, this::disconnectAndRetry);
            var request = new PushRequest(Workload.DATABASE, table.getName(), payload.getLabel(), "gateway", OPTIONS);
            Futures.addCallback(
                    pushes.startPush(request, input),
                    cluster.getClientScheduler(),
                    this::handleReport,
                    Workload::failSimulation);
        }

        private void sendFragments() {
            for (boolean acceptsMore = true; acceptsMore && sentBytes < endOffset; ) {
                int sizeBytes = Math.min(FRAGMENT_BYTES, endOffset - sentBytes);
                // A worker releases a fragment when it has taken it for parsing.
                acceptsMore = input.addBytes(
                        ByteBuffer.wrap(body, sentBytes, sizeBytes).slice(),
                        () -> node.getProcess().recordParsedInput(sizeBytes));
                sentBytes += sizeBytes;
            }
            if (sentBytes == body.length) {
                input.endInput();
            } else if (sentBytes == endOffset) {
                input.failInput(new CinderException(ErrorCode.MALFORMED_INPUT, "The client disconnected"));
            }
        }

        private void handleReport(PushReport report) {
            if (isDisconnected) {
                return;
            }
            table.checkOutcome(payload, report.outcome());
            if (report.outcome() instanceof PushOutcome.Failed) {
                disconnectAndRetry();
            } else {
                isDisconnected = true;
                confirmation.complete(null);
            }
        }

        private void disconnectAndRetry() {
            if (!isDisconnected) {
                isDisconnected = true;
                endOffset = Math.min(body.length, sentBytes + SOCKET_BUFFER_BYTES);
                cluster.getClientScheduler().schedule(RETRY_DELAY, BlindGateway.this::sendAttempt);
            }
        }
    }
}
