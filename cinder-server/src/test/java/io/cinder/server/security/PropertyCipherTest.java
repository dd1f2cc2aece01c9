package io.cinder.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;

class PropertyCipherTest {
    private static final Map<String, String> PROPERTIES = Map.of("user", "loader", "password", "pässword");

    private final PropertyCipher cipher = new PropertyCipher("the cluster secret");
    private final Map<String, String> encrypted = cipher.encryptValues(PROPERTIES, "password"::equals);

    @Test
    void restoresSecretsOnlyUnderTheSameClusterSecret() {
        assertThat(encrypted).containsEntry("user", "loader").doesNotContainValue("pässword");
        assertThat(new PropertyCipher("the cluster secret").decryptValues(encrypted))
                .isEqualTo(PROPERTIES);
        assertThatThrownBy(() -> new PropertyCipher("another secret").decryptValues(encrypted))
                .hasMessageContainingAll("'password'", "cluster-secret");
    }

    @Test
    void neverDecryptsCiphertextThatAUserStates() {
        Map<String, String> restated = cipher.encryptValues(encrypted, "password"::equals);

        assertThat(cipher.decryptValues(restated)).isEqualTo(encrypted);
        assertThatThrownBy(() -> cipher.decryptValues(Map.of("user", encrypted.get("password"))))
                .hasMessageContaining("Cannot decrypt");
        assertThatThrownBy(() -> cipher.decryptValues(Map.of("user", "encrypted-v1:")))
                .hasMessageContaining("Cannot decrypt");
    }
}
