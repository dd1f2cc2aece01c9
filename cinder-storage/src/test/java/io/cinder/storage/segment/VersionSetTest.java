package io.cinder.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class VersionSetTest {
    private final Random random = new Random(1);

    @Test
    void agreesWithBitSet() {
        VersionSet actual = VersionSet.EMPTY;
        BitSet expected = new BitSet();
        for (int step = 0; step < 5_000; step++) {
            int first = random.nextInt(1, 40);
            int last = first + random.nextInt(-1, 8);
            switch (random.nextInt(5)) {
                case 0 -> {
                    actual = actual.subtract(VersionSet.ofRange(first, last));
                    expected.clear(first, last + 1);
                }
                case 1 -> {
                    actual = actual.intersect(VersionSet.ALL.subtract(VersionSet.of(first)));
                    expected.clear(first);
                }
                default -> {
                    actual = actual.union(VersionSet.ofRange(first, last));
                    expected.set(first, last + 1);
                }
            }
            int probe = random.nextInt(50);
            assertThat(actual.contains(probe)).isEqualTo(expected.get(probe));
            assertThat(actual.containsRange(probe, probe + 3L)).isEqualTo(expected.nextClearBit(probe) > probe + 3);
            assertThat(actual.getContiguousVersion()).isEqualTo(expected.nextClearBit(1) - 1L);
            assertThat(VersionSet.fromArray(actual.toArray())).isEqualTo(actual);
        }
    }
}
