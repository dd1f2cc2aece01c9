package io.cinder.format.parquet;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.hardwood.internal.reader.batch.BinaryBatchValues;
import dev.hardwood.internal.reader.decode.PageDecoder;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.TypeKind;
import io.cinder.core.schema.Values;
import io.cinder.format.InputChunk;
import io.cinder.format.convert.StringInterner;
import io.cinder.format.convert.UntypedFields;
import io.cinder.format.value.InvalidValueException;
import io.cinder.format.value.ValueCaster;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// Converts the values of one Parquet column chunk into vectors. Not thread-safe.
final class ColumnChunkReader implements FieldReader {
    /// Bounds the memory, and the cost per batch, of a large dictionary.
    private static final int MAX_KNOWN_CODE_COUNT = 1 << 15;

    /// Each column keeps a buffer of this size, and a table can have thousands.
    private static final int MAX_REUSED_TEXT_BYTES = 2 << 10;

    private final ColumnPages pages;
    private final PhysicalValues values;
    private final SourceType sourceType;
    private final Column column;
    private final ValueCaster caster;
    private final IntegerScaling scaling;
    private final StringInterner interner = new StringInterner();
    /// By index in the chunk's dictionary, the string's code in the current batch plus one, or 0.
    private int[] knownCodes = new int[0];
    private byte[] paddedText = new byte[0];
    private PageDecoder.@Nullable DecodedPage currentPage;
    private int pageIndex;

    ColumnChunkReader(
            ColumnPages pages, PhysicalValues values, SourceType sourceType, Column column, ValueCaster caster) {
        this.pages = pages;
        this.values = values;
        this.sourceType = sourceType;
        this.column = column;
        this.caster = caster;
        scaling = IntegerScaling.of(sourceType, column.type(), caster.timeZone());
    }

    @Override
    public void startBatch(ColumnVector emptyVector, int maxRowCount) {
        if (emptyVector instanceof StringVector strings) {
            interner.reset(strings.getDictionary(), maxRowCount);
            Arrays.fill(knownCodes, 0);
        }
    }

    @Override
    public int prepareRows() throws IOException {
        if (currentPage == null || pageIndex == currentPage.size()) {
            // The page may be too large to keep beside the next one.
            currentPage = null;
            currentPage = pages.readPage();
            pageIndex = 0;
        }
        return currentPage.size() - pageIndex;
    }

    @Override
    public long getMaxStringBytes(int rowCount) {
        return values.getMaxStringBytes(requireNonNull(currentPage), pageIndex, rowCount);
    }

    @Override
    public void readRows(ColumnVector vector, int firstRow, int endRow, RejectionHandler handler) {
        interner.reviewHitRate(endRow - firstRow);
        convertValues(requireNonNull(currentPage), endRow - firstRow, vector, firstRow, handler);
        pageIndex += endRow - firstRow;
    }

    private void convertValues(
            PageDecoder.DecodedPage page, int count, ColumnVector vector, int firstRow, RejectionHandler handler) {
        values.decodeRows(page, pageIndex, count);
        Object array = values.getArray();
        int[] definitionLevels = page.definitionLevels();
        boolean isStored =
                vector instanceof LongVector longs && storeIntegers(array, count, longs.getValues(), firstRow);
        if (isStored && definitionLevels == null) {
            return;
        }
        int[] dictionaryIndexes = values.getDictionaryIndexes();
        for (int index = 0, row = firstRow; index < count; index++, row++) {
            if (definitionLevels == null || definitionLevels[pageIndex + index] != 0) {
                if (isStored || (dictionaryIndexes != null && storeKnownCode(dictionaryIndexes[index], vector, row))) {
                    continue;
                }
                if (!storeDirectly(array, index, vector, row)) {
                    castValue(index, vector, row, handler);
                } else if (dictionaryIndexes != null) {
                    rememberCode(dictionaryIndexes[index], ((StringVector) vector).getCodes()[row]);
                }
            } else {
                FieldReader.writeNull(column, vector, row, handler);
            }
        }
    }

    /// Returns whether `array` holds integers that all fit, including the arbitrary ones of NULL rows.
    private boolean storeIntegers(Object array, int count, long[] target, int firstRow) {
        if (array instanceof long[] longs) {
            System.arraycopy(longs, 0, target, firstRow, count);
        } else if (array instanceof int[] ints) {
            for (int index = 0; index < count; index++) {
                target[firstRow + index] = ints[index];
            }
        } else {
            return false;
        }
        return scaling.scaleValues(target, firstRow, firstRow + count);
    }

    private boolean storeKnownCode(int dictionaryIndex, ColumnVector vector, int row) {
        if (Integer.compareUnsigned(dictionaryIndex, knownCodes.length) >= 0 || knownCodes[dictionaryIndex] == 0) {
            return false;
        }
        ((StringVector) vector).getCodes()[row] = knownCodes[dictionaryIndex] - 1;
        return true;
    }

    private void rememberCode(int dictionaryIndex, int code) {
        if (dictionaryIndex < MAX_KNOWN_CODE_COUNT) {
            knownCodes = Ints.ensureCapacity(knownCodes, dictionaryIndex + 1, dictionaryIndex / 2);
            knownCodes[dictionaryIndex] = code + 1;
        }
    }

    /// Handles the common pairs of types without allocation. Returns false for any other pair or value.
    private boolean storeDirectly(Object array, int index, ColumnVector vector, int row) {
        if (array instanceof long[] longs) {
            return storeInteger(longs[index], vector, row);
        }
        if (array instanceof int[] ints) {
            return storeInteger(ints[index], vector, row);
        }
        if (array instanceof double[] doubles && column.type().kind() == TypeKind.DOUBLE) {
            ((LongVector) vector).getValues()[row] = Values.encodeDouble(doubles[index]);
            return true;
        }
        return array instanceof BinaryBatchValues binary
                && vector instanceof StringVector strings
                && sourceType.kind() == SourceType.Kind.TEXT
                && !column.type().isNested()
                && storeText(binary.buffer(index), binary.start(index), binary.end(index), strings, row);
    }

    private boolean storeInteger(long value, ColumnVector vector, int row) {
        if (!scaling.acceptsValue(value)) {
            return false;
        }
        ((LongVector) vector).getValues()[row] = scaling.scaleValue(value);
        return true;
    }

    private boolean storeText(byte[] buffer, int start, int end, StringVector vector, int row) {
        int length = end - start;
        if (length > column.type().precision()) {
            return false;
        }
        int code = end <= buffer.length - InputChunk.PADDING_BYTES
                ? interner.internString(buffer, start, length)
                : interner.internString(copyWithPadding(buffer, start, length), 0, length);
        vector.getCodes()[row] = code;
        return code != StringInterner.INVALID_UTF8;
    }

    private byte[] copyWithPadding(byte[] buffer, int start, int length) {
        byte[] padded = Bytes.ensureCapacity(
                paddedText, length + InputChunk.PADDING_BYTES, Math.min(length, MAX_REUSED_TEXT_BYTES));
        paddedText = length <= MAX_REUSED_TEXT_BYTES ? padded : paddedText;
        System.arraycopy(buffer, start, padded, 0, length);
        return padded;
    }

    private void castValue(int index, ColumnVector vector, int row, RejectionHandler handler) {
        Object value = null;
        try {
            value = sourceType.decodeValue(values, index);
            if (column.type().equals(UntypedFields.TYPE) && !(value instanceof String || value instanceof Boolean)) {
                UntypedFields.setTypedValue((StringVector) vector, row, caster.convertToLocal(value));
            } else {
                vector.setObject(row, caster.castValue(column.type(), value));
            }
        } catch (InvalidValueException exception) {
            handler.rejectValue(row, column, value, exception.getMessage());
        }
    }
}
