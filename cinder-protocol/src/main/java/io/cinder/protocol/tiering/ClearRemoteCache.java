package io.cinder.protocol.tiering;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.rpc.Request;

/// Makes a node delete its cached parts of remote files.
@TypeId(1950)
public record ClearRemoteCache() implements Request<Empty> {}
