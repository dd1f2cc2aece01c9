package io.cinder.query.operator;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.json.JsonText;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TypeKind;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Evaluator;
import io.cinder.sql.expression.NestedItems;
import io.cinder.sql.expression.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Repeats each input row for the elements of its arrays, which it reads side by side. A shorter array gives NULL.
final class UnnestOperator implements Operator {
    /// Ends a batch of long elements early.
    private static final int MAX_BATCH_TEXT_BYTES = 1 << 20;

    /// A dictionary that doubles has both arrays at once.
    private static final int COPY_COUNT = 3;

    private static final ColumnBatch NO_ROWS = new ColumnBatch(List.of(), 0);

    private final Operator input;
    private final PlanNode.Unnest plan;
    private final List<Evaluator> evaluators;
    private final List<DataType> addedTypes;
    private final MemoryAccount textMemory;
    private final int[] sourceRows = new int[BATCH_ROW_COUNT];

    /// By array, the offset of its next element in the current row, or [JsonText#NOT_FOUND].
    private final int[] nextElements;

    private ColumnBatch rows = NO_ROWS;
    private StringVector[] arrays = new StringVector[0];
    private int row;

    /// The number of results of the current row so far.
    private long ordinal;

    /// The size of the last batch's elements, which saves the next one from growing its dictionaries.
    private long lastTextBytes;

    UnnestOperator(Operator input, PlanNode.Unnest plan, ExecutionContext context) {
        this.input = input;
        this.plan = plan;
        evaluators = context.compileExpressions(plan.arrays());
        addedTypes = plan.getAddedTypes();
        textMemory = context.memory().openChild();
        nextElements = new int[plan.arrays().size()];
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        if (row == rows.getRowCount()) {
            ColumnBatch batch = input.readBatch();
            if (batch == null) {
                return null;
            }
            rows = batch;
            row = 0;
            arrays = Evaluator.projectBatch(evaluators, batch).getVectors().toArray(StringVector[]::new);
        }
        ColumnBatch added = ColumnBatch.create(addedTypes, BATCH_ROW_COUNT);
        for (int index = 0; index < arrays.length; index++) {
            if (added.getVector(index) instanceof StringVector elements) {
                elements.getDictionary().ensureCapacity(BATCH_ROW_COUNT, (int) lastTextBytes / arrays.length);
            }
        }
        int count = 0;
        long textBytes = 0;
        while (row < rows.getRowCount() && count < BATCH_ROW_COUNT && textBytes < MAX_BATCH_TEXT_BYTES) {
            if (ordinal == 0) {
                startRow();
            }
            boolean hasElement = hasNextElement();
            if (hasElement || plan.keepsEmpty()) {
                for (int index = 0; index < arrays.length; index++) {
                    textBytes = copyElement(index, added.getVector(index), count, textBytes);
                }
                ordinal++;
                if (plan.hasOrdinal()) {
                    added.getVector(arrays.length).setObject(count, hasElement ? (Object) ordinal : null);
                }
                sourceRows[count++] = row;
            }
            if (!hasNextElement()) {
                row++;
                ordinal = 0;
            }
        }
        lastTextBytes = textBytes;
        List<ColumnVector> vectors = new ArrayList<>(
                Vectors.gatherRows(rows, Arrays.copyOf(sourceRows, count)).getVectors());
        vectors.addAll(added.getVectors());
        return new ColumnBatch(vectors, count);
    }

    private void startRow() {
        for (int index = 0; index < arrays.length; index++) {
            StringVector array = arrays[index];
            nextElements[index] = JsonText.NOT_FOUND;
            if (!array.isNull(row)) {
                byte[] text = array.getDictionary().getBytes();
                int start = array.getDictionary().getOffsets()[array.getCodes()[row]];
                if (text[start] == '[') {
                    nextElements[index] = JsonText.findFirstItem(text, start);
                } else if (!JsonText.isNull(text, start)) {
                    throw new CinderException(
                            ErrorCode.INVALID_QUERY,
                            "UNNEST needs a JSON array, but value='%.100s'; JSON_EACH takes any value"
                                    .formatted(array.getObject(row)));
                }
            }
        }
    }

    private boolean hasNextElement() {
        for (int element : nextElements) {
            if (element != JsonText.NOT_FOUND) {
                return true;
            }
        }
        return false;
    }

    /// Returns the size of the batch's text with this element.
    private long copyElement(int index, ColumnVector target, int targetRow, long textBytes) {
        int start = nextElements[index];
        if (start == JsonText.NOT_FOUND) {
            target.setNull(targetRow);
            return textBytes;
        }
        byte[] text = arrays[index].getDictionary().getBytes();
        int end = JsonText.skipValue(text, start);
        long totalBytes = textBytes + end - start + Integer.BYTES;
        textMemory.ensureSizeBytes(COPY_COUNT * totalBytes);
        // In a JSON document, `null` is a value.
        if (plan.arrays().get(index).type().kind() == TypeKind.JSON) {
            NestedItems.setText(text, start, end, (StringVector) target, targetRow);
        } else {
            NestedItems.decodeItem(text, start, end, target, targetRow);
        }
        nextElements[index] = JsonText.findNextItem(text, end);
        return totalBytes;
    }
}
