package io.cinder.protocol.coordinator;

/// A request that is appended to the replicated log and applied by every coordinator.
///
/// Its encoding is a stored format. A retry can append it again at any later index, so applying it is idempotent.
public interface Command<R> extends LeaderRequest<R> {}
