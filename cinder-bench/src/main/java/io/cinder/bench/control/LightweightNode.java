package io.cinder.bench.control;

import static com.google.common.base.Preconditions.checkState;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.coordinator.RetryingCoordinatorClient;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.GetIncarnationNumber;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.membership.RegisterNode;
import io.cinder.protocol.metadata.CachingMetadataClient;
import io.cinder.protocol.metadata.ReadSnapshot;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.publish.PublishEvent;
import io.cinder.protocol.publish.ReadNodeAssignments;
import io.cinder.protocol.rpc.TransportRpc;
import io.cinder.protocol.transaction.BeginAndCommit;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.DeferredBegin;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.PushClient;
import io.cinder.protocol.transaction.PushRequest;
import io.cinder.protocol.transaction.ReserveTransaction;
import io.cinder.protocol.transport.Address;
import io.cinder.protocol.transport.Transport;
import io.cinder.protocol.user.UserAccount;
import io.cinder.storage.StorageConfig;
import io.cinder.storage.publish.PublishSubscriber;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// A node without storage. It uses a real node's transport, coordinator client and publish subscriber, and reports
/// each published version as durable at once. Confined to its event loop, which it shares with other such nodes.
final class LightweightNode implements PublishSubscriber.Applier {
    static final Duration TIMEOUT = Duration.ofMinutes(1);

    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final Duration HEARTBEAT_INTERVAL = StorageConfig.DEFAULT.heartbeatInterval();

    private final NodeContext context;
    private final PushClient pushClient;
    private final Map<TableId, Long> snapshotIndexes = new HashMap<>();
    private long requestCount;
    private int assignmentReadCount;

    private LightweightNode(NodeContext context) {
        this.context = context;
        this.pushClient = new PushClient(context.environment().scheduler(), context.coordinator(), TIMEOUT);
    }

    static CompletableFuture<LightweightNode> start(
            Environment environment,
            Transport transport,
            List<Address> coordinatorAddresses,
            String name,
            int nodeCount) {
        var rpc = new TransportRpc(environment.scheduler(), transport, environment.random());
        var coordinator = new RetryingCoordinatorClient(environment, rpc, coordinatorAddresses);
        var metadata = new CachingMetadataClient(environment.scheduler(), coordinator);
        return coordinator
                .call(new GetIncarnationNumber(name), TIMEOUT)
                .thenCompose(newest -> coordinator.call(
                        new RegisterNode(
                                UUID.randomUUID(),
                                null,
                                name,
                                rpc.getLocalAddress(),
                                0,
                                name,
                                newest.incarnationNumber(),
                                FeatureLevel.SUPPORTED),
                        TIMEOUT))
                .thenApply(response -> new NodeContext(
                        environment,
                        response.incarnation(),
                        rpc,
                        coordinator,
                        metadata,
                        response.cluster().epoch()))
                .thenCompose(context -> new LightweightNode(context).subscribeToPublishes(nodeCount));
    }

    Scheduler getScheduler() {
        return context.environment().scheduler();
    }

    NodeIncarnation getIncarnation() {
        return context.incarnation();
    }

    int getAssignmentReadCount() {
        return assignmentReadCount;
    }

    /// Repeats a request that the leader refuses as overload, as the node's client would.
    <R> CompletableFuture<R> callLeader(LeaderRequest<R> request) {
        CompletableFuture<R> response = request instanceof PushRequest<R> pushRequest
                ? pushClient.callLeader(pushRequest)
                : context.coordinator().call(request, TIMEOUT);
        return response.exceptionallyCompose(failure -> {
            if (CinderException.from(failure).getCode() != ErrorCode.OVERLOADED) {
                return CompletableFuture.failedFuture(failure);
            }
            return Futures.completeAfter(getScheduler(), RETRY_DELAY).thenCompose(_ -> callLeader(request));
        });
    }

    CompletableFuture<BeginTransaction.Response> beginLoad(TableId tableId, @Nullable Label label) {
        return callLeader(createBegin(getIncarnation(), ++requestCount, tableId, label));
    }

    static BeginTransaction createBegin(
            NodeIncarnation loader, long requestNumber, TableId tableId, @Nullable Label label) {
        return new BeginTransaction(
                loader, requestNumber, tableId, label, UserAccount.ROOT_NAME, TIMEOUT, LoadSource.PUSH);
    }

    /// Sends the requests of a short push with a new label: a reservation, and then its begin and commit together.
    CompletableFuture<TransactionId> commitLoad(LoadTarget target, Label label) {
        BeginTransaction begin = createBegin(getIncarnation(), ++requestCount, target.tableId(), label);
        return callLeader(new ReserveTransaction(begin)).thenCompose(reservation -> {
            if (!(reservation.outcome() instanceof BeginTransaction.Started started)) {
                throw new IllegalStateException("New label=%s got %s".formatted(label, reservation));
            }
            TransactionId id = started.transactionId();
            CommitTransaction commit = target.createCommit(id, label);
            var deferredBegin = new DeferredBegin(id, target.databaseId(), List.of(LoadTarget.SCHEMA_VERSION), begin);
            return callLeader(reservation.isDeferred() ? new BeginAndCommit(deferredBegin, commit) : commit)
                    .thenApply(response -> {
                        checkState(
                                response instanceof CommitTransaction.Committed,
                                "The commit of label=%s got %s",
                                label,
                                response);
                        return id;
                    });
        });
    }

    /// Reads the changes since this node's previous snapshot of the table, as a node with a warm cache does.
    CompletableFuture<Long> readSnapshot(LoadTarget target) {
        long knownIndex = snapshotIndexes.getOrDefault(target.tableId(), target.logIndex());
        var request = new ReadSnapshot(
                target.catalogVersion(),
                target.nodesVersion(),
                List.of(new ReadSnapshot.KnownTable(target.tableId(), knownIndex)));
        return callLeader(request)
                .thenApply(response -> snapshotIndexes.merge(target.tableId(), response.logIndex(), Math::max));
    }

    @Override
    public void applyAssignments(ReadNodeAssignments.Response assignments) {
        assignmentReadCount++;
    }

    @Override
    public void applyEvent(PublishEvent event) {
        // There are no segments to bind.
    }

    private CompletableFuture<LightweightNode> subscribeToPublishes(int nodeCount) {
        var subscriber = new PublishSubscriber(context, this, () -> nodeCount);
        // Real nodes start at different times, so their heartbeats are not aligned.
        getScheduler()
                .schedule(
                        Duration.ofNanos(context.environment().random().nextLong(HEARTBEAT_INTERVAL.toNanos())),
                        () -> sendHeartbeats(subscriber));
        return subscriber.start(context.clusterEpoch()).thenApply(_ -> this);
    }

    private void sendHeartbeats(PublishSubscriber subscriber) {
        long logIndex = subscriber.getAppliedIndex();
        var _ = context.coordinator()
                .call(
                        Heartbeat.ofEmptyNode(
                                context.incarnation(),
                                ++requestCount,
                                logIndex,
                                context.environment().wallClock().millis()),
                        HEARTBEAT_INTERVAL)
                .thenAccept(response -> subscriber.recordEventIndex(response.eventIndex()));
        getScheduler().schedule(HEARTBEAT_INTERVAL, () -> sendHeartbeats(subscriber));
    }
}
