package io.cinder.format.json;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/// A JSON key reduced to its lower-case letters and digits, for finding the key that it may misspell.
///
/// @param words the parts of `text`, which punctuation or a capital letter separates in the key
public record KeySpelling(String text, List<String> words) {
    private static final Splitter WORD_SPLITTER =
            Splitter.onPattern("[^\\p{L}\\p{Nd}]|(?<=\\p{Ll})(?=\\p{Lu})").omitEmptyStrings();

    private static final CharMatcher VOWELS = CharMatcher.anyOf("aeiou");

    /// Terms of their own, which only look like contractions, as `ttl` does of `title`.
    private static final ImmutableSet<String> ACRONYMS = ImmutableSet.copyOf(
            Splitter.on(' ')
                    .split(
                            "bpm cdn cpc cpm crc crm css csv ctr cvr dns fps ftp gmv gps gst html http jwt ltv mph mrr msrp nps pdf qps rpm rps rrp rss rtt sdk sms sql ssl ssn tcp tld tls tps ttl xml"));

    /// Shorter keys that differ by one letter, such as `id` and `uid`, usually have different meanings.
    private static final int MIN_LENGTH_FOR_EDIT = 3;

    /// So do `date` and `data`.
    private static final int MIN_LENGTH_FOR_SUBSTITUTION = 5;

    public static KeySpelling of(String writtenKey) {
        String key = Normalizer.normalize(writtenKey, Normalizer.Form.NFC);
        var text = new StringBuilder(key.length());
        key.codePoints()
                .filter(Character::isLetterOrDigit)
                .map(Character::toLowerCase)
                .forEach(text::appendCodePoint);
        return new KeySpelling(
                text.toString(),
                WORD_SPLITTER
                        .splitToStream(key)
                        .map(word -> word.toLowerCase(Locale.ROOT))
                        .toList());
    }

    /// Returns whether the spellings are equal, or differ by one added, dropped or replaced letter, or by two swapped
    /// ones, or by contracted words. A different digit means another key, as in `address1` and `address2`.
    public boolean isSimilarTo(KeySpelling other) {
        String shorter = other.text;
        int addedCount = text.length() - shorter.length();
        if (addedCount < 0) {
            return other.isSimilarTo(this);
        }
        if (text.equals(shorter)) {
            return !text.isEmpty();
        }
        if (addedCount > 1) {
            return words.size() == other.words.size()
                    && IntStream.range(0, words.size())
                            .allMatch(index -> isSameOrContracted(other.words.get(index), words.get(index)));
        }
        if (shorter.length() < MIN_LENGTH_FOR_EDIT) {
            return false;
        }
        int index = 0;
        while (index < shorter.length() && text.charAt(index) == shorter.charAt(index)) {
            index++;
        }
        return Character.isLetter(text.charAt(index))
                && (addedCount == 1 ? hasSuffixOf(shorter, index) : isReplacedOrSwapped(shorter, index));
    }

    /// A contraction, such as `amt` or `msg`, has the first letter of its word, and then only some of its consonants,
    /// among them the last.
    private static boolean isSameOrContracted(String contraction, String word) {
        if (contraction.length() < MIN_LENGTH_FOR_EDIT
                || ACRONYMS.contains(contraction)
                || contraction.charAt(0) != word.charAt(0)
                || !CharMatcher.inRange('a', 'z').matchesAllOf(word)) {
            return contraction.equals(word);
        }
        String consonants = VOWELS.removeFrom(word.substring(1));
        int position = 0;
        for (int index = 1; index < contraction.length() - 1 && position >= 0; index++) {
            int match = consonants.indexOf(contraction.charAt(index), position);
            position = match < 0 ? match : match + 1;
        }
        return contraction.equals(word)
                || (position >= 0
                        && position < consonants.length()
                        && consonants.endsWith(contraction.substring(contraction.length() - 1)));
    }

    private boolean isReplacedOrSwapped(String other, int index) {
        if (!Character.isLetter(other.charAt(index))) {
            return false;
        }
        if (hasSuffixOf(other, index + 1)) {
            return text.length() >= MIN_LENGTH_FOR_SUBSTITUTION;
        }
        return text.charAt(index) == other.charAt(index + 1)
                && text.charAt(index + 1) == other.charAt(index)
                && hasSuffixOf(other, index + 2);
    }

    private boolean hasSuffixOf(String other, int fromIndex) {
        int length = other.length() - fromIndex;
        return text.regionMatches(text.length() - length, other, fromIndex, length);
    }
}
