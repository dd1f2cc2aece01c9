package io.cinder.protocol.membership;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.rpc.Request;

/// Asks one coordinator for its highest [FeatureLevel]. A coordinator of level 1 answers with an error.
@TypeId(134)
public record GetSupportedFeatureLevel() implements Request<GetSupportedFeatureLevel.Response> {
    public record Response(int featureLevel) {}
}
