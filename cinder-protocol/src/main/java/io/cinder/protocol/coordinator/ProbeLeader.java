package io.cinder.protocol.coordinator;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.rpc.Empty;

/// Succeeds only on a coordinator whose leadership a quorum confirms, so a deposed leader never answers it.
@TypeId(101)
public record ProbeLeader() implements LinearizableRead<Empty> {}
