package io.cinder.format.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class ByteMasksTest {
    @Test
    void vectorAndWordKernelsMatchAByteLoop() {
        Random random = new Random(1);
        byte[] buffer = new byte[2 * ByteMasks.BLOCK_BYTES];
        for (int value = 0; value < 256; value++) {
            int offset = random.nextInt(ByteMasks.BLOCK_BYTES);
            long expected = random.nextLong();
            for (int index = 0; index < ByteMasks.BLOCK_BYTES; index++) {
                buffer[offset + index] =
                        (byte) (((expected >>> index) & 1) == 1 ? value : value ^ (1 << random.nextInt(8)));
            }
            assertThat(ByteMasks.matchByWords(buffer, offset, (byte) value)).isEqualTo(expected);
            assertThat(ByteMasks.matchByte(buffer, offset, (byte) value)).isEqualTo(expected);
        }
    }
}
