package io.cinder.format;

import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Seeded text for property tests.
final class RandomText {
    private RandomText() {}

    static String pickOne(Random random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    static String joinTokens(Random random, int maxCount, String... tokens) {
        return Stream.generate(() -> pickOne(random, tokens))
                .limit(random.nextInt(maxCount + 1))
                .collect(Collectors.joining());
    }

    /// Inserts, replaces or deletes one character.
    static String mutateText(Random random, String text, String alphabet) {
        int index = random.nextInt(text.length() + 1);
        String insertion =
                random.nextInt(4) == 0 ? "" : String.valueOf(alphabet.charAt(random.nextInt(alphabet.length())));
        return text.substring(0, index)
                + insertion
                + text.substring(Math.min(index + random.nextInt(2), text.length()));
    }
}
