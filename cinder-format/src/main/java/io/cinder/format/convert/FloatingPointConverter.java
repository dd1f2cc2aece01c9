package io.cinder.format.convert;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import ch.randelshofer.fastdoubleparser.JavaFloatParser;
import io.cinder.core.batch.LongVector;
import io.cinder.core.schema.TypeKind;
import io.cinder.core.schema.Values;
import io.cinder.format.scan.ByteSearch;

/// Converts finite decimal numbers to FLOAT or DOUBLE.
final class FloatingPointConverter implements FastConverter {
    /// The shortest text that identifies a double has at most 24 characters.
    private static final int MAX_LENGTH_BYTES = 32;

    private final LongVector vector;
    private final boolean singlePrecision;
    private final boolean pointIsSeparator;

    FloatingPointConverter(LongVector vector, char separator) {
        this.vector = vector;
        this.singlePrecision = vector.getType().kind() == TypeKind.FLOAT;
        this.pointIsSeparator = separator == '.';
    }

    @Override
    public int convertFields(FieldBlock block) {
        long[] values = vector.getValues();
        int deferredCount = 0;
        for (int row = 0; row < block.rowCount(); row++) {
            double value = parseNumber(block.buffer(), block.getStart(row), block.getEnd(row));
            if (Double.isFinite(value)) {
                values[block.firstRow() + row] = Values.encodeDouble(value);
            } else {
                block.deferredRows()[deferredCount++] = row;
            }
        }
        return deferredCount;
    }

    private double parseNumber(byte[] buffer, int start, int end) {
        // The library also accepts Java's hexadecimal and suffixed literals, so the syntax is checked first.
        if (end <= start
                || end - start > MAX_LENGTH_BYTES
                || !pointIsSeparator
                || ByteSearch.skipNumber(buffer, start, end) != end) {
            return Double.NaN;
        }
        return singlePrecision
                ? JavaFloatParser.parseFloat(buffer, start, end - start)
                : JavaDoubleParser.parseDouble(buffer, start, end - start);
    }
}
