package io.cinder.bench.verify;

import io.cinder.client.ClientConfig;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.support.RawHttpClient;
import java.util.List;
import java.util.Optional;

/// The cluster under test.
///
/// @param localCluster absent if the verifier can neither signal the processes nor write their import directory
public record VerifiedCluster(ClientConfig clientConfig, Optional<LocalCluster> localCluster, ProcessOutages outages) {
    public VerifiedCluster(ClientConfig clientConfig, Optional<LocalCluster> localCluster) {
        this(clientConfig, localCluster, new ProcessOutages());
    }

    public static VerifiedCluster of(LocalCluster cluster) {
        return new VerifiedCluster(cluster.getClientConfig(), Optional.of(cluster));
    }

    List<NodeEndpoint> connectNodes() {
        return localCluster
                .map(cluster ->
                        cluster.getNodes().stream().map(node -> new NodeEndpoint(node.getName(), node.getHttpClient())))
                .orElseGet(() -> clientConfig.nodeUrls().stream()
                        .map(url -> new NodeEndpoint(url.getAuthority(), new RawHttpClient(url, clientConfig))))
                .toList();
    }
}
