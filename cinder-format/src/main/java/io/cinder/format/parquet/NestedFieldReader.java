package io.cinder.format.parquet;

import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.json.InvalidJsonException;
import io.cinder.core.json.JsonBuffer;
import io.cinder.core.json.JsonCanonicalizer;
import io.cinder.core.schema.Column;
import io.cinder.format.convert.StringInterner;
import io.cinder.format.value.InvalidValueException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Converts a list, map or struct into canonical text. A row can span pages, so it converts a few rows ahead.
final class NestedFieldReader implements FieldReader {
    /// Each nested column holds about this much, and one more row.
    private static final int MAX_PREPARED_BYTES = 16 << 10;

    /// The assembled text, its canonical form and the prepared rows, in arrays that double.
    private static final int COPY_COUNT = 6;

    /// @param start the offset in `preparedText`, which equals `end` if the value is NULL or invalid
    private record PreparedRow(int start, int end, @Nullable String rejectionCause) {}

    private final ValueAssembler assembler;
    private final Column column;
    private final JsonCanonicalizer canonicalizer;
    private final ScratchSpace scratch;
    private final StringInterner interner = new StringInterner();
    private final JsonBuffer preparedText = new JsonBuffer();
    private final List<PreparedRow> preparedRows = new ArrayList<>();
    private int nextRowIndex;
    private long remainingRowCount;
    private long chargedBytes;

    NestedFieldReader(
            ValueAssembler assembler,
            Column column,
            JsonCanonicalizer canonicalizer,
            long rowCount,
            ScratchSpace scratch) {
        this.assembler = assembler;
        this.column = column;
        this.canonicalizer = canonicalizer;
        this.remainingRowCount = rowCount;
        this.scratch = scratch;
    }

    @Override
    public void startBatch(ColumnVector emptyVector, int maxRowCount) {
        interner.reset(((StringVector) emptyVector).getDictionary(), maxRowCount);
    }

    @Override
    public int prepareRows() throws IOException {
        if (nextRowIndex == preparedRows.size()) {
            nextRowIndex = 0;
            preparedRows.clear();
            preparedText.truncate(0);
            for (;
                    remainingRowCount > 0
                            && preparedRows.size() < PhysicalValues.MAX_VALUE_COUNT
                            && preparedText.getLength() < MAX_PREPARED_BYTES;
                    remainingRowCount--) {
                preparedRows.add(prepareRow());
            }
            if (remainingRowCount == 0) {
                assembler.checkEnd();
            }
            long addedBytes = Math.max(0, (long) COPY_COUNT * preparedText.getLength() - chargedBytes);
            scratch.addBytes(addedBytes);
            chargedBytes += addedBytes;
        }
        return preparedRows.size() - nextRowIndex;
    }

    private PreparedRow prepareRow() throws IOException {
        int start = preparedText.getLength();
        try {
            JsonBuffer text = assembler.assembleRow();
            if (text != null) {
                JsonBuffer canonical = canonicalizer.convertBytes(text.getBytes(), 0, text.getLength());
                preparedText.appendBytes(canonical.getBytes(), 0, canonical.getLength());
            }
            return new PreparedRow(start, preparedText.getLength(), null);
        } catch (InvalidValueException | InvalidJsonException invalid) {
            return new PreparedRow(start, start, invalid.getMessage());
        }
    }

    @Override
    public long getMaxStringBytes(int rowCount) {
        return (long) preparedRows.get(nextRowIndex + rowCount - 1).end()
                - preparedRows.get(nextRowIndex).start();
    }

    @Override
    public void readRows(ColumnVector vector, int firstRow, int endRow, RejectionHandler handler) {
        interner.reviewHitRate(endRow - firstRow);
        for (int row = firstRow; row < endRow; row++) {
            PreparedRow prepared = preparedRows.get(nextRowIndex++);
            if (prepared.rejectionCause() != null) {
                handler.rejectValue(row, column, null, prepared.rejectionCause());
            } else if (prepared.start() == prepared.end()) {
                FieldReader.writeNull(column, vector, row, handler);
            } else {
                ((StringVector) vector).getCodes()[row] = interner.internString(
                        preparedText.getBytes(), prepared.start(), prepared.end() - prepared.start());
            }
        }
    }
}
