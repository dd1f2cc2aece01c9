package io.cinder.load.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.Fingerprint;
import io.cinder.format.InputDialect;
import io.cinder.format.InputOptions;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FingerprintHasherTest {
    /// Stored labels depend on this value. It comes from `XXH3_128bits` of the reference C library.
    @Test
    void keepsVersionOneStableForDefaultOptions() {
        var hasher = new FingerprintHasher(
                InputOptions.parse(Map.of(), InputDialect.NATIVE).getCanonicalForm());
        byte[] payload = "1,a\n".repeat(1_000).getBytes(UTF_8);
        hasher.addPayload(payload, 0, 7);
        hasher.addPayload(payload, 7, payload.length - 7);
        assertThat(hasher.getFingerprint()).isEqualTo(new Fingerprint(1, 0x3FB985F8A059B129L, 0xC6077AA7BBC8285CL));
    }
}
