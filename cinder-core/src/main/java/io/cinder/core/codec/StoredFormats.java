package io.cinder.core.codec;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/// The checksum and the version check that all stored formats share.
public final class StoredFormats {
    private StoredFormats() {}

    /// Returns the CRC32C of the remaining bytes, without moving the position.
    public static int computeChecksum(ByteBuffer bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes.duplicate());
        return (int) checksum.getValue();
    }

    /// Throws `UNSUPPORTED_FORMAT_VERSION`, which unlike corruption never causes data to be discarded.
    ///
    /// @param subject completes the phrase "Cannot read"
    public static void checkVersion(String subject, int formatVersion, int supportedVersion) {
        if (formatVersion != supportedVersion) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED_FORMAT_VERSION,
                    "Cannot read %s: formatVersion=%d, supportedVersion=%d"
                            .formatted(subject, formatVersion, supportedVersion));
        }
    }
}
