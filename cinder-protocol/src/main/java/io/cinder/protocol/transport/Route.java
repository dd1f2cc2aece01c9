package io.cinder.protocol.transport;

/// Identifies the connection that carries a frame.
record Route(Address peer, TrafficClass trafficClass) {}
