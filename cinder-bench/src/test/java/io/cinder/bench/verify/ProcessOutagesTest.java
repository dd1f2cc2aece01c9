package io.cinder.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProcessOutagesTest {
    @Test
    void coversOnlyTheVictimFromItsFaultUntilItIsBack() {
        var outages = new ProcessOutages();
        outages.startOutage("node-1", 100);
        assertThat(outages.overlapsOutage("node-1", 90, 110)).isTrue();
        assertThat(outages.overlapsOutage("node-1", 80, 90)).isFalse();

        outages.endOutage("node-1", 200);
        assertThat(outages.overlapsOutage("node-1", 190, 210)).isTrue();
        assertThat(outages.overlapsOutage("node-1", 80, 90)).isFalse();
        assertThat(outages.overlapsOutage("node-1", 201, 210)).isFalse();
        assertThat(outages.overlapsOutage("node-2", 90, 210)).isFalse();
    }
}
