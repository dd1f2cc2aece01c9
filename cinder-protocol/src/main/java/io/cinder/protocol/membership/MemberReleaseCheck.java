package io.cinder.protocol.membership;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.membership.ListCoordinators.CoordinatorStatus;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.transport.Address;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/// Refuses a change of the coordinator group at feature level 1, while a member may run release 0.1.0.
///
/// A leader of that release commits on half of an even number of voters, which need not intersect a majority of the
/// next member list. It also accepts every change, so the node that runs the statement checks too.
public final class MemberReleaseCheck {
    private MemberReleaseCheck() {}

    /// Fails unless all voters of `members`, and the process at `addedAddress`, report a later release.
    public static CompletableFuture<Empty> checkAddition(
            Rpc rpc, List<CoordinatorStatus> members, Address addedAddress) {
        return checkReleases(
                rpc, Stream.concat(streamVoters(members).map(CoordinatorStatus::address), Stream.of(addedAddress)));
    }

    /// Fails unless all voters report a later release. Of an odd number, the dropped one is exempt, because every
    /// release needs a majority of them. So a dead member of three can be dropped, which finalizing requires.
    public static CompletableFuture<Empty> checkRemoval(Rpc rpc, List<CoordinatorStatus> members, String droppedName) {
        boolean isEven = streamVoters(members).count() % 2 == 0;
        return checkReleases(
                rpc,
                streamVoters(members)
                        .filter(voter -> isEven || !voter.name().equals(droppedName))
                        .map(CoordinatorStatus::address));
    }

    private static Stream<CoordinatorStatus> streamVoters(List<CoordinatorStatus> members) {
        return members.stream().filter(member -> member.role() != ListCoordinators.Role.LEARNER);
    }

    private static CompletableFuture<Empty> checkReleases(Rpc rpc, Stream<Address> addresses) {
        Set<String> blockingAddresses = new TreeSet<>();
        List<CompletableFuture<Void>> calls = addresses
                .map(address -> GetSupportedFeatureLevel.fetchLevel(rpc, address)
                        .thenAccept(level -> {
                            if (level < FeatureLevel.LEVEL_2) {
                                blockingAddresses.add(address.toString());
                            }
                        }))
                .toList();
        return Futures.allOf(calls).thenApply(_ -> {
            if (!blockingAddresses.isEmpty()) {
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "Cannot change the members while the coordinators at addresses=%s run release 0.1.0 or do not answer; upgrade or start them"
                                .formatted(blockingAddresses));
            }
            return Empty.INSTANCE;
        });
    }
}
