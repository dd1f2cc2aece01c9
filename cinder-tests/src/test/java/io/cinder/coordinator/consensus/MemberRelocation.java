package io.cinder.coordinator.consensus;

import io.cinder.core.runtime.system.LocalDisk;
import io.cinder.protocol.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;

/// Rewrites the addresses in a stopped coordinator's metadata, so that an archived cluster can start on other ports.
///
/// The log is left unchanged, so it must hold no member change after its snapshot.
public record MemberRelocation(Map<String, Address> addressesByName) {
    public void rewriteAddresses(String memberName, Path dataDirectory) throws IOException {
        try (LocalDisk disk = LocalDisk.open(dataDirectory)) {
            MemberMetadata stored = MemberMetadata.readFrom(disk, memberName);
            LogSnapshot snapshot = stored.snapshot();
            Map<Address, Long> incarnations = snapshot.members().listMembers().stream()
                    .collect(Collectors.toMap(
                            member -> addressesByName.get(member.name()),
                            member -> stored.incarnations().get(member.address())));
            new MemberMetadata(
                            memberName,
                            stored.cluster(),
                            relocateMembers(stored.initialMembers()),
                            stored.term(),
                            incarnations,
                            new LogSnapshot(snapshot.position(), relocateMembers(snapshot.members())))
                    .writeTo(disk);
        }
    }

    private MemberList relocateMembers(MemberList list) {
        return new MemberList(
                list.logIndex(),
                list.voters().stream().map(this::relocateMember).toList(),
                list.learners().stream().map(this::relocateMember).toList());
    }

    private GroupMember relocateMember(GroupMember member) {
        return new GroupMember(member.name(), addressesByName.get(member.name()), member.joinIndex());
    }
}
