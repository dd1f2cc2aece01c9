package io.cinder.core.batch;

/// The strings that consist of one ASCII prefix and a fixed number of digits, such as SKUs and order numbers.
///
/// Such a string needs no dictionary entry: its code is negative, and holds the number. Codes sort like their strings.
///
/// @param prefix up to 8 bytes, as a little-endian word
public record DigitPattern(long prefix, int prefixLength, int digitCount) {
    /// The code of the number 0.
    public static final int FIRST_CODE = Integer.MIN_VALUE;

    /// Returned for a string that does not match.
    public static final int NO_CODE = 0;

    public int getLength() {
        return prefixLength + digitCount;
    }

    /// Returns the code of a string in a padded buffer, or [#NO_CODE].
    public int findCode(byte[] buffer, int start, int length) {
        if (length != getLength() || (Words.readWord(buffer, start) & Words.maskLowBytes(prefixLength)) != prefix) {
            return NO_CODE;
        }
        int number = 0;
        for (int position = start + prefixLength; position < start + length; position++) {
            int digit = buffer[position] - '0';
            if (digit < 0 || digit > 9) {
                return NO_CODE;
            }
            number = 10 * number + digit;
        }
        return FIRST_CODE + number;
    }

    /// Appends the strings of the first `count` of `codes` to `dictionary`.
    public void addEntries(int[] codes, int count, StringDictionary dictionary) {
        int entryCount = dictionary.getEntryCount();
        int offset = dictionary.getSizeBytes();
        int length = getLength();
        dictionary.ensureCapacity(entryCount + count, offset + count * length);
        byte[] bytes = dictionary.getBytes();
        int[] offsets = dictionary.getOffsets();
        int unusedBits = Byte.SIZE * (Long.BYTES - digitCount);
        for (int index = 0; index < count; index++, offset += length) {
            Words.writeWord(bytes, offset, prefix);
            Words.writeWord(bytes, offset + prefixLength, formatDigits(codes[index] - FIRST_CODE) >>> unusedBits);
            offsets[entryCount + index + 1] = offset + length;
        }
        dictionary.setEntryCount(entryCount + count);
    }

    /// Splits the number into halves, then each of them, and then each pair. The factors divide by 100 and by 10.
    private static long formatDigits(int number) {
        long quads = (number / 10_000) | ((long) (number % 10_000) << Integer.SIZE);
        long hundreds = ((quads * 10_486) >>> 20) & 0x0000_007F_0000_007FL;
        long pairs = hundreds | ((quads - 100 * hundreds) << Short.SIZE);
        long tens = ((pairs * 103) >>> 10) & 0x000F_000F_000F_000FL;
        return Words.ZERO_DIGITS | tens | ((pairs - 10 * tens) << Byte.SIZE);
    }
}
