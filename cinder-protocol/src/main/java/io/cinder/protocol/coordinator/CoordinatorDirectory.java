package io.cinder.protocol.coordinator;

import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.transport.Address;
import java.time.Duration;
import java.util.List;

/// Follows changes to the members of the coordinator group. Confined to the event loop.
///
/// Followers answer too, so a client also finds a leader that was added since its last refresh.
final class CoordinatorDirectory {
    /// Members change a few times a year, and each change takes an operator longer than this.
    static final Duration IDLE_REFRESH_INTERVAL = Duration.ofSeconds(5);
    /// Applies while requests wait for a leader; short beside an election.
    static final Duration URGENT_REFRESH_INTERVAL = Duration.ofMillis(300);

    private final Scheduler scheduler;
    private final Rpc rpc;
    private GetCoordinatorAddresses.Response members;
    private long lastRefreshNanos;

    CoordinatorDirectory(Scheduler scheduler, Rpc rpc, List<Address> configuredAddresses) {
        this.scheduler = scheduler;
        this.rpc = rpc;
        this.members = new GetCoordinatorAddresses.Response(0, List.copyOf(configuredAddresses));
        this.lastRefreshNanos = scheduler.getNanoTime();
    }

    List<Address> getAddresses() {
        return members.addresses();
    }

    /// Asks all known members, unless that was done within `minInterval`.
    void refreshAddresses(Duration minInterval) {
        if (scheduler.getNanoTime() - lastRefreshNanos < minInterval.toNanos()) {
            return;
        }
        lastRefreshNanos = scheduler.getNanoTime();
        for (Address address : members.addresses()) {
            // Another member or the next refresh makes up for a failure.
            Futures.addCallback(
                    rpc.call(address, new GetCoordinatorAddresses(), IDLE_REFRESH_INTERVAL),
                    scheduler,
                    this::adoptIfNewer,
                    _ -> {});
        }
    }

    private void adoptIfNewer(GetCoordinatorAddresses.Response response) {
        if (response.logIndex() > members.logIndex()) {
            members = response;
        }
    }
}
