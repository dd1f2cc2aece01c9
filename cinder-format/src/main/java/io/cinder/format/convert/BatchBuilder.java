package io.cinder.format.convert;

import static com.google.common.base.Preconditions.checkArgument;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.Column;
import io.cinder.format.value.Excerpts;
import io.cinder.format.value.GroupingCheck;
import io.cinder.format.value.InvalidValueException;
import io.cinder.format.value.ValueCaster;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Builds one batch from ranges of one buffer, by alternating between the tokenizer and the column writers. Not
/// thread-safe.
public final class BatchBuilder {
    /// What a batch is built from.
    ///
    /// @param sizeBytes the total size of the ranges, with those of later sources
    public record Source(byte[] buffer, int sizeBytes, Tokenizer.Factory tokenizerFactory) {}

    public interface ProgressListener {
        /// States that records start at both offsets, and that `lineCount` line delimiters lie between them.
        void addLines(int start, int end, int lineCount);
    }

    /// Limits the hash tables of all string columns together to 8 MiB, since sparse input has no bytes for most values.
    private static final int MAX_INTERNED_VALUE_COUNT = 1 << 20;

    private Source source;
    private final List<Column> columns;
    /// That of [DeleteFlag#OUTPUT_COLUMN], or -1.
    private final int deleteColumnIndex;
    private final ValueCaster caster;
    private final ValueCaster literalCaster;
    private final ColumnBatch batch;
    private final Workspace workspace;
    private final FieldTable table;
    private Tokenizer tokenizer;
    /// By column. Each is created when the batch first has a value for it.
    private final @Nullable ColumnWriter[] writers;
    /// By column. Each lasts as long as the entries of its dictionary.
    private final @Nullable StringInterner[] interners;

    private final RejectionLog rejections = new RejectionLog();
    /// Rows that stay in the vectors until [#finishBatch] removes them all in one pass.
    private final BitSet discardedRows = new BitSet();
    /// Those of `discardedRows` that the [RowExclusion] has counted.
    private final BitSet excludedRows = new BitSet();
    private final InvalidRows invalidRows = new InvalidRows();
    private RowExclusion exclusion = RowExclusion.NONE;
    private @Nullable RowConverter rowConverter;
    private int rowCount;
    private int maxBlockRowCount;
    private int expectedRowCount;
    private int internerCount;
    private int maxRowCount = Integer.MAX_VALUE;
    private RowSink sink = _ -> false;
    private boolean isRowLimitStrict;
    private ProgressListener onProgress = (_, _, _) -> {};

    public BatchBuilder(
            Source source, List<Column> columns, ValueCaster caster, ColumnBatch batch, Workspace workspace) {
        this.source = source;
        this.columns = columns;
        deleteColumnIndex = columns.indexOf(DeleteFlag.OUTPUT_COLUMN);
        this.caster = caster;
        literalCaster = new ValueCaster(caster.syntax().withoutGroupingCheck(), caster.timeZone());
        writers = new ColumnWriter[columns.size()];
        interners = new StringInterner[columns.size()];
        this.batch = batch;
        this.workspace = workspace;
        table = workspace.getTable();
        tokenizer = source.tokenizerFactory().createTokenizer(table, rejections);
        startBatch();
    }

    /// Makes [#addRecords] finish the batch after each block that brings it to `maxRowCount` rows, run `onBatchFull`,
    /// and continue with an empty batch. Blocks are small near that count.
    public void limitRowCount(int maxRowCount, Runnable onBatchFull) {
        streamRows(maxRowCount, _ -> {
            onBatchFull.run();
            return false;
        });
        isRowLimitStrict = true;
    }

    /// Makes [#addRecords] pass the batch to `sink` after each block that brings it to `minRowCount` rows.
    public void streamRows(int minRowCount, RowSink sink) {
        this.maxRowCount = minRowCount;
        table.limitSparseRowCount(maxRowCount - rowCount);
        this.sink = sink;
    }

    /// Converts the remaining fields of the source, whose buffer may then be overwritten.
    public void finishSource() {
        convertBlock();
        flushIfFull();
    }

    /// Continues the batch with another source after [#finishSource], and forgets the rejections so far.
    public void startSource(Source next) {
        if (!next.tokenizerFactory().equals(source.tokenizerFactory())) {
            tokenizer = next.tokenizerFactory().createTokenizer(table, rejections);
            table.clear(tokenizer.getMapping().fieldCount());
            discardWriters();
        }
        source = next;
        rejections.clear();
    }

    public void setExclusion(RowExclusion exclusion) {
        this.exclusion = (rows, row, invalidColumns) -> {
            excludedRows.set(row, exclusion.excludeRow(rows, row, invalidColumns));
            return excludedRows.get(row);
        };
    }

    /// Calls `onProgress` after each block, while its text is in the CPU cache.
    public void setProgressListener(ProgressListener onProgress) {
        this.onProgress = onProgress;
    }

    /// Adds the records of a range that follows all earlier ranges.
    public void addRecords(int start, int end) throws MalformedRecordException {
        tokenizer.setInput(source.buffer(), start, end);
        while (tokenizer.hasRemaining()) {
            tokenizer.readRecords();
            flushIfFull();
        }
    }

    /// Like [#addRecords], but finishes no batch with rows of a malformed message, which [#rejectMessage] must
    /// remove.
    public void addMessage(int start, int end) throws MalformedRecordException {
        tokenizer.setInput(source.buffer(), start, end);
        boolean isChecked = false;
        while (tokenizer.hasRemaining()) {
            tokenizer.readRecords();
            if (table.isFull()) {
                convertBlock();
            }
            if (rowCount >= maxRowCount && tokenizer.hasRemaining() && !isChecked) {
                checkSyntax(start, end);
                isChecked = true;
            }
            flushIfFull();
        }
    }

    /// See [Tokenizer#readSimilarMessages].
    public int addSimilarMessages(int[] offsets, int lastIndex, int messageCount) {
        int addedCount = tokenizer.readSimilarMessages(offsets, lastIndex, messageCount);
        flushIfFull();
        return addedCount;
    }

    /// Removes the rows of the last message, which has a syntax error, and counts each of its rows as rejected once.
    public void rejectMessage(int start, int end, String cause) {
        convertBlock();
        int uncountedRowCount =
                tokenizer.countMalformedRows(source.buffer(), start, end) - rejections.getMessageRowCount();
        for (int row = rowCount - 1; row >= 0 && workspace.getRowOffset(row) >= start; row--) {
            discardedRows.set(row);
            uncountedRowCount -= excludedRows.get(row) ? 1 : 0;
        }
        rejections.addRows(
                start,
                Math.max(uncountedRowCount, 1),
                () -> new RejectionLog.Detail(null, Excerpts.formatBytes(source.buffer(), start, end), cause));
        flushIfFull();
    }

    public RejectionLog getRejections() {
        return rejections;
    }

    public void finishBatch() {
        convertBlock();
        batch.setRowCount(rowCount);
        if (!discardedRows.isEmpty()) {
            int[] retainedRows = IntStream.range(0, rowCount)
                    .filter(row -> !discardedRows.get(row))
                    .toArray();
            int[] rowOffsets = workspace.reserveRowOffsets(rowCount);
            for (int index = 0; index < retainedRows.length; index++) {
                rowOffsets[index] = rowOffsets[retainedRows[index]];
            }
            batch.retainRows(retainedRows, retainedRows.length);
        }
    }

    private void checkSyntax(int start, int end) throws MalformedRecordException {
        var fields = new FieldTable(FieldTable.BLOCK_BOUND_COUNT);
        Tokenizer checker = source.tokenizerFactory().createTokenizer(fields, new RejectionLog());
        fields.clear(checker.getMapping().fieldCount());
        checker.setInput(source.buffer(), start, end);
        while (checker.hasRemaining()) {
            checker.readRecords();
            fields.clear(checker.getMapping().fieldCount());
        }
    }

    private void flushIfFull() {
        if (table.isFull()) {
            convertBlock();
        }
        if (rowCount >= maxRowCount) {
            finishBatch();
            if (sink.addRows(batch)) {
                batch.clearRows();
                startRows();
            } else {
                startBatch();
            }
        }
    }

    private void startBatch() {
        batch.clear();
        discardWriters();
        Arrays.fill(interners, null);
        internerCount = 0;
        expectedRowCount = 0;
        startRows();
    }

    private void discardWriters() {
        Arrays.fill(writers, null);
        rowConverter = null;
    }

    private void startRows() {
        table.clear(tokenizer.getMapping().fieldCount());
        table.limitSparseRowCount(maxRowCount);
        discardedRows.clear();
        excludedRows.clear();
        rowCount = 0;
    }

    private void convertBlock() {
        int blockRowCount = table.getRowCount();
        if (blockRowCount == 0) {
            return;
        }
        maxBlockRowCount = Math.max(maxBlockRowCount, blockRowCount);
        if (expectedRowCount == 0) {
            expectedRowCount = Math.min(estimateRowCount(), MAX_INTERNED_VALUE_COUNT / columns.size());
        }
        batch.ensureCapacity(rowCount + blockRowCount + FieldWords.PADDING_ROW_COUNT);
        int[] rowOffsets = workspace.reserveRowOffsets(rowCount + blockRowCount);
        table.copyRowOffsets(rowOffsets, rowCount);
        FieldMapping mapping = tokenizer.getMapping();
        for (FieldMapping.FlagField flag : mapping.deleteFlags()) {
            if (isPresent(flag.field()) && !isApplied(flag.flag())) {
                rejectDeletions(selectField(flag.field(), /* isString= */ true), flag.flag());
            }
        }

        BitSet convertedColumns = convertRows(mapping);
        for (int index = convertedColumns.nextClearBit(0);
                index < writers.length;
                index = convertedColumns.nextClearBit(index + 1)) {
            convertColumn(index, mapping.fieldByColumn()[index]);
        }
        for (FieldMapping.FlagField flag : mapping.deleteFlags()) {
            if (isPresent(flag.field()) && isApplied(flag.flag())) {
                markDeletions(selectField(flag.field(), /* isString= */ true), flag.flag());
            }
        }
        invalidRows.flushRows(batch, exclusion, workspace::getRowOffset, discardedRows, rejections);
        rowCount += blockRowCount;
        tokenizer.setNearRowLimit(
                isRowLimitStrict && rowCount < maxRowCount && maxRowCount - rowCount < maxBlockRowCount);
        table.limitSparseRowCount(maxRowCount - rowCount);
        int lastOffset = rowOffsets[rowCount - 1];
        if (table.hasOneLinePerRow()) {
            onProgress.addLines(rowOffsets[rowCount - blockRowCount], lastOffset, blockRowCount - 1);
        } else {
            onProgress.addLines(lastOffset, lastOffset, 0);
        }
        table.clear(mapping.fieldCount());
    }

    /// Returns the columns that are complete for the block.
    private BitSet convertRows(FieldMapping mapping) {
        RowTile tile = workspace.getRowTile();
        FieldBlock rows = tile == null || table.getRowCount() < RowConverter.MIN_ROW_COUNT
                ? null
                : table.selectRegularRows(source.buffer(), rowCount);
        if (tile == null || rows == null) {
            return new BitSet();
        }
        if (rowConverter == null) {
            rowConverter = new RowConverter(
                    columns.size(), index -> getWriter(index, expectedRowCount).getConverter(), tile);
        }
        int[] boundByColumn = new int[columns.size()];
        for (int index = 0; index < boundByColumn.length; index++) {
            int field = mapping.fieldByColumn()[index];
            boolean isPlain = isPresent(field)
                    && !ArrayRanges.isRangeColumn(columns.get(index))
                    && !tokenizer.getMarkers().needsTranslation(batch.getVector(index) instanceof StringVector);
            boundByColumn[index] =
                    isPlain ? Math.max(table.getRegularBound(field), RowConverter.NO_BOUND) : RowConverter.NO_BOUND;
        }
        BitSet convertedColumns = rowConverter.convertBlock(rows, boundByColumn);
        for (int index = convertedColumns.nextClearBit(0);
                index < writers.length;
                index = convertedColumns.nextClearBit(index + 1)) {
            batch.getVector(index).clearNulls(rowCount, rowCount + rows.rowCount());
        }
        return convertedColumns;
    }

    private void convertColumn(int columnIndex, int field) {
        Column column = columns.get(columnIndex);
        if (ArrayRanges.isRangeColumn(column)) {
            ArrayRanges.writeRanges(
                    selectField(field, /* isString= */ false),
                    column,
                    (LongVector) batch.getVector(columnIndex),
                    createRejectionHandler(columnIndex));
            return;
        }
        boolean isRequired = !column.nullable() && column.defaultValue() == null;
        if (isPresent(field) && (isRequired || !table.isRareField(field))) {
            getWriter(columnIndex, expectedRowCount)
                    .writeFields(
                            selectField(field, batch.getVector(columnIndex) instanceof StringVector),
                            createRejectionHandler(columnIndex));
            return;
        }
        int expectedValueCount = expectedRowCount / FieldTable.SPARSE_RATIO;
        if (column.defaultValue() == null) {
            DefaultWriter.fillNulls(batch.getVector(columnIndex), rowCount, rowCount + table.getRowCount());
        } else {
            getWriter(columnIndex, expectedValueCount).writeDefaults(rowCount, table.getRowCount());
        }
        SparseFields fields = table.getSparseFields();
        for (int entry = isPresent(field) ? table.getFirstEntry(field) : SparseFields.NO_ENTRY;
                entry != SparseFields.NO_ENTRY;
                entry = fields.getNextEntry(entry)) {
            getWriter(columnIndex, expectedValueCount)
                    .writeSingleField(
                            fields.selectEntry(entry, source.buffer(), rowCount, workspace.reserveDeferredRows(1)),
                            createRejectionHandler(columnIndex));
        }
    }

    private ColumnWriter.RejectionHandler createRejectionHandler(int columnIndex) {
        return (block, row, name, cause) -> rejectField(block, row, columnIndex, name, cause);
    }

    private boolean isPresent(int field) {
        return field != FieldMapping.ABSENT && field < table.getFieldCount();
    }

    private FieldBlock selectField(int field, boolean isString) {
        FieldBlock block =
                table.selectField(field, source.buffer(), rowCount, workspace.reserveDeferredRows(table.getRowCount()));
        FieldMarkers markers = tokenizer.getMarkers();
        return markers.needsTranslation(isString) ? markers.translateFields(block, table, tokenizer.getQuote()) : block;
    }

    /// Extrapolates from the first block.
    private int estimateRowCount() {
        int lastRow = table.getRowCount() - 1;
        int sampleBytes = Math.max(table.getRowOffset(lastRow) - table.getRowOffset(0), 1);
        return (int) ((long) lastRow * source.sizeBytes() / sampleBytes) + 1;
    }

    private ColumnWriter getWriter(int columnIndex, int expectedValueCount) {
        ColumnWriter writer = writers[columnIndex];
        if (writer == null) {
            writer = createWriter(columnIndex, expectedValueCount);
            writers[columnIndex] = writer;
        }
        return writer;
    }

    private ColumnWriter createWriter(int index, int expectedValueCount) {
        Column column = columns.get(index);
        ColumnVector vector = batch.getVector(index);
        checkArgument(
                vector.getType().equals(column.type()), "Vector of type=%s for column=%s", vector.getType(), column);
        NullRule nullRule = NullRule.of(column, vector, tokenizer);
        FastConverter converter = createConverter(index, nullRule, expectedValueCount);
        // A converter defers fractions beyond its scale by itself.
        if (caster.syntax().groupingCheck().appliesTo(column.type())
                && !GroupingCheck.SMALL_SCALES.appliesTo(column.type())) {
            converter = new GroupingFilter(converter);
        }
        return new ColumnWriter(column, nullRule, converter, caster, literalCaster, tokenizer);
    }

    private FastConverter createConverter(int index, NullRule nullRule, int expectedValueCount) {
        char separator = caster.syntax().decimalSeparator();
        return switch (nullRule.vector()) {
            case StringVector strings -> {
                StringInterner interner = interners[index];
                if (interner == null) {
                    interner = workspace.getInterner(internerCount++);
                    interner.reset(strings.getDictionary(), expectedValueCount);
                    interners[index] = interner;
                }
                yield strings.getType().isNested()
                        ? new NestedConverter(strings, interner, caster)
                        : new StringConverter(
                                strings, nullRule, interner, workspace.getStringKernel(), sink.acceptsPattern(index));
            }
            case Int128Vector decimals -> new WideDecimalConverter(decimals, separator);
            case LongVector longs ->
                switch (longs.getType().kind()) {
                    case BOOLEAN -> new BooleanConverter(longs);
                    case FLOAT, DOUBLE -> new FloatingPointConverter(longs, separator);

                    case DATE, DATETIME ->
                        new DateTimeConverter(longs, nullRule, caster.timeZone(), workspace.getDateTimeKernel());
                    default -> new NumberConverter(longs, nullRule, separator, workspace.getNumberKernel());
                };
        };
    }

    private boolean isApplied(DeleteFlag flag) {
        return deleteColumnIndex >= 0 && flag != DeleteFlag.ENVELOPE;
    }

    private void markDeletions(FieldBlock values, DeleteFlag flag) {
        long[] output = ((LongVector) batch.getVector(deleteColumnIndex)).getValues();
        byte[] buffer = values.buffer();
        for (int row = 0; row < values.rowCount(); row++) {
            int start = values.getStart(row);
            int end = values.getEnd(row);
            if (end == start + 1 && (buffer[start] == '0' || buffer[start] == '1')) {
                output[values.firstRow() + row] |= buffer[start] - '0';
            } else if (end != FieldTable.MISSING && end != FieldTable.NULL) {
                try {
                    String text = new String(buffer, start, Math.abs(end) - start, StandardCharsets.UTF_8);
                    output[values.firstRow() + row] |= flag.parseOperation(text) ? 1 : 0;
                } catch (InvalidValueException exception) {
                    rejectField(values, row, deleteColumnIndex, flag.getDescription(), exception.getMessage());
                }
            }
        }
    }

    private void rejectDeletions(FieldBlock values, DeleteFlag flag) {
        for (int row = 0; row < values.rowCount(); row++) {
            int end = values.getEnd(row);
            if (end != FieldTable.MISSING
                    && flag.marksDeletion(values.buffer(), values.getStart(row), end, tokenizer.keepsChangeEvents())) {
                rejectField(values, row, FieldMapping.ABSENT, flag.getDescription(), flag.formatCause());
            }
        }
    }

    private void rejectField(FieldBlock block, int row, int columnIndex, String columnName, String cause) {
        int start = block.getStart(row);
        int end = block.getEnd(row);
        invalidRows.addValue(block.firstRow() + row, columnIndex, cause, () -> {
            boolean hasText = end != FieldTable.NULL && end != FieldTable.MISSING;
            String value = hasText ? Excerpts.formatBytes(source.buffer(), start, Math.abs(end)) : null;
            return new RejectionLog.Detail(columnName, value, cause);
        });
    }
}
