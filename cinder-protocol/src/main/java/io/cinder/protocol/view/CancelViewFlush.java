package io.cinder.protocol.view;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.rpc.Message;

/// Tells a node that the leader no longer waits for its [RunViewFlush], so that it need not finish the work.
@TypeId(1772)
public record CancelViewFlush(ViewFlush flush) implements Message {}
