package io.cinder.protocol.coordinator;

import io.cinder.protocol.rpc.Request;

/// A request that only the leader answers. Any other coordinator fails it with `NOT_LEADER`.
public interface LeaderRequest<R> extends Request<R> {}
