package io.cinder.protocol.rpc;

/// A message that has a response. It may be delivered more than once, so its handler is idempotent.
///
/// @param <R> the response: a record, or a sealed interface of records
@SuppressWarnings("UnusedTypeParameter") // R types the calls, and selects the response codec by reflection.
public interface Request<R> extends Message {}
