package io.cinder.protocol.coordinator;

/// A request that reads the replicated state, and sees every command that committed before it was sent.
public interface LinearizableRead<R> extends LeaderRequest<R> {}
