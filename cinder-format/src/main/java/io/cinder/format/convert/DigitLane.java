package io.cinder.format.convert;

import io.cinder.core.batch.Words;
import java.util.Arrays;

/// The constants with which a [TileConverter] converts and validates a [LaneTemplate]. Each is one word of a vector.
///
/// A *gap* is the length of a field plus one, in each byte of a word.
///
/// @param distances from each byte to the end of the field
/// @param zeros subtracting them gives the digits, and 0 for a required character
/// @param fillers the digits of the bytes that precede the field
/// @param pairFactors a multiplication by these, and then by the other factors, adds the weighted lower half of each
///     element to its upper half
/// @param markerDigits those of `\N`, which is NULL if the field has `markerGap`
/// @param nullGap any field with this gap is NULL
/// @param nullValue the result for NULL
record DigitLane(
        long distances,
        long zeros,
        long fillers,
        long maxDigits,
        long pairFactors,
        long quadFactors,
        long laneFactor,
        long markerDigits,
        long markerGap,
        long nullGap,
        int nullValue) {
    /// The result for NULL in the last lane of a field. Its other lanes give 0.
    static final int NULL_VALUE = Integer.MIN_VALUE;

    /// Unlike a gap or a repeated character, its bytes differ.
    static final long NO_MATCH = 1;

    /// Not below any gap.
    static final byte UNUSED_DISTANCE = Byte.MAX_VALUE;

    static final DigitLane UNUSED =
            new DigitLane(Words.broadcastByte(UNUSED_DISTANCE), 0, 0, 0, 0, 0, 0, 0, NO_MATCH, NO_MATCH, 0);

    /// Stands for a required byte that precedes the field.
    private static final int MISSING_DIGIT = Byte.MAX_VALUE;

    static DigitLane of(LaneTemplate template, NullRule rule, boolean isLast) {
        String marker = FieldMarkers.DEFAULT_NULL_MARKER;
        int[] radices = new int[Long.BYTES];
        Arrays.fill(radices, 1);
        long distances =
                UNUSED.distances & ~Words.maskLowBytes(template.maxima().length());
        long zeros = 0;
        long fillers = 0;
        long maxDigits = 0;
        long markerDigits = 0;
        for (int index = 0; index < template.maxima().length(); index++) {
            char maximum = template.maxima().charAt(index);
            int distance = template.distance() - index;
            long zero = template.isDigit(maximum) ? '0' : maximum;
            long filler = index < template.optionalCount() ? 0 : MISSING_DIGIT;
            long markerDigit = distance > marker.length() ? filler : marker.charAt(marker.length() - distance) - zero;
            radices[index] = template.getRadix(maximum);
            int shift = Byte.SIZE * index;
            distances |= (long) distance << shift;
            zeros |= zero << shift;
            fillers |= filler << shift;
            maxDigits |= Math.min(maximum - zero, radices[index] - 1) << shift;
            markerDigits |= (markerDigit & 0xFF) << shift;
        }
        return new DigitLane(
                distances,
                zeros,
                fillers,
                maxDigits,
                computeFactors(radices, 1),
                computeFactors(radices, 2),
                computeFactors(radices, 4),
                markerDigits,
                rule.nullable() ? Words.broadcastByte(marker.length() + 1) : NO_MATCH,
                rule.nullable() ? Words.broadcastByte((rule.emptyIsNull() ? 0 : FieldTable.NULL_LENGTH) + 1) : NO_MATCH,
                isLast ? NULL_VALUE : 0);
    }

    /// Returns that of the first byte.
    int getDistance() {
        return (int) distances & 0xFF;
    }

    /// Returns the factors for elements whose halves have `halfBytes` each.
    private static long computeFactors(int[] radices, int halfBytes) {
        long factors = 0;
        for (int start = 0; start < Long.BYTES; start += 2 * halfBytes) {
            long weight = 1;
            for (int index = start + halfBytes; index < start + 2 * halfBytes; index++) {
                weight *= radices[index];
            }
            factors |= (1 + (weight << (Byte.SIZE * halfBytes))) << (Byte.SIZE * start);
        }
        return factors;
    }
}
