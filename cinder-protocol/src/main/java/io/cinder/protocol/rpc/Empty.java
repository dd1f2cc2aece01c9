package io.cinder.protocol.rpc;

/// The response to a request that returns nothing.
public record Empty() {
    public static final Empty INSTANCE = new Empty();
}
