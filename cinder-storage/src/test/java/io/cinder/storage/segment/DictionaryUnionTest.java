package io.cinder.storage.segment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.batch.StringDictionary;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DictionaryUnionTest {
    @Test
    void distinguishesStringsThatDifferInOneByteOrInTrailingZeroBytes() {
        var random = new SplittableRandom(1);
        var union = new DictionaryUnion(new DictionarySorter(new RadixSorter()));
        Map<String, Integer> codesByString = new HashMap<>();
        for (int sourceIndex = 0; sourceIndex < 20; sourceIndex++) {
            var source = new StringDictionary();
            int[] expectedCodes = new int[random.nextInt(3000)];
            for (int index = 0; index < expectedCodes.length; index++) {
                byte[] bytes = new byte[random.nextInt(20)];
                if (bytes.length > 0) {
                    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(128);
                }
                source.addEntry(bytes, 0, bytes.length);
                expectedCodes[index] =
                        codesByString.computeIfAbsent(new String(bytes, UTF_8), _ -> codesByString.size());
            }
            assertThat(union.addEntries(source)).isEqualTo(expectedCodes);
        }
        codesByString.forEach(
                (string, code) -> assertThat(union.getEntries().getString(code)).isEqualTo(string));
    }
}
