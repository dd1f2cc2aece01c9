package io.cinder.protocol.transaction;

import io.cinder.protocol.coordinator.LeaderRequest;

/// A request of a push, which can travel in a [PushBatch].
public sealed interface PushRequest<R> extends LeaderRequest<R> permits ReserveTransaction, PushCommand {}
