package io.cinder.format.convert;

import com.google.common.primitives.Ints;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.Values;
import io.cinder.format.value.Excerpts;
import io.cinder.format.value.GroupingCheck;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Counts rejected rows, and keeps the details of those with the lowest offsets. Not thread-safe.
public final class RejectionLog {
    /// Enough to show every kind of error in an input, at a few dozen KB.
    public static final int MAX_DETAIL_COUNT = 100;

    /// @param column null if the error concerns the whole row
    /// @param value null if the value is NULL or missing
    public record Detail(@Nullable String column, @Nullable String value, String cause) {
        public static Detail ofValue(Column column, @Nullable Object value, String cause) {
            return new Detail(
                    column.name(), value == null ? null : Excerpts.formatText(Values.formatValue(value)), cause);
        }
    }

    private final NavigableMap<Integer, Detail> detailsByOffset = new TreeMap<>();
    private Map.@Nullable Entry<Integer, Detail> fatalRow;
    private int[] offsets = {};
    private int offsetCount;
    private int rowCount;
    private int messageStart;
    private int messageRowCount;

    /// Counts the row at `offset`, and calls `detail` only if its result is kept.
    public void addRow(int offset, Supplier<Detail> detail) {
        addRows(offset, 1, detail);
    }

    /// Like [#addRow], for a row with an invalid value.
    public void addValue(int offset, String cause, Supplier<Detail> detail) {
        if (fatalRow == null && GroupingCheck.showsGrouping(cause)) {
            fatalRow = Map.entry(offset, detail.get());
        }
        addRow(offset, detail);
    }

    /// Returns the offset and the detail of a value that shows others to be misread.
    public Map.@Nullable Entry<Integer, Detail> getFatalRow() {
        return fatalRow;
    }

    /// Like [#addRow], for a record of `recordRowCount` rows.
    public void addRows(int offset, int recordRowCount, Supplier<Detail> detail) {
        offsets = Ints.ensureCapacity(offsets, offsetCount + 1, offsetCount);
        offsets[offsetCount++] = offset;
        rowCount += recordRowCount;
        messageRowCount += offset >= messageStart ? recordRowCount : 0;
        addDetail(offset, detail);
    }

    private void addDetail(int offset, Supplier<Detail> detail) {
        if (detailsByOffset.size() == MAX_DETAIL_COUNT) {
            if (offset > detailsByOffset.lastKey()) {
                return;
            }
            detailsByOffset.pollLastEntry();
        }
        detailsByOffset.put(offset, detail.get());
    }

    /// Adds the rows of `other`.
    public void addAll(RejectionLog other) {
        other.detailsByOffset.forEach((offset, detail) -> addDetail(offset, () -> detail));
        offsets = Ints.ensureCapacity(offsets, offsetCount + other.offsetCount, offsetCount);
        System.arraycopy(other.offsets, 0, offsets, offsetCount, other.offsetCount);
        offsetCount += other.offsetCount;
        rowCount += other.rowCount;
        fatalRow = fatalRow != null ? fatalRow : other.fatalRow;
    }

    public void clear() {
        detailsByOffset.clear();
        fatalRow = null;
        offsetCount = 0;
        rowCount = 0;
        startMessage(0);
    }

    public void startMessage(int offset) {
        messageStart = offset;
        messageRowCount = 0;
    }

    /// Returns the number of rejected rows from the offset of the last [#startMessage] on.
    public int getMessageRowCount() {
        return messageRowCount;
    }

    /// Returns the offsets of all rejected records, in any order.
    public IntStream streamOffsets() {
        return Arrays.stream(offsets, 0, offsetCount);
    }

    public int getRowCount() {
        return rowCount;
    }

    public NavigableMap<Integer, Detail> getDetailsByOffset() {
        return detailsByOffset;
    }
}
