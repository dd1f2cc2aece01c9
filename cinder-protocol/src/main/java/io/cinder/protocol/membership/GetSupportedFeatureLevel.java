package io.cinder.protocol.membership;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.transport.Address;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/// Asks one coordinator for its highest [FeatureLevel]. A coordinator of level 1 answers with an error.
@TypeId(134)
public record GetSupportedFeatureLevel() implements Request<GetSupportedFeatureLevel.Response> {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    public record Response(int featureLevel) {}

    /// Returns the level of the coordinator at `address`, or level 1 if it states none.
    public static CompletableFuture<Integer> fetchLevel(Rpc rpc, Address address) {
        return rpc.call(address, new GetSupportedFeatureLevel(), TIMEOUT)
                .thenApply(Response::featureLevel)
                .exceptionally(_ -> FeatureLevel.LEVEL_1);
    }
}
