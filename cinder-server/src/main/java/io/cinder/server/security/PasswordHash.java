package io.cinder.server.security;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/// The stored form of a password. Immutable.
///
///     pbkdf2-sha256:iterationCount:salt:derivedKey:maskedVerifier    (binary fields in hexadecimal)
///
/// `mysql_native_password` needs the verifier `SHA1(SHA1(password))`, which is fast to search. It is therefore masked
/// with `HMAC(clusterSecret, salt)`, so that a stolen data directory exposes only the slow hash.
public final class PasswordHash {
    /// The OWASP recommendation for PBKDF2-HMAC-SHA256.
    private static final int ITERATION_COUNT = 600_000;

    private static final int SALT_BYTES = 16;
    private static final int KEY_BITS = 256;
    private static final HexFormat HEX = HexFormat.of();
    private static final Pattern FORMAT =
            Pattern.compile("pbkdf2-sha256:([1-9]\\d{0,7}):(\\p{XDigit}{32}):(\\p{XDigit}{64}):(\\p{XDigit}{40})");

    private final int iterationCount;
    private final byte[] salt;
    private final byte[] derivedKey;
    private final byte[] maskedVerifier;

    private PasswordHash(int iterationCount, byte[] salt, byte[] derivedKey, byte[] maskedVerifier) {
        this.iterationCount = iterationCount;
        this.salt = salt;
        this.derivedKey = derivedKey;
        this.maskedVerifier = maskedVerifier;
    }

    public static PasswordHash create(String password, String clusterSecret) {
        byte[] salt = new byte[SALT_BYTES];
        new SecureRandom().nextBytes(salt);
        byte[] verifier = computeSha1(computeSha1(password.getBytes(UTF_8)));
        return new PasswordHash(
                ITERATION_COUNT,
                salt,
                deriveKey(password, salt, ITERATION_COUNT),
                applyMask(verifier, computeMask(clusterSecret, salt)));
    }

    public static PasswordHash parse(String text) {
        Matcher matcher = FORMAT.matcher(text);
        checkArgument(matcher.matches(), "Expected a password hash as printed by 'cinder credentials'");
        return new PasswordHash(
                Integer.parseInt(matcher.group(1)),
                HEX.parseHex(matcher.group(2)),
                HEX.parseHex(matcher.group(3)),
                HEX.parseHex(matcher.group(4)));
    }

    /// Slow by design: never call it on an I/O thread.
    boolean matchesPassword(String password) {
        return MessageDigest.isEqual(derivedKey, deriveKey(password, salt, iterationCount));
    }

    /// Checks `password` against the MySQL verifier, in microseconds.
    boolean matchesVerifier(String password, String clusterSecret) {
        return MessageDigest.isEqual(
                applyMask(maskedVerifier, computeMask(clusterSecret, salt)),
                computeSha1(computeSha1(password.getBytes(UTF_8))));
    }

    /// Checks a `mysql_native_password` response, which is `SHA1(password) XOR SHA1(challenge + verifier)`.
    boolean matchesMysqlResponse(byte[] challenge, byte[] response, String clusterSecret) {
        if (response.length != maskedVerifier.length) {
            return false;
        }
        byte[] verifier = applyMask(maskedVerifier, computeMask(clusterSecret, salt));
        byte[] passwordDigest = applyMask(response, computeSha1(challenge, verifier));
        return MessageDigest.isEqual(verifier, computeSha1(passwordDigest));
    }

    @Override
    public String toString() {
        return "pbkdf2-sha256:%s:%s:%s:%s"
                .formatted(
                        iterationCount, HEX.formatHex(salt), HEX.formatHex(derivedKey), HEX.formatHex(maskedVerifier));
    }

    private static byte[] deriveKey(String password, byte[] salt, int iterationCount) {
        try {
            return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                    .generateSecret(new PBEKeySpec(password.toCharArray(), salt, iterationCount, KEY_BITS))
                    .getEncoded();
        } catch (GeneralSecurityException failure) {
            throw new IllegalStateException("Cannot derive a PBKDF2 key", failure);
        }
    }

    private static byte[] computeMask(String clusterSecret, byte[] salt) {
        return Hashing.hmacSha256(clusterSecret.getBytes(UTF_8))
                .newHasher()
                .putString("mysql-verifier", UTF_8)
                .putBytes(salt)
                .hash()
                .asBytes();
    }

    private static byte[] applyMask(byte[] value, byte[] mask) {
        byte[] result = new byte[value.length];
        for (int index = 0; index < value.length; index++) {
            result[index] = (byte) (value[index] ^ mask[index]);
        }
        return result;
    }

    @SuppressWarnings("deprecation") // The MySQL protocol prescribes SHA-1.
    private static byte[] computeSha1(byte[]... parts) {
        return Hashing.sha1().hashBytes(Bytes.concat(parts)).asBytes();
    }
}
