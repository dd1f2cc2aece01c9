package io.cinder.format.parquet;

import com.google.common.primitives.Bytes;
import dev.hardwood.internal.reader.Page;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.TypeKind;
import io.cinder.core.schema.Values;
import io.cinder.format.InputChunk;
import io.cinder.format.convert.StringInterner;
import io.cinder.format.value.InvalidValueException;
import io.cinder.format.value.ValueCaster;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/// Converts the values of one Parquet column chunk into vectors. Not thread-safe.
final class ColumnChunkReader {
    /// Receives the rows whose value does not fit.
    interface RejectionHandler {
        void rejectValue(int row, Column column, @Nullable Object value, String cause);
    }

    private final PageStream pages;
    private final SourceType sourceType;
    private final Column column;
    private final ValueCaster caster;
    private final IntegerScaling scaling;
    private final StringInterner interner = new StringInterner();
    private byte[] paddedText = new byte[0];
    private @Nullable Page currentPage;
    private int pageIndex;

    ColumnChunkReader(PageStream pages, SourceType sourceType, Column column, ValueCaster caster) {
        this.pages = pages;
        this.sourceType = sourceType;
        this.column = column;
        this.caster = caster;
        scaling = IntegerScaling.of(sourceType, column.type(), caster.timeZone());
    }

    void startBatch(ColumnVector emptyVector, int maxRowCount) {
        if (emptyVector instanceof StringVector strings) {
            interner.reset(strings.getDictionary(), maxRowCount);
        }
    }

    void readRows(ColumnVector vector, int firstRow, int endRow, RejectionHandler handler) throws IOException {
        interner.reviewHitRate(firstRow);
        int row = firstRow;
        while (row < endRow) {
            if (currentPage == null || pageIndex == currentPage.size()) {
                currentPage = pages.readPage();
                pageIndex = 0;
            }
            int count = Math.min(endRow - row, currentPage.size() - pageIndex);
            convertValues(currentPage, count, vector, row, handler);
            pageIndex += count;
            row += count;
        }
    }

    private void convertValues(Page page, int count, ColumnVector vector, int firstRow, RejectionHandler handler) {
        int[] definitionLevels = page.definitionLevels();
        for (int index = pageIndex, row = firstRow; row < firstRow + count; index++, row++) {
            if (definitionLevels == null || definitionLevels[index] != 0) {
                if (!storeDirectly(page, index, vector, row)) {
                    castValue(page, index, vector, row, handler);
                }
            } else if (column.nullable()) {
                vector.setNull(row);
            } else {
                handler.rejectValue(row, column, null, "the value is NULL, but the column is NOT NULL");
            }
        }
    }

    /// Handles the common pairs of types without allocation. Returns false for any other pair or value.
    private boolean storeDirectly(Page page, int index, ColumnVector vector, int row) {
        if (page instanceof Page.LongPage longs) {
            return storeInteger(longs.get(index), vector, row);
        }
        if (page instanceof Page.IntPage ints) {
            return storeInteger(ints.get(index), vector, row);
        }
        if (page instanceof Page.DoublePage doubles && column.type().kind() == TypeKind.DOUBLE) {
            ((LongVector) vector).getValues()[row] = Values.encodeDouble(doubles.get(index));
            return true;
        }
        return page instanceof Page.ByteArrayPage arrays
                && vector instanceof StringVector strings
                && sourceType.kind() == SourceType.Kind.TEXT
                && storeText(arrays.get(index), strings, row);
    }

    private boolean storeInteger(long value, ColumnVector vector, int row) {
        if (!scaling.acceptsValue(value)) {
            return false;
        }
        ((LongVector) vector).getValues()[row] = scaling.scaleValue(value);
        return true;
    }

    private boolean storeText(byte[] text, StringVector vector, int row) {
        if (text.length > column.type().precision()) {
            return false;
        }
        paddedText = Bytes.ensureCapacity(paddedText, text.length + InputChunk.PADDING_BYTES, text.length);
        System.arraycopy(text, 0, paddedText, 0, text.length);
        int code = interner.internString(paddedText, 0, text.length);
        vector.getCodes()[row] = code;
        return code != StringInterner.INVALID_UTF8;
    }

    private void castValue(Page page, int index, ColumnVector vector, int row, RejectionHandler handler) {
        Object value = null;
        try {
            value = sourceType.decodeValue(page, index);
            vector.setObject(row, caster.castValue(column.type(), value));
        } catch (InvalidValueException exception) {
            handler.rejectValue(row, column, value, exception.getMessage());
        }
    }
}
