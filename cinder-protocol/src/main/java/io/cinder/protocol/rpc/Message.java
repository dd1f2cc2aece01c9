package io.cinder.protocol.rpc;

import io.cinder.protocol.transport.TrafficClass;

/// A record that one process sends to another. It has a [io.cinder.core.codec.TypeId] that no other message has:
///
/// | Type IDs | Subject |
/// |---|---|
/// | 1-99 | Consensus |
/// | 100-299 | Catalog, transactions, publish and membership |
/// | 300-399 | Replicas |
/// | 400-449 | Loaders |
/// | 450-499 | Queries |
/// | 500-599 | File loads |
/// | 600-699 | Event log loads |
/// | 700-799 | Users and administration |
public interface Message {
    default TrafficClass getTrafficClass() {
        return TrafficClass.CONTROL;
    }
}
