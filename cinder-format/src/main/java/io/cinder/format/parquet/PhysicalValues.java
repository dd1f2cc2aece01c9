package io.cinder.format.parquet;

import dev.hardwood.internal.reader.batch.BatchValueForm;
import dev.hardwood.internal.reader.batch.BinaryBatchValues;
import dev.hardwood.internal.reader.batch.PlainBytes;
import dev.hardwood.internal.reader.decode.BinaryPageValues;
import dev.hardwood.internal.reader.decode.PageDecoder;
import dev.hardwood.schema.ColumnSchema;
import org.jspecify.annotations.Nullable;

/// The values of consecutive rows of one page, from index 0. Reused for one column chunk; not thread-safe.
final class PhysicalValues {
    static final int MAX_VALUE_COUNT = 128;

    private final Object array;
    private int @Nullable [] dictionaryIndexes;

    PhysicalValues(ColumnSchema schema) {
        array = BatchValueForm.of(schema).allocate(MAX_VALUE_COUNT);
    }

    /// Returns an array of the column's primitive type, or [BinaryBatchValues].
    Object getArray() {
        return array;
    }

    /// Returns the index of each binary value in its page's dictionary, or null if the page has none.
    int @Nullable [] getDictionaryIndexes() {
        return dictionaryIndexes;
    }

    /// Replaces the values with `count` rows of `page`, whose rows must be requested in order.
    void decodeRows(PageDecoder.DecodedPage page, int firstPageRow, int count) {
        if (!(array instanceof BinaryBatchValues target)) {
            page.numeric().copy(firstPageRow, array, 0, count);
            return;
        }
        BinaryPageValues source = page.binary();
        target.prepareForFill();
        dictionaryIndexes = target.openSegment(source.dictionary());
        if (dictionaryIndexes != null) {
            source.copyIds(firstPageRow, count, dictionaryIndexes, null, null, null, 0);
        } else {
            var bytes = new PlainBytes(target, source.bytes(firstPageRow, firstPageRow + count));
            source.copyPlain(
                    firstPageRow, count, target.fillStarts(), target.fillEnds(), target.fillBufferIds(), 0, bytes);
        }
    }
}
