package io.cinder.protocol.coordinator;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.rpc.Empty;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// Succeeds only on a coordinator whose leadership a quorum confirms, so a deposed leader never answers it.
///
/// @param clusterId the cluster to which the coordinator must belong, or null for any
@TypeId(101)
public record ProbeLeader(@Nullable UUID clusterId) implements LinearizableRead<Empty> {}
