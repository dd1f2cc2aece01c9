package io.cinder.format;

import com.google.common.primitives.Booleans;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TypeKind;
import io.cinder.core.schema.Values;
import io.cinder.format.convert.BatchFrame;
import io.cinder.format.convert.DefaultWriter;
import io.cinder.format.convert.FieldMapping;
import io.cinder.format.convert.RejectionLog;
import io.cinder.format.convert.StringInterner;
import io.cinder.format.value.InvalidValueException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Converts [BatchFrame]s to batches of a table's columns. A value converts as its text would, except that a number
/// keeps its digits in an exact column. Not thread-safe.
public final class BatchFrameReader {
    private static final Set<TypeKind> INTEGER_KINDS =
            Set.of(TypeKind.TINYINT, TypeKind.SMALLINT, TypeKind.INT, TypeKind.BIGINT);

    private final InputPlan plan;
    private final int[] fieldByColumn;
    private final Iterator<ByteBuffer> frames;
    private final List<StringInterner> interners;
    private final RejectionLog rejections = new RejectionLog();
    private final BitSet rejectedRows = new BitSet();
    private int[] validRows = new int[0];
    private int earlierRowCount;
    private int batchStartRow;

    public BatchFrameReader(InputPlan plan, List<ByteBuffer> frames) {
        this.plan = plan;
        this.frames = frames.iterator();
        fieldByColumn = FieldMapping.matchNames(plan.getOptions().fieldNames(), plan.getColumns())
                .fieldByColumn();
        interners = plan.getColumns().stream().map(_ -> new StringInterner()).toList();
    }

    public boolean hasRemaining() {
        return frames.hasNext();
    }

    /// Replaces the contents of `batch` with the valid rows of the next frames. The last one may exceed `maxRowCount`.
    public void readBatch(ColumnBatch batch, int maxRowCount) {
        startBatch(batch, maxRowCount);
        while (frames.hasNext() && batch.getRowCount() < maxRowCount) {
            appendRows(BatchFrame.decodeFrame(frames.next()), batch);
        }
        batchStartRow = earlierRowCount;
        earlierRowCount += batch.getRowCount();
        if (!rejectedRows.isEmpty()) {
            validRows = IntStream.range(0, batch.getRowCount())
                    .filter(row -> !rejectedRows.get(row))
                    .toArray();
            batch.retainRows(validRows, validRows.length);
        }
    }

    /// Returns the line of a row of the last batch.
    public long getRowLine(int rowIndex) {
        return batchStartRow + (rejectedRows.isEmpty() ? rowIndex : validRows[rowIndex]) + 1L;
    }

    /// Each row of the frames counts as one line.
    public ParseResult getResult() {
        return ParseResult.of(earlierRowCount, rejections, row -> row + 1L, null);
    }

    private void startBatch(ColumnBatch batch, int maxRowCount) {
        batch.clear();
        rejectedRows.clear();
        for (int index = 0; index < interners.size(); index++) {
            if (batch.getVector(index) instanceof StringVector strings) {
                interners.get(index).reset(strings.getDictionary(), maxRowCount);
            }
        }
    }

    private void appendRows(ColumnBatch source, ColumnBatch target) {
        int firstRow = target.getRowCount();
        int rowCount = source.getRowCount();
        target.ensureCapacity(firstRow + rowCount);
        target.setRowCount(firstRow + rowCount);
        for (int index = 0; index < fieldByColumn.length; index++) {
            Column column = plan.getColumns().get(index);
            ColumnVector vector = target.getVector(index);
            if (fieldByColumn[index] == FieldMapping.ABSENT) {
                new DefaultWriter(column, vector).fillRows(firstRow, firstRow + rowCount);
                continue;
            }
            ColumnVector values = source.getVector(fieldByColumn[index]);
            if (fitsUnchanged(values, rowCount, column)) {
                copyValues(values, rowCount, vector, firstRow, interners.get(index));
            } else {
                castValues(values, rowCount, vector, firstRow, column);
            }
        }
    }

    private boolean fitsUnchanged(ColumnVector values, int rowCount, Column column) {
        DataType source = values.getType();
        DataType target = column.type();
        if (source.getPhysicalType() != target.getPhysicalType()
                || (!column.nullable() && values.mayHaveNulls() && Booleans.contains(values.getNulls(), true))) {
            return false;
        }
        return switch (values) {
            case StringVector _ when target.isNested() -> target.includesStoredValues(source);
            case StringVector _ ->
                IntStream.range(0, rowCount).allMatch(row -> values.getStringLength(row) <= target.precision());
            case Int128Vector _ -> source.scale() == target.scale() && source.precision() <= target.precision();
            case LongVector longs -> haveSameUnit(source, target) && fitsRange(longs, rowCount, target);
        };
    }

    private static boolean haveSameUnit(DataType source, DataType target) {
        return source.kind() == target.kind()
                ? source.scale() == target.scale()
                : INTEGER_KINDS.contains(source.kind()) && INTEGER_KINDS.contains(target.kind());
    }

    private boolean fitsRange(LongVector values, int rowCount, DataType target) {
        long min = 0;
        long max = 0;
        for (int row = 0; row < rowCount; row++) {
            long value = values.isNull(row) ? 0 : values.getValues()[row];
            min = Math.min(min, value);
            max = Math.max(max, value);
        }
        try {
            castValue(Values.decodeLong(values.getType(), min), target);
            castValue(Values.decodeLong(values.getType(), max), target);
            return true;
        } catch (InvalidValueException outOfRange) {
            return false;
        }
    }

    private static void copyValues(
            ColumnVector source, int rowCount, ColumnVector target, int firstRow, StringInterner interner) {
        if (source.mayHaveNulls()) {
            System.arraycopy(source.getNulls(), 0, target.getNullsForWrite(), firstRow, rowCount);
        }
        switch (source) {
            case LongVector longs ->
                System.arraycopy(longs.getValues(), 0, ((LongVector) target).getValues(), firstRow, rowCount);
            case Int128Vector wide -> {
                System.arraycopy(wide.getHighWords(), 0, ((Int128Vector) target).getHighWords(), firstRow, rowCount);
                System.arraycopy(wide.getLowWords(), 0, ((Int128Vector) target).getLowWords(), firstRow, rowCount);
            }
            case StringVector strings ->
                internStrings(strings, rowCount, ((StringVector) target).getCodes(), firstRow, interner);
        }
    }

    private static void internStrings(
            StringVector source, int rowCount, int[] codes, int firstRow, StringInterner interner) {
        StringDictionary dictionary = source.getDictionary();
        interner.reviewHitRate(rowCount);
        for (int row = 0; row < rowCount; row++) {
            if (!source.isNull(row)) {
                int code = source.getCodes()[row];
                codes[firstRow + row] = interner.internString(
                        dictionary.getBytes(), dictionary.getOffsets()[code], dictionary.getLength(code));
            }
        }
    }

    private void castValues(ColumnVector source, int rowCount, ColumnVector target, int firstRow, Column column) {
        for (int row = 0; row < rowCount; row++) {
            Object value = source.getObject(row);
            try {
                if (value == null && !column.nullable()) {
                    throw new InvalidValueException("the value is NULL, but the column is NOT NULL");
                }
                target.setObject(firstRow + row, value == null ? null : castValue(value, column.type()));
            } catch (InvalidValueException invalid) {
                rejectRow(firstRow + row, column, value, invalid.getMessage());
            }
        }
    }

    private Object castValue(Object value, DataType type) throws InvalidValueException {
        boolean isExactTarget = INTEGER_KINDS.contains(type.kind()) || type.kind() == TypeKind.DECIMAL;
        // The shortest text of a large floating-point number has other digits than the number.
        return plan.getCaster()
                .castResult(
                        type,
                        value instanceof Boolean || (isExactTarget && value instanceof Number)
                                ? value
                                : Values.convertToText(value));
    }

    private void rejectRow(int row, Column column, @Nullable Object value, String cause) {
        if (!rejectedRows.get(row)) {
            rejectedRows.set(row);
            rejections.addRow(earlierRowCount + row, () -> RejectionLog.Detail.ofValue(column, value, cause));
        }
    }
}
