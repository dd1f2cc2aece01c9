package io.cinder.protocol.standby;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.rpc.Request;

/// Starts a round on its driver, or asks whether it has finished. The driver cancels a round that nobody polls.
@TypeId(2084)
public record RunRound(Standby standby, ReadChanges read) implements Request<Empty> {}
