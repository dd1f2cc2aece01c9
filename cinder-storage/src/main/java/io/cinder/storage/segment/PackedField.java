package io.cinder.storage.segment;

/// The location and the range of one integer in each row of [WordColumns]. Not thread-safe.
///
/// A row stores only the low `bitWidth` bits of its value. They identify it as long as all values span less than
/// `2^bitWidth`, so the minimum need not be known when a row is stored.
final class PackedField {
    private long firstValue;
    private long min;
    private long max;
    private boolean isEmpty = true;
    private int wordIndex;
    private int shift;
    private int bitWidth;

    /// Returns whether the field has no value yet. It then reads as 0.
    boolean isEmpty() {
        return isEmpty;
    }

    /// Sets the value of an empty field, which all earlier rows then have too.
    void setFirstValue(long value) {
        firstValue = value;
        min = value;
        max = value;
        isEmpty = false;
    }

    long getFirstValue() {
        return firstValue;
    }

    long getMin() {
        return min;
    }

    long getMax() {
        return max;
    }

    ValueRange getRange() {
        return new ValueRange(min, max);
    }

    int getWordIndex() {
        return wordIndex;
    }

    int getShift() {
        return shift;
    }

    /// Returns 0 if all rows have the same value.
    int getBitWidth() {
        return bitWidth;
    }

    long getMask() {
        return bitWidth == 0 ? 0 : -1L >>> -bitWidth;
    }

    void setRange(ValueRange range) {
        min = range.min();
        max = range.max();
    }

    void setLocation(int wordIndex, int shift, int bitWidth) {
        this.wordIndex = wordIndex;
        this.shift = shift;
        this.bitWidth = bitWidth;
    }

    long decodeValue(long word) {
        return min + (((word >>> shift) - min) & getMask());
    }
}
