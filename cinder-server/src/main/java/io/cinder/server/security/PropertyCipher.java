package io.cinder.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/// Encrypts the credentials of load jobs on a node, so that the coordinators store only ciphertext. Thread-safe.
///
///     Value := "encrypted-v1:" base64(nonce:byte{12} ciphertext tag:byte{16})
///
/// The cipher is AES-256-GCM, under an HMAC-SHA256 of a constant with the cluster secret. The property's name is the
/// associated data, so that no user can have a copied value decrypted as a property that is not secret.
public final class PropertyCipher {
    private static final String PREFIX = "encrypted-v1:";
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BITS = 128;

    private final SecureRandom random = new SecureRandom();
    private final SecretKeySpec key;

    public PropertyCipher(String clusterSecret) {
        byte[] keyBytes = Hashing.hmacSha256(clusterSecret.getBytes(UTF_8))
                .hashString("cinder source properties", UTF_8)
                .asBytes();
        key = new SecretKeySpec(keyBytes, "AES");
    }

    /// Returns a copy in which the values whose names satisfy `isSecret` are encrypted.
    public Map<String, String> encryptValues(Map<String, String> properties, Predicate<String> isSecret) {
        Map<String, String> result = new TreeMap<>(properties);
        result.replaceAll((name, value) -> isSecret.test(name) ? encryptValue(name, value) : value);
        return result;
    }

    /// Returns a copy without encrypted values.
    public Map<String, String> decryptValues(Map<String, String> properties) {
        Map<String, String> result = new TreeMap<>(properties);
        result.replaceAll((name, value) -> value.startsWith(PREFIX) ? decryptValue(name, value) : value);
        return result;
    }

    private String encryptValue(String name, String value) {
        byte[] nonce = new byte[NONCE_BYTES];
        random.nextBytes(nonce);
        try {
            byte[] ciphertext = createCipher(Cipher.ENCRYPT_MODE, name, nonce).doFinal(value.getBytes(UTF_8));
            return PREFIX + Base64.getEncoder().encodeToString(Bytes.concat(nonce, ciphertext));
        } catch (GeneralSecurityException failure) {
            throw new IllegalStateException("Cannot encrypt property " + name, failure);
        }
    }

    private String decryptValue(String name, String value) {
        try {
            byte[] bytes = Base64.getDecoder().decode(value.substring(PREFIX.length()));
            Cipher cipher = createCipher(Cipher.DECRYPT_MODE, name, Arrays.copyOf(bytes, NONCE_BYTES));
            return new String(cipher.doFinal(bytes, NONCE_BYTES, bytes.length - NONCE_BYTES), UTF_8);
        } catch (GeneralSecurityException | IllegalArgumentException failure) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Cannot decrypt the stored property '%s'; state it again if cluster-secret has changed"
                            .formatted(name),
                    failure);
        }
    }

    private Cipher createCipher(int mode, String name, byte[] nonce) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, nonce));
        cipher.updateAAD(name.getBytes(UTF_8));
        return cipher;
    }
}
