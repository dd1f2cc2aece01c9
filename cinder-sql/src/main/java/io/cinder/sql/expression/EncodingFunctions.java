package io.cinder.sql.expression;

import static io.cinder.core.schema.DataType.BIGINT;
import static io.cinder.core.schema.DataType.STRING;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Hashes and encodings of the UTF-8 bytes of a string, as MySQL defines them.
final class EncodingFunctions {
    private static final Map<Long, String> SHA2_ALGORITHMS =
            Map.of(0L, "SHA-256", 224L, "SHA-224", 256L, "SHA-256", 384L, "SHA-384", 512L, "SHA-512");

    private EncodingFunctions() {}

    static void registerFunctions(FunctionLibrary.Registry registry) {
        registry.addFunction("md5", STRING, List.of(STRING), row -> computeDigest("MD5", row.getString(0)));
        registry.addFunction("sha1 sha", STRING, List.of(STRING), row -> computeDigest("SHA-1", row.getString(0)));
        registry.addFunction("sha2", STRING, List.of(STRING, BIGINT), row -> {
            String algorithm = SHA2_ALGORITHMS.get(row.getLong(1));
            return algorithm == null ? null : computeDigest(algorithm, row.getString(0));
        });
        registry.addFunction("to_base64", STRING, List.of(STRING), row -> {
            byte[] bytes = row.getString(0).getBytes(UTF_8);
            StringFunctions.checkLength(4L * Math.ceilDiv(bytes.length, 3));
            return Base64.getEncoder().encodeToString(bytes);
        });
        registry.addFunction("from_base64", STRING, List.of(STRING), row -> decodeBase64(row.getString(0)));
    }

    private static String computeDigest(String algorithm, String text) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance(algorithm).digest(text.getBytes(UTF_8)));
        } catch (NoSuchAlgorithmException failure) {
            throw new IllegalStateException(failure);
        }
    }

    /// Returns null for invalid Base64. There is no binary type, so other bytes than UTF-8 are an error.
    private static @Nullable String decodeBase64(String text) {
        byte[] bytes;
        try {
            bytes = Base64.getDecoder().decode(CharMatcher.anyOf(" \t\r\n").removeFrom(text));
        } catch (IllegalArgumentException _) {
            return null;
        }
        if (!Utf8.isWellFormed(bytes)) {
            throw new CinderException(
                    ErrorCode.INVALID_QUERY,
                    "FROM_BASE64 of text='%.200s' gives bytes that are not UTF-8".formatted(text));
        }
        return new String(bytes, UTF_8);
    }
}
