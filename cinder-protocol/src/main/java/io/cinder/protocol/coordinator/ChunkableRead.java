package io.cinder.protocol.coordinator;

/// A read whose response has table definitions, which release 0.2.0 let outgrow a frame. It fails with
/// `LIMIT_EXCEEDED` only for that reason, and the client then continues with [ReadResponseChunk].
public interface ChunkableRead<R> extends LinearizableRead<R> {
    Class<R> getResponseType();
}
