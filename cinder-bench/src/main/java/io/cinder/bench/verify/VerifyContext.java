package io.cinder.bench.verify;

import io.cinder.bench.history.HistoryEvent;
import io.cinder.bench.history.HistoryFile;
import io.cinder.bench.history.Interval;
import io.cinder.client.ClientConfig;
import io.cinder.tools.support.Waits;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/// The cluster under test and the history that its clients and faults write. Thread-safe.
final class VerifyContext {
    private static final int MAX_CLIENT_NODE_COUNT = 4;

    /// The first query also loads the classes of the SQL planner.
    private static final Duration FIRST_ANSWER_TIMEOUT = Duration.ofMinutes(2);

    private final VerifiedCluster cluster;
    private final List<NodeEndpoint> nodes;
    private final HistoryFile history;
    private final int idleFactor;
    private final AtomicLong lastBatchId = new AtomicLong();
    private final AtomicLong latestCommitStartNanos = new AtomicLong(Long.MIN_VALUE);
    private final AtomicLong latestReadStartNanos = new AtomicLong(Long.MIN_VALUE);
    private volatile boolean running = true;

    /// @param idleFactor multiplies the time between the requests of a client
    VerifyContext(VerifiedCluster cluster, HistoryFile history, int idleFactor) {
        this.idleFactor = idleFactor;
        this.cluster = cluster;
        this.history = history;
        nodes = cluster.connectNodes();
    }

    List<NodeEndpoint> getNodes() {
        return nodes;
    }

    /// Has the URLs of [#getClientNodes].
    ClientConfig getClientConfig() {
        ClientConfig config = cluster.clientConfig();
        return config.withNodeUrls(config.nodeUrls().subList(0, getClientNodes().size()));
    }

    /// Returns the nodes that have clients of their own: only a few, so that a large cluster gets the same load.
    List<NodeEndpoint> getClientNodes() {
        return nodes.stream().limit(MAX_CLIENT_NODE_COUNT).toList();
    }

    long allocateBatchId() {
        return lastBatchId.incrementAndGet();
    }

    long getLastBatchId() {
        return lastBatchId.get();
    }

    /// Returns whether clients should start further operations.
    boolean isRunning() {
        return running;
    }

    void sleepBetweenRequests(long idleMillis) {
        Waits.sleepFor(Duration.ofMillis(idleFactor * idleMillis));
    }

    void stopClients() {
        running = false;
    }

    /// Records an operation that started at the `System.nanoTime` value `startNanos` and has just ended.
    void recordEvent(long startNanos, Function<Interval, HistoryEvent> createEvent) {
        HistoryEvent event = createEvent.apply(history.toInterval(startNanos, System.nanoTime()));
        history.appendEvent(event);
        if (event instanceof HistoryEvent.Write write && write.answer() == HistoryEvent.Answer.COMMITTED) {
            latestCommitStartNanos.accumulateAndGet(startNanos, Math::max);
        } else if (event instanceof HistoryEvent.Read) {
            latestReadStartNanos.accumulateAndGet(startNanos, Math::max);
        }
    }

    /// Waits until a load and a query that start after this call have succeeded.
    void waitForProgress() {
        long startNanos = System.nanoTime();
        Waits.waitUntil("a load and a query succeed", FIRST_ANSWER_TIMEOUT, () -> hasProgressedSince(startNanos));
    }

    /// Returns whether a load and a query that started after `nanoTime` have succeeded.
    boolean hasProgressedSince(long nanoTime) {
        return latestCommitStartNanos.get() > nanoTime && latestReadStartNanos.get() > nanoTime;
    }
}
