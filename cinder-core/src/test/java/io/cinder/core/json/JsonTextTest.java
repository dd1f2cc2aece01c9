package io.cinder.core.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JsonTextTest {
    private static final int[] CHARACTERS =
            "[]{},:\"\\|a\n\u0001é😀".codePoints().toArray();

    private final Random random = new Random(1);

    @Test
    void findsEachElementWhateverItsStringsContain() throws InvalidJsonException {
        for (int round = 0; round < 5_000; round++) {
            List<String> elements = Stream.generate(() -> createValue(3))
                    .limit(random.nextInt(4))
                    .toList();
            String array = "[" + String.join(",", elements) + "]";
            byte[] text = JsonText.encodePadded(array);

            assertThat(JsonCanonicalizer.forJson().convertText(array)).isEqualTo(array);
            assertThat(JsonText.countItems(text, 0)).isEqualTo(elements.size());
            for (int index = 0; index < elements.size(); index++) {
                int start = JsonText.findItem(text, 0, index);
                assertThat(new String(text, start, JsonText.skipValue(text, start) - start, UTF_8))
                        .isEqualTo(elements.get(index));
            }
        }
    }

    @Test
    void decodesWhatItEncodes() {
        for (int round = 0; round < 1_000; round++) {
            String characters = createCharacters();
            var text = new JsonBuffer();
            text.appendString(characters);
            assertThat(JsonText.decodeText(text.getBytes(), 0, text.getLength()))
                    .isEqualTo(characters);
        }
    }

    private String createValue(int maxDepth) {
        IntStream items = IntStream.range(0, random.nextInt(4));
        return switch (random.nextInt(maxDepth == 0 ? 3 : 5)) {
            case 0 -> "null";
            case 1 -> Long.toString(random.nextLong() >> random.nextInt(Long.SIZE));
            case 2 -> quoteString(createCharacters());
            case 3 -> items.mapToObj(_ -> createValue(maxDepth - 1)).collect(Collectors.joining(",", "[", "]"));
            default ->
                items.mapToObj(index -> quoteString(createCharacters() + index) + ":" + createValue(maxDepth - 1))
                        .collect(Collectors.joining(",", "{", "}"));
        };
    }

    private String createCharacters() {
        int[] codePoints = random.ints(random.nextInt(20), 0, 2 * CHARACTERS.length)
                .map(index -> index < CHARACTERS.length ? CHARACTERS[index] : 'x')
                .toArray();
        return new String(codePoints, 0, codePoints.length);
    }

    private static String quoteString(String characters) {
        var text = new JsonBuffer();
        text.appendString(characters);
        return text.toString();
    }
}
