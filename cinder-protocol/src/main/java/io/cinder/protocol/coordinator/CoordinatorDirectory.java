package io.cinder.protocol.coordinator;

import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.transport.Address;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Follows changes to the members of the coordinator group. Confined to the event loop.
///
/// Followers answer too, so a client also finds a leader that was added since its last refresh.
final class CoordinatorDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorDirectory.class);

    /// Members change a few times a year, and each change takes an operator longer than this.
    static final Duration IDLE_REFRESH_INTERVAL = Duration.ofSeconds(5);
    /// Applies while requests wait for a leader; short beside an election.
    static final Duration URGENT_REFRESH_INTERVAL = Duration.ofMillis(300);

    private final Scheduler scheduler;
    private final Rpc rpc;
    private final List<Address> configuredAddresses;
    private final LogPositionTracker positionTracker;

    /// The addresses whose last answer came from another cluster.
    private final Set<Address> foreignAddresses = new HashSet<>();
    private GetCoordinatorAddresses.Response members;
    private long lastRefreshNanos;

    CoordinatorDirectory(
            Scheduler scheduler, Rpc rpc, LogPositionTracker positionTracker, List<Address> configuredAddresses) {
        this.scheduler = scheduler;
        this.rpc = rpc;
        this.configuredAddresses = List.copyOf(configuredAddresses);
        this.positionTracker = positionTracker;
        this.members = new GetCoordinatorAddresses.Response(0, List.copyOf(configuredAddresses), null);
        this.lastRefreshNanos = scheduler.getNanoTime();
    }

    List<Address> getAddresses() {
        return members.addresses();
    }

    /// Returns the cluster to which a leader must belong. Returns null if most members belong to another one, so
    /// that its leader answers, and the [LogPositionTracker] refuses it.
    @Nullable
    UUID getRequiredClusterId() {
        long foreignCount =
                members.addresses().stream().filter(foreignAddresses::contains).count();
        return foreignCount > members.addresses().size() / 2 ? null : positionTracker.getClusterId();
    }

    /// Asks all known members, unless that was done within `minInterval`.
    void refreshAddresses(Duration minInterval) {
        if (scheduler.getNanoTime() - lastRefreshNanos < minInterval.toNanos()) {
            return;
        }
        lastRefreshNanos = scheduler.getNanoTime();
        Set<Address> addresses = new LinkedHashSet<>(members.addresses());
        if (minInterval.equals(URGENT_REFRESH_INTERVAL)) {
            // The known list may come from a member that is catching up, and name only dropped members.
            addresses.addAll(configuredAddresses);
        }
        for (Address address : addresses) {
            // Another member or the next refresh makes up for a failure.
            Futures.addCallback(
                    rpc.call(address, new GetCoordinatorAddresses(), IDLE_REFRESH_INTERVAL),
                    scheduler,
                    response -> adoptIfNewer(address, response),
                    _ -> {});
        }
    }

    private void adoptIfNewer(Address source, GetCoordinatorAddresses.Response response) {
        UUID clusterId = positionTracker.getClusterId();
        if (clusterId != null && response.clusterId() != null && !clusterId.equals(response.clusterId())) {
            if (foreignAddresses.add(source)) {
                LOG.warn(
                        "The coordinator at address={} has clusterId={}, expected {}",
                        source,
                        response.clusterId(),
                        clusterId);
            }
            return;
        }
        foreignAddresses.remove(source);
        if (response.logIndex() > members.logIndex()) {
            members = response;
        }
    }
}
