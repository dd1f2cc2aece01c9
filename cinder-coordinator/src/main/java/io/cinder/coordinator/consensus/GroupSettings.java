package io.cinder.coordinator.consensus;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.transport.Address;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/// What a coordinator's configuration says about its group.
///
/// @param addressesByName the members of a new group; afterwards only the peers to ask for the current members
public record GroupSettings(String localName, Map<String, Address> addressesByName) {
    public GroupSettings {
        addressesByName = Collections.unmodifiableMap(new TreeMap<>(addressesByName));
        if (!addressesByName.containsKey(localName)
                || Set.copyOf(addressesByName.values()).size() < addressesByName.size()) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "coordinators=%s must contain name=%s and have distinct addresses"
                            .formatted(addressesByName, localName));
        }
    }

    Address getLocalAddress() {
        return requireNonNull(addressesByName.get(localName));
    }

    List<GroupMember> listMembers(long joinIndex) {
        return addressesByName.entrySet().stream()
                .map(entry -> new GroupMember(entry.getKey(), entry.getValue(), joinIndex))
                .toList();
    }

    /// Returns the member list of a new group. Its index is 1 because with 0, MicroRaft makes the only initial member
    /// the leader at once, even if the group has grown since.
    MemberList createInitialMembers() {
        return new MemberList(1, listMembers(0), List.of());
    }

    boolean isLocalMember(GroupMember member) {
        return member.name().equals(localName) && member.address().equals(getLocalAddress());
    }
}
