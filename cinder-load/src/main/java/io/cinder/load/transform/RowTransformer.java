package io.cinder.load.transform;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.error.CinderException;
import io.cinder.core.schema.Column;
import io.cinder.format.ParseResult;
import io.cinder.format.convert.RejectionLog;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.StringLimit;
import io.cinder.sql.expression.Vectors;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/// Applies a [RowMapping] to the batches of one chunk. A row whose expression fails, or whose result does not fit
/// its column exactly, is rejected like an invalid field. Not thread-safe.
public final class RowTransformer {
    /// The limit for the strings of a slice of several rows. It counts each byte three times.
    private static final long MAX_SLICE_STRING_BYTES = 12 << 20;

    /// Limits the results of the assignments of a slice, which need no input.
    private static final int MAX_SLICE_VALUE_COUNT = 1 << 19;

    /// Supplies the extra columns that the expressions read.
    @FunctionalInterface
    public interface ExtraColumnSource {
        /// Writes the values for `rowCount` rows of the parsed batch from `startRow` on.
        void fillVector(Column column, ColumnVector vector, int startRow, int rowCount);
    }

    @FunctionalInterface
    public interface SliceConsumer {
        /// @param parsedRowOf returns the index in the parsed batch of one of `tableRows`
        void addRows(ColumnBatch tableRows, IntUnaryOperator parsedRowOf);
    }

    private final TransformPlan plan;
    private final FieldConverter converter;
    private final ExtraColumnSource extraColumnSource;
    private final @Nullable ChangeLayout changeLayout;
    private final @Nullable PartitionFilter partitionFilter;
    private final RejectionLog rejections = new RejectionLog();
    private Runnable checkActive = () -> {};
    private LongConsumer stringMemory = _ -> {};
    private long unselectedRowCount;
    private long computedStringBytes;

    RowTransformer(
            TransformPlan plan,
            FieldConverter converter,
            ExtraColumnSource extraColumnSource,
            @Nullable ChangeLayout changeLayout,
            @Nullable PartitionFilter partitionFilter) {
        this.changeLayout = changeLayout;
        this.plan = plan;
        this.converter = converter;
        this.extraColumnSource = extraColumnSource;
        this.partitionFilter = partitionFilter;
    }

    /// @param activityCheck ends a slow expression by throwing, once the load has ended and on every later call
    public void setActivityCheck(Runnable activityCheck) {
        checkActive = activityCheck;
    }

    /// @param memory gets the size of the current slice's strings before they are allocated, and may throw
    public void setStringMemory(LongConsumer memory) {
        stringMemory = memory;
    }

    /// Passes the table rows for `parsedRows` to `consumer`, in as many slices as the memory of the expressions needs.
    /// They may share memory with `parsedRows`.
    public void transformBatch(
            ColumnBatch parsedRows, IntToLongFunction lineOfParsedRow, Consumer<ColumnBatch> consumer) {
        transformSlices(parsedRows, lineOfParsedRow, (tableRows, _) -> consumer.accept(tableRows));
    }

    /// Like [#transformBatch], for a consumer that needs the origin of each row.
    public void transformSlices(ColumnBatch parsedRows, IntToLongFunction lineOfParsedRow, SliceConsumer consumer) {
        ColumnBatch rows = appendExtraColumns(parsedRows, 0);
        int maxSliceRowCount = plan.assignments().isEmpty()
                ? rows.getRowCount()
                : Math.ceilDiv(MAX_SLICE_VALUE_COUNT, plan.assignments().size());
        int sliceRowCount = maxSliceRowCount;
        int startRow = 0;
        while (startRow < rows.getRowCount()) {
            checkActive.run();
            int rowCount = Math.min(sliceRowCount, rows.getRowCount() - startRow);
            StringLimit stringLimit = createStringLimit(rowCount);
            SliceTransformer slice = createSlice(rows, lineOfParsedRow, startRow, rowCount, stringLimit);
            ColumnBatch tableRows;
            try {
                tableRows = slice.transformRows(changeLayout, partitionFilter);
            } catch (CinderException failure) {
                if (rowCount == 1 || !stringLimit.isExceeded()) {
                    throw failure;
                }
                sliceRowCount = rowCount / 2;
                continue;
            }
            rejections.addAll(slice.getRejections());
            unselectedRowCount += slice.getUnselectedRowCount();
            computedStringBytes += stringLimit.getTotalBytes();
            int firstRow = startRow;
            consumer.addRows(tableRows, row -> firstRow + slice.getInputRow(row));
            startRow += rowCount;
            // A few long rows must not leave all later slices small.
            if (stringLimit.getTotalBytes() < MAX_SLICE_STRING_BYTES / 4) {
                sliceRowCount = (int) Math.min(2L * sliceRowCount, maxSliceRowCount);
            }
        }
    }

    /// Applies the preceding filter as a [RowExclusion]. A row without `invalidColumns` is a deletion whose values
    /// are all defined, so the filter after the assignments may exclude it too.
    public boolean excludeRow(ColumnBatch parsedRows, int row, BitSet invalidColumns) {
        Expression filter = plan.precedingFilter();
        boolean appliesBothFilters = invalidColumns.isEmpty() && plan.filter() != null;
        if (!appliesBothFilters
                && (filter == null || filter.streamColumnIndexes().anyMatch(invalidColumns::get))) {
            return false;
        }
        ColumnBatch rows = appendExtraColumns(Vectors.gatherRows(parsedRows, new int[] {row}), row);
        SliceTransformer slice = createSlice(rows, _ -> 0, 0, 1, createStringLimit(1));
        slice.applyPrecedingFilter();
        if (appliesBothFilters) {
            slice.applyAssignmentsAndFilter();
        }
        unselectedRowCount += slice.getUnselectedRowCount();
        return slice.getUnselectedRowCount() > 0;
    }

    /// Adds the rows that this transformer rejected to the result of parsing the same chunk.
    public ParseResult mergeResult(ParseResult parsed) {
        return parsed.addRejections(rejections);
    }

    /// Returns the rows that this transformer rejected, by line.
    public RejectionLog getRejections() {
        return rejections;
    }

    /// Returns whether the strings of all slices so far exceed what one batch may compute.
    public boolean hasExceededStringLimit() {
        return computedStringBytes > StringLimit.MAX_SIZE_BYTES;
    }

    public long getUnselectedRowCount() {
        return unselectedRowCount;
    }

    private StringLimit createStringLimit(int rowCount) {
        return new StringLimit(rowCount == 1 ? StringLimit.MAX_SIZE_BYTES : MAX_SLICE_STRING_BYTES, stringMemory);
    }

    private SliceTransformer createSlice(
            ColumnBatch rows, IntToLongFunction lineOfRow, int startRow, int rowCount, StringLimit stringLimit) {
        return new SliceTransformer(
                plan,
                new LoadKernels(converter, stringLimit),
                checkActive,
                rowCount == rows.getRowCount()
                        ? rows
                        : Vectors.gatherRows(rows, Vectors.createRange(startRow, startRow + rowCount)),
                row -> lineOfRow.applyAsLong(startRow + row));
    }

    private ColumnBatch appendExtraColumns(ColumnBatch parsedRows, int startRow) {
        List<ColumnVector> vectors = new ArrayList<>(
                parsedRows.getVectors().subList(0, plan.parsedColumns().size()));
        for (Column column : plan.extraColumns()) {
            ColumnVector vector = ColumnVector.create(column.type(), parsedRows.getRowCount());
            extraColumnSource.fillVector(column, vector, startRow, parsedRows.getRowCount());
            vectors.add(vector);
        }
        return new ColumnBatch(vectors, parsedRows.getRowCount());
    }
}
