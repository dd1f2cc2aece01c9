package io.cinder.tools.cluster;

import io.cinder.server.security.PasswordHash;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;

/// The secrets of a cluster.
public record ClusterCredentials(String clusterSecret, String rootPassword) {
    private static final int SECRET_BYTES = 16;

    public static ClusterCredentials generateRandom() {
        return generateForSecret(generateSecret());
    }

    public static ClusterCredentials generateForSecret(String clusterSecret) {
        return new ClusterCredentials(clusterSecret, generateSecret());
    }

    /// Returns the settings that every process needs. They do not contain the password.
    public Map<String, String> toSettings() {
        return new TreeMap<>(Map.of(
                "cluster-secret",
                clusterSecret,
                "root-password-hash",
                PasswordHash.create(rootPassword, clusterSecret).toString()));
    }

    private static String generateSecret() {
        byte[] bytes = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }
}
