package io.cinder.load.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class Xxh3StreamTest {
    private final Random random = new Random(1);
    private final byte[] bytes = new byte[4_200];

    @ParameterizedTest
    @ValueSource(ints = {7, 1_023, 1_024, 1_025, 2_048, 2_500, 5_000})
    void equalsTheLibraryAtEveryLength(int partBytes) {
        random.nextBytes(bytes);
        for (int length = 0; length <= bytes.length; length++) {
            var stream = new Xxh3Stream();
            for (int offset = 0; offset <= length; offset += partBytes) {
                stream.addBytes(bytes, offset, Math.min(partBytes, length - offset));
            }

            assertThat(stream.computeHash())
                    .as("length=%d", length)
                    .isEqualTo(Hashing.xxh3_128().hashBytesTo128Bits(bytes, 0, length))
                    .isEqualTo(stream.computeHash());
        }
    }

    @Test
    void addsABlockAlikeWithAndWithoutVectors() {
        random.nextBytes(bytes);
        long[] scalarSums = random.longs(8).toArray();
        long[] vectorSums = scalarSums.clone();

        Xxh3Stream.addBlock(scalarSums, bytes, 3);
        Xxh3Stream.VectorKernel.addBlock(vectorSums, bytes, 3);

        assertThat(vectorSums).isEqualTo(scalarSums);
    }
}
