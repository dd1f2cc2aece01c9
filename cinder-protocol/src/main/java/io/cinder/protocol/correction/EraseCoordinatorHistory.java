package io.cinder.protocol.correction;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.rpc.Request;

/// Asks one coordinator to remove from its files the entries through `logIndex`, and the records that they deleted.
@TypeId(886)
public record EraseCoordinatorHistory(long logIndex) implements Request<EraseCoordinatorHistory.Response> {
    public record Response(boolean isErased) {}
}
