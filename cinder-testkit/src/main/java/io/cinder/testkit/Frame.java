package io.cinder.testkit;

import io.cinder.protocol.transport.Address;
import io.cinder.protocol.transport.TrafficClass;

/// A frame on the simulated network.
public record Frame(Address source, Address destination, TrafficClass trafficClass, byte[] bytes) {}
