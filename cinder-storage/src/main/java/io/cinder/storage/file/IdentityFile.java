package io.cinder.storage.file;

import io.cinder.core.codec.RecordCodec;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Disk;
import io.cinder.protocol.membership.ClusterIdentity;
import java.io.IOException;
import java.util.Optional;

/// Ties a directory to one cluster and one node name. One thread at a time may use it, and every call blocks.

public final class IdentityFile {
    private static final RecordCodec<DiskIdentity> CODEC = RecordCodec.of(DiskIdentity.class);

    /// The record of the identity file.
    public record DiskIdentity(ClusterIdentity cluster, String nodeName) {}

    private final Disk disk;
    private final MirroredFile<DiskIdentity> file;

    public IdentityFile(Disk disk) {
        this.disk = disk;
        this.file = new MirroredFile<>(disk, "identity", CODEC);
    }

    /// Returns nothing for a new directory, and throws `IDENTITY_MISMATCH` for data without an identity.
    ///
    /// @param description names the directory in that error
    public Optional<DiskIdentity> readIdentity(String description) throws IOException {
        Optional<DiskIdentity> identity = file.recoverRecord();
        if (identity.isEmpty() && DataDirectory.existsOn(disk)) {
            throw new CinderException(
                    ErrorCode.IDENTITY_MISMATCH,
                    description
                            + " has data but no intact identity file; restore that file, or start with an empty directory");
        }
        return identity;
    }

    public void writeIdentity(DiskIdentity identity) throws IOException {
        file.writeRecord(identity);
    }

    /// Gives a new directory the `expected` identity, and throws `IDENTITY_MISMATCH` if it has another.
    public void claimDirectory(String diskName, DiskIdentity expected) throws IOException {
        String description = "The storage directory " + diskName;
        disk.createDirectories("");
        DiskIdentity actual = readIdentity(description).orElse(null);
        if (actual != null
                && !(actual.nodeName().equals(expected.nodeName())
                        && actual.cluster()
                                .clusterId()
                                .equals(expected.cluster().clusterId())
                        && actual.cluster().epoch() <= expected.cluster().epoch())) {
            throw new CinderException(
                    ErrorCode.IDENTITY_MISMATCH,
                    "%s belongs to node '%s' of %s, not to node '%s' of %s"
                            .formatted(
                                    description,
                                    actual.nodeName(),
                                    actual.cluster(),
                                    expected.nodeName(),
                                    expected.cluster()));
        }
        if (!expected.equals(actual)) {
            writeIdentity(expected);
        }
    }

    /// Writes the file again if a copy has been deleted.
    public void restoreIdentity(DiskIdentity identity) throws IOException {
        if (file.hasMissingCopy()) {
            disk.createDirectories("");
            writeIdentity(identity);
        }
    }
}
