package io.cinder.server.push;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.net.HostAndPort;
import io.cinder.core.codec.TypeId;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.node.NodeResponses;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.twophase.TransactionStatus;
import io.cinder.server.http.HttpExchange;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/// Keeps the requests of an earlier client out of a transaction that reuses its label. Thread-safe.
///
/// A redirect stops only a request that its client has abandoned, but the threads of a failed Flink task can still be
/// waiting for theirs. So a node accepts a load or prepare that names a reused label only if it arrived after the
/// begin, from the host that sent the begin. A node that did not answer during the begin cannot know when a request in
/// its socket buffers arrived, and accepts none.
///
/// A sender that still runs on its successor's host passes those checks, so such a transaction also takes only one
/// load by label, and is prepared by label only after that load. If it was the wrong one, the successor's is refused,
/// and the successor does not commit.
public final class ReusedLabelFence {
    /// Lets a node that has just resumed read the requests that arrived during its pause.
    private static final Duration DRAIN_DELAY = Duration.ofMillis(250);

    /// A silent node delays the begin of a reused label by this much.
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

    /// The limit on open two-phase transactions.
    private static final int MAX_ADMISSION_COUNT = 20_000;

    @TypeId(715)
    record DrainRequests() implements Request<Empty> {}

    @TypeId(716)
    record AdmitClient(TransactionId transactionId, String clientHost) implements Request<Empty> {}

    private record Admission(String clientHost, long startNanos) {}

    private final NodeContext node;
    private final Cache<TransactionId, Admission> admissions =
            CacheBuilder.newBuilder().maximumSize(MAX_ADMISSION_COUNT).build();

    /// Call this on the event loop.
    public ReusedLabelFence(NodeContext node) {
        this.node = node;
        node.rpc()
                .registerHandler(
                        DrainRequests.class,
                        _ -> Futures.completeAfter(node.environment().scheduler(), DRAIN_DELAY)
                                .thenApply(_ -> Empty.INSTANCE));
        node.rpc().registerHandler(AdmitClient.class, request -> {
            admissions.put(request.transactionId(), new Admission(request.clientHost(), System.nanoTime()));
            return CompletableFuture.completedFuture(Empty.INSTANCE);
        });
    }

    /// Makes the responsive nodes accept later requests from the client of `begin`. It blocks.
    void admitClient(HttpExchange begin, TransactionId id) {
        Set<String> drainedNodeNames = NodeResponses.collectResponses(node, new DrainRequests(), CALL_TIMEOUT)
                .responsesByNodeName()
                .keySet();
        NodeResponses.collectResponses(
                node, drainedNodeNames::contains, new AdmitClient(id, getClientHost(begin)), CALL_TIMEOUT);
    }

    void checkSender(HttpExchange request, TransactionId id) {
        Admission admission = admissions.getIfPresent(id);
        if (admission == null || request.getArrivalNanos() - admission.startNanos() < 0) {
            throw createRefusal(id, "this node cannot confirm that the request arrived after the begin");
        }
        String clientHost = getClientHost(request);
        if (!clientHost.equals(admission.clientHost())) {
            throw createRefusal(
                    id,
                    "the request came from host %s, but the begin from host %s"
                            .formatted(clientHost, admission.clientHost()));
        }
    }

    /// Checks a request that would end the loads of a transaction. An earlier client's would prepare rows that are not
    /// a whole batch: none, or only the first loads of a client that sends the ID.
    void checkPrepare(HttpExchange request, TransactionStatus status) {
        checkSender(request, status.id());
        if (getLoadCount(status) != 1) {
            throw createRefusal(status.id(), "this one has loadCount=%d instead of 1".formatted(getLoadCount(status)));
        }
    }

    /// The load must then start from this `status`. The ID that a redirect adds to the query does not exempt it.
    static void checkOnlyLoad(HttpExchange load, TransactionStatus status) {
        if (status.holdsReusedLabel()
                && load.findHeader(TransactionAddressing.ID_PARAMETER).isEmpty()
                && getLoadCount(status) > 0) {
            throw createRefusal(status.id(), "this one already has a load, which may be from the earlier client");
        }
    }

    private static int getLoadCount(TransactionStatus status) {
        return requireNonNull(status.progress()).state().writeCount();
    }

    private static CinderException createRefusal(TransactionId id, String cause) {
        return new CinderException(
                ErrorCode.INVALID_TRANSACTION_STATE,
                "Cannot select transactionId=%s by label: an earlier transaction had the same label, and %s. Roll back, and then send the header txn_id with every request, or use a new label, as the Flink connector does with sink.exactly-once.enable-label-gen=false"
                        .formatted(id, cause));
    }

    /// The header needs no trusted proxy: a client that forges it could as well send `txn_id`.
    private static String getClientHost(HttpExchange exchange) {
        return exchange.findHeader("x-forwarded-for")
                .map(hosts -> hosts.split(",", 2)[0].strip())
                .orElseGet(() ->
                        HostAndPort.fromString(exchange.getClientAddress()).getHost());
    }
}
