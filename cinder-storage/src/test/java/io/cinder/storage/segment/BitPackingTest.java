package io.cinder.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BitPackingTest {
    @Test
    void unpacksEveryWidthAndCount() {
        var random = new Random(1);
        for (int bitWidth = 1; bitWidth <= 56; bitWidth++) {
            for (int count : new int[] {1, 7, 8, 9, 33, 301, 1024}) {
                long[] expected = random.longs(count, -5, (1L << bitWidth) - 5).toArray();
                var output = new ByteWriter();
                output.writeByte(0);
                BitPacking.packValues(
                        Arrays.copyOf(expected, count + BitPacking.PADDING_COUNT), count, -5, bitWidth, output);
                byte[] bytes = Arrays.copyOf(output.reserveBytes(0), output.getPosition() + random.nextInt(8, 80));
                long[] actual = new long[count];
                BitPacking.unpackValues(bytes, 1, count, -5, bitWidth, actual, 0);
                assertThat(actual).as("bitWidth=%d, count=%d", bitWidth, count).isEqualTo(expected);
            }
        }
    }
}
