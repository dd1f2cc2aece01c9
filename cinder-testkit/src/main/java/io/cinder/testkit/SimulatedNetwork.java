package io.cinder.testkit;

import io.cinder.protocol.transport.Address;
import io.cinder.protocol.transport.TrafficClass;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;

/// Carries frames between simulated processes. Each frame has its own random delay, so frames are reordered even
/// without faults.
public final class SimulatedNetwork {
    private static final long DEFAULT_MIN_DELAY_NANOS = 100_000;
    private static final long DEFAULT_MAX_DELAY_NANOS = 500_000;

    private final Simulation simulation;
    private final RandomGenerator random;
    private final Map<Address, SimulatedTransport> transports = new LinkedHashMap<>();
    private final Set<Link> blockedLinks = new HashSet<>();
    private final Map<Address, Long> extraDelayNanos = new HashMap<>();
    private final CRC32C checksum = new CRC32C();
    private long minDelayNanos = DEFAULT_MIN_DELAY_NANOS;
    private long maxDelayNanos = DEFAULT_MAX_DELAY_NANOS;
    private double lossProbability;
    private double duplicationProbability;
    private Predicate<Frame> frameFilter = _ -> true;

    SimulatedNetwork(Simulation simulation, RandomGenerator random) {
        this.simulation = simulation;
        this.random = random;
    }

    /// Sets the range of one-way delays. A wider range reorders more frames.
    public void setDelay(Duration minDelay, Duration maxDelay) {
        minDelayNanos = minDelay.toNanos();
        maxDelayNanos = maxDelay.toNanos();
    }

    /// Adds `delay` to every frame to or from `address`.
    public void setExtraDelay(Address address, Duration delay) {
        extraDelayNanos.put(address, delay.toNanos());
    }

    public void setLossProbability(double probability) {
        lossProbability = probability;
    }

    public void setDuplicationProbability(double probability) {
        duplicationProbability = probability;
    }

    /// Shows each sent frame to `filter`, and drops those for which it returns false.
    public void setFrameFilter(Predicate<Frame> filter) {
        frameFilter = filter;
    }

    /// Silently drops frames in one direction.
    public void blockLink(Address source, Address destination) {
        blockedLinks.add(new Link(source, destination));
    }

    public void unblockLink(Address source, Address destination) {
        blockedLinks.remove(new Link(source, destination));
    }

    /// Blocks both directions between `side` and every other process.
    public void partition(Collection<Address> side) {
        for (Address outside : transports.keySet()) {
            if (!side.contains(outside)) {
                for (Address inside : side) {
                    blockLink(inside, outside);
                    blockLink(outside, inside);
                }
            }
        }
    }

    public void isolate(Address address) {
        partition(List.of(address));
    }

    /// Reports closed connections to both processes, which keep running and can connect again.
    public void resetConnections(Address first, Address second) {
        for (TrafficClass trafficClass : TrafficClass.values()) {
            sendReset(first, second, trafficClass);
            sendReset(second, first, trafficClass);
        }
    }

    public void healPartitions() {
        blockedLinks.clear();
    }

    /// Restores every setting to its default.
    public void clearFaults() {
        healPartitions();
        extraDelayNanos.clear();
        minDelayNanos = DEFAULT_MIN_DELAY_NANOS;
        maxDelayNanos = DEFAULT_MAX_DELAY_NANOS;
        lossProbability = 0;
        duplicationProbability = 0;
        frameFilter = _ -> true;
    }

    /// Delivers `frame` after the usual delay, despite any fault. This releases a frame that a filter withheld.
    public void deliverFrame(Frame frame) {
        scheduleArrival(frame.source(), frame.destination(), transport -> transport.receiveFrame(frame));
    }

    SimulatedTransport createTransport(Address address, SimulatedScheduler scheduler) {
        var transport = new SimulatedTransport(this, address, scheduler);
        transports.put(address, transport);
        return transport;
    }

    void sendFrame(Frame frame) {
        checksum.reset();
        checksum.update(frame.bytes());
        simulation.recordTrace(checksum.getValue());
        if (!frameFilter.test(frame) || isBlocked(frame.source(), frame.destination()) || drawFault(lossProbability)) {
            return;
        }
        deliverFrame(frame);
        if (drawFault(duplicationProbability)) {
            deliverFrame(new Frame(
                    frame.source(),
                    frame.destination(),
                    frame.trafficClass(),
                    frame.bytes().clone()));
        }
    }

    void sendReset(Address source, Address destination, TrafficClass trafficClass) {
        if (!source.equals(destination) && !isBlocked(source, destination)) {
            scheduleArrival(source, destination, transport -> transport.receiveReset(source, trafficClass));
        }
    }

    void broadcastReset(Address source) {
        for (Address destination : transports.keySet()) {
            for (TrafficClass trafficClass : TrafficClass.values()) {
                sendReset(source, destination, trafficClass);
            }
        }
    }

    private void scheduleArrival(Address source, Address destination, Consumer<SimulatedTransport> arrival) {
        long delayNanos = random.nextLong(minDelayNanos, maxDelayNanos + 1)
                + extraDelayNanos.getOrDefault(source, 0L)
                + extraDelayNanos.getOrDefault(destination, 0L);
        // The lookup is at arrival, so a delayed frame can reach a later run of its destination.
        simulation.scheduleEvent(null, delayNanos, () -> {
            SimulatedTransport transport = transports.get(destination);
            if (transport != null) {
                arrival.accept(transport);
            }
        });
    }

    private boolean isBlocked(Address source, Address destination) {
        return !blockedLinks.isEmpty() && blockedLinks.contains(new Link(source, destination));
    }

    private boolean drawFault(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    private record Link(Address source, Address destination) {}
}
