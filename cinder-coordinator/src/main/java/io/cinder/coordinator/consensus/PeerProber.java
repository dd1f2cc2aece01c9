package io.cinder.coordinator.consensus;

import io.cinder.core.runtime.Futures;
import io.cinder.protocol.transport.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/// Asks every coordinator that this process has heard of for its status. Confined to the event loop.
final class PeerProber {
    /// A paused or powerless peer delays a restart by this much.
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

    /// For a probe that is not repeated, of a process that may just have started.
    private static final Duration SINGLE_PROBE_TIMEOUT = Duration.ofSeconds(4);

    private final MemberContext context;
    private final Set<Address> addresses;

    PeerProber(MemberContext context) {
        this.context = context;
        this.addresses =
                new LinkedHashSet<>(context.settings().addressesByName().values());
    }

    void addPeer(Address address) {
        addresses.add(address);
    }

    /// Returns the replies that arrive within the timeout.
    CompletableFuture<List<MemberStatus>> probePeers(MemberStatus local) {
        addMembers(local);
        // A running peer must learn of a higher incarnation that an earlier run of it announced, or its replies never
        // count.
        var probe = new MemberStatus.Probe(local.cluster(), local.incarnations());
        List<MemberStatus> replies = new ArrayList<>();
        List<CompletableFuture<Void>> calls = addresses.stream()
                .filter(address -> !address.equals(local.address()))
                .map(address ->
                        context.rpc().call(address, probe, PROBE_TIMEOUT).thenAccept(replies::add))
                .toList();
        return Futures.allOf(calls).handle((_, _) -> {
            replies.forEach(this::addMembers);
            return replies;
        });
    }

    /// Returns the status of the process at `address`, and announces nothing to it.
    CompletableFuture<MemberStatus> fetchStatus(Address address) {
        return context.rpc().call(address, new MemberStatus.Probe(null, Map.of()), SINGLE_PROBE_TIMEOUT);
    }

    private void addMembers(MemberStatus status) {
        status.memberLists().forEach(list -> list.listMembers().forEach(member -> addPeer(member.address())));
    }
}
