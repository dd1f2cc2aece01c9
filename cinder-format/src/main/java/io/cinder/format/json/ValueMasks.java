package io.cinder.format.json;

import static io.cinder.format.scan.ByteMasks.BLOCK_BYTES;
import static io.cinder.format.scan.ByteMasks.markSuccessors;
import static io.cinder.format.scan.ByteMasks.matchByte;
import static jdk.incubator.vector.VectorOperators.AND_NOT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import io.cinder.format.scan.ByteMasks;
import io.cinder.format.scan.IndexScratch;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/// Marks the member values in JSON text that starts outside a string. A value follows a colon and an optional space,
/// does not start with a brace, and ends before the next comma, closing brace or control character outside a string.
///
/// The masks end before the first backslash, malformed string, empty value, or value with a colon or a stray quote. So
/// each value is a valid string or is *bare*: without quotes, and not validated.
///
/// @param count the masks in each array
/// @param skeleton the bytes outside the values
/// @param starts the first byte of each value
/// @param bounds the first byte of each value's text, and the second byte after that text
/// @param bareValues the bare values, each with the byte that follows it
record ValueMasks(int count, long[] skeleton, long[] starts, long[] bounds, long[] bareValues) {
    private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;

    /// The results of the first pass. Element 0 stands for the block before the text.
    ///
    /// @param text the bytes that do not end a value
    /// @param inString each opening quote, and the bytes between it and its closing quote
    private record Tokens(long[] quotes, long[] inString, long[] text, long[] values, long[] errors) {}

    static ValueMasks of(byte[] buffer, int start, int end, IndexScratch scratch) {
        int maxCount = Math.ceilDiv(end - start, BLOCK_BYTES);
        long[][] arrays = scratch.reserveMasks(9, 1 + maxCount + SPECIES.length());
        var tokens = new Tokens(arrays[4], arrays[5], arrays[6], arrays[7], arrays[8]);
        var masks = new ValueMasks(maxCount, arrays[0], arrays[1], arrays[2], arrays[3]);
        markTokens(buffer, start, maxCount, tokens, masks.starts);
        masks.markBounds(tokens);
        tokens.errors[maxCount] |= ~ByteMasks.maskRange(start + (maxCount - 1) * BLOCK_BYTES, end);
        return masks.truncateAtError(tokens.errors);
    }

    /// Counts the bytes that `masks` marks among the first `lengthBytes` of the text.
    int countBytes(long[] masks, int lengthBytes) {
        return ByteMasks.countMarks(masks, Math.min(lengthBytes, count * BLOCK_BYTES));
    }

    /// Computes the masks that depend on all preceding blocks.
    private static void markTokens(byte[] buffer, int start, int count, Tokens tokens, long[] allStarts) {
        tokens.values[0] = 0;
        long inString = 0;
        long values = 0;
        long lastColons = 0;
        long lastSpaces = 0;
        for (int index = 0; index < count; index++) {
            int offset = start + index * BLOCK_BYTES;
            long quotes = matchByte(buffer, offset, (byte) '"');
            tokens.quotes[index + 1] = quotes;
            inString = ByteMasks.computePrefixParity(quotes) ^ (inString >> 63);
            tokens.inString[index + 1] = inString;
            long controls = ByteMasks.matchControlBytes(buffer, offset);
            long errors = matchByte(buffer, offset, (byte) '\\') | (controls & inString);
            long text = inString
                    | ~(matchByte(buffer, offset, (byte) ',') | matchByte(buffer, offset, (byte) '}') | controls);
            tokens.text[index + 1] = text;

            long colons = matchByte(buffer, offset, (byte) ':') & ~inString;
            long afterColons = markSuccessors(colons, lastColons);
            lastColons = colons;
            long spaces = afterColons & matchByte(buffer, offset, (byte) ' ');
            long starts = ((afterColons ^ spaces) | markSuccessors(spaces, lastSpaces))
                    & ~matchByte(buffer, offset, (byte) '{');
            lastSpaces = spaces;
            allStarts[index] = starts;
            // The carry of the addition clears each run of text from its start on.
            values = text & ~(text + (starts | (values >>> 63)));
            tokens.values[index + 1] = values;
            tokens.errors[index + 1] = errors | (colons & values);
        }
    }

    /// Computes the other masks, one block in each lane.
    private void markBounds(Tokens tokens) {
        for (int index = 0; index < count; index += SPECIES.length()) {
            LongVector lastValues = LongVector.fromArray(SPECIES, tokens.values, index);
            LongVector lastQuotes =
                    LongVector.fromArray(SPECIES, tokens.quotes, index).and(lastValues);
            LongVector lastInString = LongVector.fromArray(SPECIES, tokens.inString, index);
            LongVector lastBare = lastValues.lanewise(AND_NOT, lastInString.or(lastQuotes));
            LongVector lastBareEnds = lastBare.lanewise(LSHL, 1).lanewise(AND_NOT, lastValues);

            LongVector values = LongVector.fromArray(SPECIES, tokens.values, index + 1);
            LongVector quotes =
                    LongVector.fromArray(SPECIES, tokens.quotes, index + 1).and(values);
            LongVector inString = LongVector.fromArray(SPECIES, tokens.inString, index + 1);
            LongVector bare = values.lanewise(AND_NOT, inString.or(quotes));
            LongVector bareEnds =
                    bare.lanewise(LSHL, 1).or(lastBare.lanewise(LSHR, 63)).lanewise(AND_NOT, values);
            LongVector stringEnds = quotes.lanewise(AND_NOT, inString)
                    .lanewise(LSHL, 1)
                    .or(lastQuotes.lanewise(AND_NOT, lastInString).lanewise(LSHR, 63));
            LongVector firstBytes = LongVector.fromArray(SPECIES, starts, index);

            values.not().intoArray(skeleton, index);
            bare.or(bareEnds).intoArray(bareValues, index);
            quotes.and(inString)
                    .or(bareEnds)
                    .lanewise(LSHL, 1)
                    .or(lastQuotes.and(lastInString).or(lastBareEnds).lanewise(LSHR, 63))
                    .or(firstBytes.and(bare))
                    .or(stringEnds)
                    .intoArray(bounds, index);
            firstBytes
                    .lanewise(AND_NOT, values)
                    .or(quotes.and(inString).lanewise(AND_NOT, firstBytes))
                    .or(stringEnds.and(LongVector.fromArray(SPECIES, tokens.text, index + 1)))
                    .or(LongVector.fromArray(SPECIES, tokens.errors, index + 1))
                    .intoArray(tokens.errors, index + 1);
        }
    }

    private ValueMasks truncateAtError(long[] errors) {
        int validCount = 1;
        while (validCount < count && errors[validCount] == 0) {
            validCount++;
        }
        long validBytes = (errors[validCount] - 1) & ~errors[validCount];
        skeleton[validCount - 1] &= validBytes;
        bareValues[validCount - 1] &= validBytes;
        return new ValueMasks(validCount, skeleton, starts, bounds, bareValues);
    }
}
