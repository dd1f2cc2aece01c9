package io.cinder.format.convert;

/// Where a kernel reads one word of a field.
enum WordPosition {
    FIRST(0, 1),
    SECOND(0, 1 + Long.BYTES),
    TIME_OF_DAY(0, 2 + DateTimeConverter.DATE_LENGTH),
    FRACTION_OF_SECOND(0, 1 + DateTimeConverter.DATETIME_LENGTH),
    LAST(1, -Long.BYTES),
    SECOND_TO_LAST(1, -2 * Long.BYTES);

    /// 0 for the offset before the field, and 1 for its end.
    final int boundIndex;

    /// From that bound to the word.
    final int distance;

    WordPosition(int boundIndex, int distance) {
        this.boundIndex = boundIndex;
        this.distance = distance;
    }
}
