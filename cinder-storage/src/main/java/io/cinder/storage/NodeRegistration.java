package io.cinder.storage;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.coordinator.CoordinatorClient;
import io.cinder.protocol.membership.ClusterIdentity;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.GetIncarnationNumber;
import io.cinder.protocol.membership.RegisterNode;
import io.cinder.protocol.metadata.CachingMetadataClient;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.storage.file.DiskRetries;
import io.cinder.storage.file.IdentityFile;
import io.cinder.storage.file.IdentityFile.DiskIdentity;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Starts a new incarnation of a node, and ties its disk to one cluster and one node name. It runs on the event loop.
public final class NodeRegistration {
    private static final Logger LOG = LoggerFactory.getLogger(NodeRegistration.class);

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final Environment environment;
    private final CoordinatorClient coordinator;
    private final IdentityFile identityFile;

    private NodeRegistration(Environment environment, CoordinatorClient coordinator) {
        this.environment = environment;
        this.coordinator = coordinator;
        this.identityFile = new IdentityFile(environment.disk());
    }

    /// Registers the node called `name`, and retries until a leader answers.
    ///
    /// The result fails with `IDENTITY_MISMATCH` if the disk belongs to another cluster or node, or if the leader
    /// lacks a log entry that the node has seen.
    public static CompletableFuture<NodeContext> registerNode(
            Environment environment,
            Rpc rpc,
            CoordinatorClient coordinator,
            CachingMetadataClient metadata,
            String name,
            int httpPort,
            String rack) {
        var registration = new NodeRegistration(environment, coordinator);
        var startNonce =
                new UUID(environment.random().nextLong(), environment.random().nextLong());
        return DiskRetries.submitTask(environment, "read the identity file", () -> registration.readKnownCluster(name))
                .thenCompose(knownCluster -> new LogPositionFile(environment, coordinator.getPositionTracker())
                        .start()
                        .thenApply(_ -> knownCluster))
                .thenCompose(knownCluster -> registration.registerIncarnation(
                        name,
                        knownCluster.orElse(null),
                        replacedNumber -> new RegisterNode(
                                startNonce,
                                knownCluster.orElse(null),
                                name,
                                rpc.getLocalAddress(),
                                httpPort,
                                rack,
                                replacedNumber,
                                FeatureLevel.SUPPORTED)))
                .thenApply(response -> {
                    int epoch = response.cluster().epoch();
                    metadata.requireEpoch(epoch);
                    coordinator
                            .getPositionTracker()
                            .setClusterId(response.cluster().clusterId());
                    return new NodeContext(environment, response.incarnation(), rpc, coordinator, metadata, epoch);
                });
    }

    private Optional<ClusterIdentity> readKnownCluster(String name) throws IOException {
        Optional<DiskIdentity> identity = identityFile.readIdentity("The data directory of node '%s'".formatted(name));
        if (identity.isPresent() && !identity.get().nodeName().equals(name)) {
            throw new CinderException(
                    ErrorCode.IDENTITY_MISMATCH,
                    "The data directory belongs to node '%s', not to node '%s'"
                            .formatted(identity.get().nodeName(), name));
        }
        return identity.map(DiskIdentity::cluster);
    }

    private CompletableFuture<RegisterNode.Response> registerIncarnation(
            String name, @Nullable ClusterIdentity knownCluster, LongFunction<RegisterNode> requestFactory) {
        var registered = new CompletableFuture<RegisterNode.Response>();
        var _ = coordinator.getPositionTracker().getRefusal().thenAccept(registered::completeExceptionally);
        sendUntilAnswered(name, requestFactory, registered);
        return registered.thenCompose(response -> DiskRetries.submitTask(environment, "write the identity file", () -> {
            if (!response.cluster().equals(knownCluster)) {
                identityFile.writeIdentity(new DiskIdentity(response.cluster(), name));
            }
            return response;
        }));
    }

    private void sendUntilAnswered(
            String name, LongFunction<RegisterNode> requestFactory, CompletableFuture<RegisterNode.Response> result) {
        Futures.addCallback(
                coordinator
                        .call(new GetIncarnationNumber(name), REQUEST_TIMEOUT)
                        .thenCompose(newest ->
                                coordinator.call(requestFactory.apply(newest.incarnationNumber()), REQUEST_TIMEOUT)),
                environment.scheduler(),
                result::complete,
                failure -> {
                    if (failure.getCode().isRetryable()) {
                        LOG.warn("Node '{}' is waiting for a coordinator leader: {}", name, failure.getMessage());
                        environment
                                .scheduler()
                                .schedule(RETRY_DELAY, () -> sendUntilAnswered(name, requestFactory, result));
                    } else {
                        result.completeExceptionally(failure);
                    }
                });
    }
}
