package io.cinder.protocol.routine;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;

/// Identifies the record at `offset`. Offsets store it, so its computation never changes.
///
/// @param checksum the CRC32C of `timestampMillis:int64 (little-endian) value:byte*`
public record RecordChecksum(long offset, int checksum) {
    /// Consumes `value`.
    public static RecordChecksum of(long offset, long timestampMillis, ByteBuffer value) {
        return new RecordChecksum(
                offset,
                Hashing.crc32c()
                        .newHasher()
                        .putLong(timestampMillis)
                        .putBytes(value)
                        .hash()
                        .asInt());
    }
}
