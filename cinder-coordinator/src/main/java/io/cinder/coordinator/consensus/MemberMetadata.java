package io.cinder.coordinator.consensus;

import io.cinder.core.codec.RecordCodec;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Disk;
import io.cinder.protocol.membership.ClusterIdentity;
import io.cinder.protocol.transport.Address;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// What a member stores apart from its log entries and checkpoint.
///
/// It is the only block of two identical [BlockFile]s. There are two because the member cannot use or repair a disk
/// whose owner it does not know. The vote is not stored: after a restart, a member counts its term as voted.
///
/// @param initialMembers the group's first member list, or null until this disk has joined the group
record MemberMetadata(
        String name,
        @Nullable ClusterIdentity cluster,
        @Nullable MemberList initialMembers,
        int term,
        Map<Address, Long> incarnations,
        @Nullable LogSnapshot snapshot) {
    private static final int MAGIC = 0x434E524D; // "CNRM"
    private static final List<String> FILE_NAMES = List.of("member-0", "member-1");
    private static final RecordCodec<MemberMetadata> CODEC = RecordCodec.of(MemberMetadata.class);

    /// Returns the metadata on `disk`, which must belong to the member called `name`.
    static MemberMetadata readFrom(Disk disk, String name) throws IOException {
        boolean corrupt = false;
        for (String fileName : FILE_NAMES) {
            if (disk.exists(fileName)) {
                List<ByteBuffer> payloads =
                        BlockFile.readFile(disk, fileName, MAGIC).payloads();
                if (!payloads.isEmpty()) {
                    return CODEC.decode(payloads.getFirst()).checkName(name);
                }
                corrupt = true;
            }
        }
        // Without the last copy or any checkpoint, the first write never finished, so the disk is as good as empty.
        if (corrupt && (disk.exists(FILE_NAMES.getLast()) || disk.exists(CheckpointDirectories.ROOT))) {
            throw new CinderException(
                    ErrorCode.CORRUPT_DATA,
                    "Files %s are corrupt; empty the data directory to catch up from the other coordinators"
                            .formatted(FILE_NAMES));
        }
        return new MemberMetadata(name, null, null, 0, Map.of(), null);
    }

    void writeTo(Disk disk) throws IOException {
        List<byte[]> payloads = List.of(CODEC.encode(this));
        for (String fileName : FILE_NAMES) {
            BlockFile.replaceFile(disk, fileName, MAGIC, payloads, 0).close();
        }
    }

    private MemberMetadata checkName(String expectedName) {
        if (!name.equals(expectedName)) {
            throw new CinderException(
                    ErrorCode.IDENTITY_MISMATCH,
                    "The data directory belongs to coordinator '%s', not to '%s'".formatted(name, expectedName));
        }
        return this;
    }
}
