package io.cinder.load.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.cinder.core.id.Fingerprint;

/// Computes a [Fingerprint]. Not thread-safe.
///
/// Version 1 is XXH3-128, with seed 0, of the following bytes. Labels store the result, so a version never changes.
///
///     optionsLengthBytes:int32 (little-endian)  options:UTF-8  payload:byte*
public final class FingerprintHasher {
    private static final int ALGORITHM_VERSION = 1;

    private final HashStream128 stream = Hashing.xxh3_128().hashStream();

    /// @param canonicalOptions the options that determine which rows the payload yields
    public FingerprintHasher(String canonicalOptions) {
        byte[] bytes = canonicalOptions.getBytes(UTF_8);
        stream.putInt(bytes.length).putBytes(bytes);
    }

    /// Returns the fingerprint of a transaction that received the payload of `next` after those of `earlier`.
    public static Fingerprint combineFingerprints(Fingerprint earlier, Fingerprint next) {
        var hasher = new FingerprintHasher("sequence");
        hasher.stream
                .putLong(earlier.highBits())
                .putLong(earlier.lowBits())
                .putLong(next.highBits())
                .putLong(next.lowBits());
        return hasher.getFingerprint();
    }

    public void addPayload(byte[] bytes, int offset, int length) {
        stream.putBytes(bytes, offset, length);
    }

    public Fingerprint getFingerprint() {
        HashValue128 hash = stream.get();
        return new Fingerprint(ALGORITHM_VERSION, hash.getMostSignificantBits(), hash.getLeastSignificantBits());
    }
}
