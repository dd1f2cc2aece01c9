package io.cinder.simulation.workload;

import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.id.Label;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import java.time.LocalDate;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// The body of a push. Every value follows from the payload's ID and the row's index, so a reader can verify it.
///
/// @param id two consecutive IDs share a label, and therefore conflict
record Payload(long id, int rowCount) {
    static final int DAY_COUNT = 3;
    static final List<Column> COLUMNS = List.of(
            new Column(0, "payload_id", DataType.BIGINT, false),
            new Column(1, "row_index", DataType.BIGINT, false),
            new Column(2, "sold_on", DataType.DATE, false),
            new Column(3, "sku", DataType.ofVarchar(16), false));

    /// Loads name their columns, so that they stay valid when another is added.
    static final String COLUMN_NAMES = COLUMNS.stream().map(Column::name).collect(Collectors.joining(","));

    record Row(long payloadId, int rowIndex, LocalDate soldOn, String sku) {
        static Row decodeRow(IntFunction<ColumnVector> columns, int index) {
            return new Row(
                    getLong(columns.apply(0), index),
                    Math.toIntExact(getLong(columns.apply(1), index)),
                    LocalDate.ofEpochDay(getLong(columns.apply(2), index)),
                    String.valueOf(columns.apply(3).getObject(index)));
        }

        private static long getLong(ColumnVector column, int index) {
            return ((LongVector) column).getValues()[index];
        }
    }

    Label getLabel() {
        return new Label("batch-" + id / 2);
    }

    long getConflictingId() {
        return id ^ 1;
    }

    /// A payload touches from one to all of the days, and so of the partitions.
    int getDayIndex(int rowIndex) {
        long touchedDayCount = 1 + id / DAY_COUNT % DAY_COUNT;
        return (int) ((id + rowIndex % touchedDayCount) % DAY_COUNT);
    }

    Row createRow(int rowIndex) {
        return new Row(id, rowIndex, LocalDate.ofEpochDay(getDayIndex(rowIndex)), "sku-" + (id * 7 + rowIndex) % 50);
    }

    /// Returns a JSON record with the first of the rows as its header, and all of them as its `lines`.
    ///
    /// @param isValid false to give the last line an invalid index
    String formatReceipt(int fromRowIndex, int toRowIndex, boolean isValid) {
        IntFunction<String> formatMembers = rowIndex -> "\"row_index\":%d,\"sold_on\":\"%s\",\"sku\":\"%s\""
                .formatted(
                        rowIndex,
                        createRow(rowIndex).soldOn(),
                        createRow(rowIndex).sku());
        String lines = IntStream.range(fromRowIndex, toRowIndex)
                .mapToObj(rowIndex -> isValid || rowIndex < toRowIndex - 1
                        ? "{" + formatMembers.apply(rowIndex) + "}"
                        : "{" + formatMembers.apply(rowIndex).replaceFirst("\\d+", "0.5") + "}")
                .collect(Collectors.joining(","));
        return "{\"payload_id\":%d,%s,\"lines\":[%s]}\n".formatted(id, formatMembers.apply(fromRowIndex), lines);
    }

    String formatCsv(int fromRowIndex, int toRowIndex) {
        var text = new StringBuilder();
        for (int rowIndex = fromRowIndex; rowIndex < toRowIndex; rowIndex++) {
            Row row = createRow(rowIndex);
            text.append(id + "," + rowIndex + "," + row.soldOn() + "," + row.sku() + "\n");
        }
        return text.toString();
    }
}
