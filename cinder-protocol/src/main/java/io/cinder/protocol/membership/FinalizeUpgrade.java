package io.cinder.protocol.membership;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.rpc.Empty;

/// Raises the cluster's [FeatureLevel] to `featureLevel`, if every node and coordinator reports that it supports it.
@TypeId(133)
public record FinalizeUpgrade(int featureLevel) implements LeaderRequest<Empty> {}
