package io.cinder.load.pipeline;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.ElementParser;
import io.cinder.format.InputPlan;
import io.cinder.format.ParseResult;
import io.cinder.format.RejectedRow;
import io.cinder.format.convert.RejectionLog;
import io.cinder.load.transform.ChildMapping;
import io.cinder.load.transform.RowMapping;
import io.cinder.load.transform.RowTransformer;
import io.cinder.load.view.ViewAggregator;
import io.cinder.sql.expression.Vectors;
import io.cinder.storage.segment.EncodedSegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Encodes the records of one chunk into a table and its child tables. One task uses it, with its workspace.
///
/// A record has its rows in all tables or in none. Invalid elements are rare, so a first pass encodes rows as it
/// checks them. If it rejects an element, a second pass starts again without the records of those elements.
public final class NestedEncoder {
    /// The records of the chunk.
    @FunctionalInterface
    public interface RecordSource {
        /// Runs the parser of the workspace, as [ChunkParser#parseChunk] does. Each call must use the same offsets.
        ParseResult parseRecords(ColumnBatch batch, int maxRowCount, Runnable onBatchFull);
    }

    /// The rows of some records in the parent table.
    ///
    /// @param parsedRows the index of each in the parser's batch
    private record Parents(ColumnBatch rows, int[] parsedRows) {}

    private final RowMapping mapping;
    private final List<List<ViewAggregator>> viewsByTable;
    private final long firstPosition;
    private final IntPredicate isEncodedTable;
    private final TaskWorkspace workspace;

    /// The offsets of the records with an invalid element.
    private final BitSet rejectedOffsets = new BitSet();

    private final NavigableMap<Integer, RejectedRow> rejectionsByOffset = new TreeMap<>();
    private final List<ChunkOutput> outputs = new ArrayList<>();
    private @Nullable RejectedRow fatalError;
    private long unselectedElementCount;
    private boolean isPassValid;

    /// @param viewsByTable those of the parent table, and then those of each child table
    /// @param isEncodedTable selects by index the tables that get segments; the rows of the others are only checked
    /// @param firstPosition see [ChunkOutput]
    public NestedEncoder(
            RowMapping mapping,
            List<List<ViewAggregator>> viewsByTable,
            IntPredicate isEncodedTable,
            long firstPosition,
            TaskWorkspace workspace) {
        this.mapping = mapping;
        this.viewsByTable = viewsByTable;
        this.firstPosition = firstPosition;
        this.isEncodedTable = isEncodedTable;
        this.workspace = workspace;
    }

    /// @param createTransformer returns a new transformer of the parent table
    public EncodedChunk encodeRecords(RecordSource source, Supplier<RowTransformer> createTransformer) {
        while (true) {
            startPass();
            RowTransformer transformer = createTransformer.get();
            workspace.attachTransformer(transformer);
            ColumnBatch batch = workspace.getBatch(mapping.getInputPlan());
            Runnable addRecords = () -> transformer.transformSlices(
                    batch,
                    workspace.parser::getRowLine,
                    (rows, parsedRowOf) -> addRecords(batch, selectValidRecords(rows, parsedRowOf), transformer));
            workspace.parser.setNextExclusion(transformer::excludeRow);
            ParseResult result = source.parseRecords(batch, getMaxRowCount(mapping), addRecords);
            addRecords.run();
            if (isPassValid) {
                var rejectedRecords = new ParseResult(
                        0, rejectedOffsets.cardinality(), List.copyOf(rejectionsByOffset.values()), fatalError);
                return new EncodedChunk(
                        transformer.mergeResult(result).addRejections(rejectedRecords),
                        collectSegments(),
                        transformer.getUnselectedRowCount() + unselectedElementCount);
            }
        }
    }

    private void startPass() {
        isPassValid = true;
        unselectedElementCount = 0;
        outputs.clear();
        for (TableSchema schema : mapping.listSchemas()) {
            outputs.add(new ChunkOutput(schema, viewsByTable.get(outputs.size()), firstPosition, workspace));
        }
    }

    private Parents selectValidRecords(ColumnBatch rows, IntUnaryOperator parsedRowOf) {
        int[] parsedRows = new int[rows.getRowCount()];
        Arrays.setAll(parsedRows, parsedRowOf);
        if (rejectedOffsets.isEmpty()) {
            return new Parents(rows, parsedRows);
        }
        int[] validRows = IntStream.range(0, parsedRows.length)
                .filter(row -> !rejectedOffsets.get(workspace.parser.getRowOffset(parsedRows[row])))
                .toArray();
        return new Parents(
                Vectors.gatherRows(rows, validRows),
                Arrays.stream(validRows).map(row -> parsedRows[row]).toArray());
    }

    private void addRecords(ColumnBatch parsedBatch, Parents parents, RowTransformer transformer) {
        List<ChildMapping> children = mapping.getChildren();
        int firstRangeColumn = parsedBatch.getVectors().size() - children.size();
        for (int index = 0; index < children.size(); index++) {
            var ranges = (LongVector)
                    Vectors.gatherValues(parsedBatch.getVector(firstRangeColumn + index), parents.parsedRows());
            addElements(index, parents, Arrays.copyOf(ranges.getValues(), parents.parsedRows().length));
        }
        encodeRows(0, parents.rows(), transformer);
    }

    private void addElements(int childIndex, Parents parents, long[] ranges) {
        ChildMapping child = mapping.getChildren().get(childIndex);
        InputPlan plan = child.getMapping().getInputPlan();
        ElementParser parser = workspace.getElementParser();
        var deletedElements = new RejectionLog();
        var extraColumns = new ElementColumns(parents.rows());
        RowTransformer transformer = child.getMapping().createTransformer(extraColumns);
        workspace.attachTransformer(transformer);
        RejectionLog rejections = parser.parseElements(
                workspace.parser,
                ranges,
                plan,
                workspace.getElementBatch(plan),
                getMaxRowCount(child.getMapping()),
                (elements, arrayIndexes, elementIndexes) -> {
                    extraColumns.arrayIndexes = arrayIndexes;
                    extraColumns.elementIndexes = elementIndexes;
                    checkParentsExist(parents.rows(), arrayIndexes, parser, deletedElements);
                    transformer.transformBatch(
                            elements, parser::getRowOffset, rows -> encodeRows(childIndex + 1, rows, transformer));
                });
        unselectedElementCount += transformer.getUnselectedRowCount();
        // Of several causes for one element, the last is reported.
        rejections.addAll(transformer.getRejections());
        rejections.addAll(deletedElements);
        if (rejections.getRowCount() > 0) {
            rejectRecords(child, parents, rejections);
        }
    }

    /// A tombstone has no values beyond its key, and its elements would become rows without a parent.
    private void checkParentsExist(
            ColumnBatch parentRows, int[] arrayIndexes, ElementParser parser, RejectionLog rejections) {
        TableSchema schema = mapping.getSchema();
        if (!schema.isKeyTable()) {
            return;
        }
        int flagIndex = schema.getColumnIndex(schema.getReplaceColumns().deleteFlagColumnId());
        long[] isTombstone = ((LongVector) parentRows.getVector(flagIndex)).getValues();
        for (int row = 0; row < arrayIndexes.length; row++) {
            if (isTombstone[arrayIndexes[row]] != 0) {
                rejections.addRow(
                        parser.getRowOffset(row),
                        () -> new RejectionLog.Detail(
                                null,
                                null,
                                "a record that deletes its row must have no elements; delete child rows by their own keys"));
            }
        }
    }

    private void encodeRows(int tableIndex, ColumnBatch rows, RowTransformer transformer) {
        if (!isPassValid || !isEncodedTable.test(tableIndex)) {
            return;
        }
        ChunkOutput output = outputs.get(tableIndex);
        output.setOtherBytes(
                outputs.stream().mapToLong(ChunkOutput::getSizeBytes).sum() - output.getSizeBytes());
        output.encodeBatch(rows);
        if (transformer.hasExceededStringLimit()) {
            output.checkComputedSize();
        }
    }

    /// @param rejections elements by their offsets in the element parser
    private void rejectRecords(ChildMapping child, Parents parents, RejectionLog rejections) {
        isPassValid = false;
        ElementParser parser = workspace.getElementParser();
        IntUnaryOperator recordOffsetOf =
                offset -> workspace.parser.getRowOffset(parents.parsedRows()[parser.findArrayIndex(offset)]);
        rejections.streamOffsets().map(recordOffsetOf).forEach(rejectedOffsets::set);
        rejections.getDetailsByOffset().forEach((offset, detail) -> {
            int recordOffset = recordOffsetOf.applyAsInt(offset);
            if (rejectionsByOffset.size() < RejectionLog.MAX_DETAIL_COUNT
                    || recordOffset < rejectionsByOffset.lastKey()) {
                rejectionsByOffset.computeIfAbsent(recordOffset, _ -> describeRecord(child, parents, offset, detail));
            }
        });
        Map.Entry<Integer, RejectionLog.Detail> fatalRow = rejections.getFatalRow();
        if (fatalError == null && fatalRow != null) {
            fatalError = describeRecord(child, parents, fatalRow.getKey(), fatalRow.getValue());
        }
    }

    private RejectedRow describeRecord(
            ChildMapping child, Parents parents, int elementOffset, RejectionLog.Detail element) {
        ElementParser parser = workspace.getElementParser();
        int row = parser.findArrayIndex(elementOffset);
        RejectionLog.Detail detail =
                child.describeRecord(element, parser.findElementIndex(elementOffset), parents.rows(), row);
        return new RejectedRow(
                workspace.parser.getRowLine(parents.parsedRows()[row]),
                detail.column(),
                detail.value(),
                detail.cause());
    }

    private int getMaxRowCount(RowMapping table) {
        return workspace.getMaxRowCount(table.getSchema().columns().size());
    }

    private List<EncodedSegment> collectSegments() {
        List<EncodedSegment> segments = new ArrayList<>();
        for (int tableIndex = 0; tableIndex < outputs.size(); tableIndex++) {
            for (EncodedSegment segment : outputs.get(tableIndex).getSegments()) {
                segments.add(segment.withTableIndex(tableIndex));
            }
        }
        return segments;
    }

    /// Supplies the parent keys and indexes of the current batch of elements, all of whose rows are asked for at once.
    private static final class ElementColumns implements RowTransformer.ExtraColumnSource {
        private final ColumnBatch parentRows;
        int[] arrayIndexes = {};
        int[] elementIndexes = {};

        ElementColumns(ColumnBatch parentRows) {
            this.parentRows = parentRows;
        }

        @Override
        public void fillVector(Column column, ColumnVector vector, int startRow, int rowCount) {
            ChildMapping.fillExtraColumn(column, vector, parentRows, arrayIndexes, elementIndexes);
        }
    }
}
