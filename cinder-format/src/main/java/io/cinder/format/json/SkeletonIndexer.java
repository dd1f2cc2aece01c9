package io.cinder.format.json;

import io.cinder.format.convert.FieldTable;
import io.cinder.format.convert.Tokenizer;
import io.cinder.format.scan.ByteCompression;
import io.cinder.format.scan.ByteMasks;
import io.cinder.format.scan.ByteSearch;
import java.util.Arrays;

/// Locates the fields of the records that repeat a *template*, without a step per member. Requires
/// [VectorSupport#HAS_BYTE_PERMUTATION]; not thread-safe.
///
/// The template is a record that the [JsonScanner] has read and that became a row. A record's *skeleton* is its text
/// without the scalar values. With the template's skeleton and valid values, a record is valid too, and its n-th value
/// belongs to the same field. So one comparison of the text's skeleton with itself, shifted by one record, checks all
/// keys and punctuation.
final class SkeletonIndexer {
    /// Converting a block of fewer rows costs more than indexing it saves.
    private static final int MIN_RECORD_COUNT = 24;

    /// Bounds the delay until irregular input that has become regular is indexed again.
    private static final int MAX_BACKOFF_BLOCK_COUNT = 16;

    /// @param nextStart the start of the following record
    record Template(int start, int end, int nextStart) {}

    /// Confirms where records are separated.
    interface BoundaryCheck {
        /// Returns whether a record may start at `offset`, after `recordCount` records from the template on.
        boolean isBoundary(int recordCount, int offset);
    }

    private final JsonScanner scanner;
    private final FieldTable table;
    private final int[] firstIndexByField;
    private int backoffBlockCount = 1;
    private int remainingBackoffBlockCount;

    SkeletonIndexer(JsonScanner scanner, FieldTable table, int fieldCount) {
        this.scanner = scanner;
        this.table = table;
        firstIndexByField = new int[fieldCount];
    }

    /// Adds records before `limit` to the table, whose only row is the template, and returns the end of the last row.
    int addRecords(byte[] buffer, Template template, int limit, BoundaryCheck check) {
        long recordBytes = (long) template.nextStart() - template.start();
        // Until an attempt succeeds, a short range keeps failures cheap.
        int maxRecordCount = backoffBlockCount == 0 ? FieldTable.MAX_PAIRED_ROW_COUNT : 2 * MIN_RECORD_COUNT;
        int rangeBytes = (int)
                Math.min(maxRecordCount * recordBytes, Math.min(limit - template.start(), Tokenizer.MAX_BLOCK_BYTES));
        if (rangeBytes < MIN_RECORD_COUNT * recordBytes || remainingBackoffBlockCount-- > 0) {
            return template.end();
        }
        int end =
                hasPlainSeparator(buffer, template) ? indexRange(buffer, template, rangeBytes, check) : template.end();
        boolean isRegular = end > template.end() && end - template.start() > rangeBytes / 2;
        remainingBackoffBlockCount = isRegular ? 0 : backoffBlockCount;
        backoffBlockCount = isRegular ? 0 : Math.clamp(2L * backoffBlockCount, 1, MAX_BACKOFF_BLOCK_COUNT);
        return end;
    }

    private static boolean hasPlainSeparator(byte[] buffer, Template template) {
        int position = ByteSearch.skipWhitespace(buffer, /* start= */ template.end(), /* end= */ template.nextStart());
        return position == template.nextStart()
                || (buffer[position] == ','
                        && ByteSearch.skipWhitespace(buffer, position + 1, template.nextStart())
                                == template.nextStart());
    }

    private int indexRange(byte[] buffer, Template template, int rangeBytes, BoundaryCheck check) {
        int start = template.start();
        ValueMasks masks = ValueMasks.of(buffer, start, start + rangeBytes, table.getScratch());
        byte[] bytes = table.getScratch().reserveBytes(rangeBytes + 2 * ByteMasks.BLOCK_BYTES);
        int maxRecordCount = countRepetitions(
                bytes,
                ByteCompression.copyBytes(buffer, start, masks.skeleton(), masks.count(), bytes),
                masks.countBytes(masks.skeleton(), template.nextStart() - start));
        if (maxRecordCount < MIN_RECORD_COUNT
                || !BareValues.areNumbersValid(
                        bytes, ByteCompression.copyBytes(buffer, start, masks.bareValues(), masks.count(), bytes))) {
            return template.end();
        }

        int firstIndex = table.getNextRowIndex();
        int[] bounds = table.reserveBounds(firstIndex + masks.countBytes(masks.bounds(), Integer.MAX_VALUE));
        ByteCompression.listPositions(start - 1, masks.bounds(), masks.count(), bounds, firstIndex);
        ByteCompression.copyBytes(buffer, start, masks.starts(), masks.count(), bytes);
        var values =
                new ValueIndex(bounds, firstIndex, bytes, masks.countBytes(masks.starts(), template.end() - start));
        return mapFields(values) ? addRows(buffer, template, values, maxRecordCount, check) : template.end();
    }

    /// Counts the leading copies of the first `periodBytes` of `skeleton`, if another byte follows them. A value's
    /// bounds are complete only with that byte.
    private static int countRepetitions(byte[] skeleton, int lengthBytes, int periodBytes) {
        if (lengthBytes <= periodBytes) {
            return 0;
        }
        int mismatch = Arrays.mismatch(skeleton, 0, lengthBytes - periodBytes, skeleton, periodBytes, lengthBytes);
        int matchedBytes = mismatch < 0 ? lengthBytes - 1 : periodBytes + mismatch;
        return Math.min(matchedBytes / periodBytes, FieldTable.MAX_PAIRED_ROW_COUNT);
    }

    /// Finds the value of each field of the template. Returns false if a field is no scalar member.
    private boolean mapFields(ValueIndex values) {
        int endIndex = values.firstIndex() + 2 * values.countPerRecord();
        for (int field = 0; field < firstIndexByField.length; field++) {
            int end = values.bounds()[2 * field + 1];
            if (end == FieldTable.MISSING) {
                firstIndexByField[field] = FieldTable.MISSING;
                continue;
            }
            int bound = end == FieldTable.NULL ? scanner.getNullStart(field) - 1 : values.bounds()[2 * field];
            int index = Arrays.binarySearch(values.bounds(), values.firstIndex(), endIndex, bound);
            if (index < 0 || (index - values.firstIndex()) % 2 != 0) {
                return false;
            }
            firstIndexByField[field] = index;
        }
        return true;
    }

    private int addRows(byte[] buffer, Template template, ValueIndex values, int maxRecordCount, BoundaryCheck check) {
        int headBytes = values.getFirstStart(0) - template.start();
        int tailBytes = template.nextStart() - values.getLastEnd(0);
        int recordCount = 1;
        while (recordCount < maxRecordCount
                && check.isBoundary(recordCount + 1, values.getLastEnd(recordCount) + tailBytes)) {
            table.setRowOffset(recordCount, values.getFirstStart(recordCount) - headBytes);
            recordCount++;
        }
        int end = template.end() + values.getLastEnd(recordCount - 1) - values.getLastEnd(0);
        if (recordCount < MIN_RECORD_COUNT
                || !BareValues.resolveLiterals(
                        buffer,
                        values.firstBytes(),
                        recordCount * values.countPerRecord(),
                        values.bounds(),
                        values.firstIndex())) {
            return template.end();
        }
        table.setMappedRows(recordCount, firstIndexByField, 2 * values.countPerRecord());
        return end;
    }

    /// The pair of bounds, from `firstIndex` on, and the first byte of each value. Its methods include a value's
    /// quotes.
    private record ValueIndex(int[] bounds, int firstIndex, byte[] firstBytes, int countPerRecord) {
        int getFirstStart(int recordIndex) {
            int value = recordIndex * countPerRecord;
            return bounds[firstIndex + 2 * value] + (firstBytes[value] == '"' ? 0 : 1);
        }

        int getLastEnd(int recordIndex) {
            int value = (recordIndex + 1) * countPerRecord - 1;
            return bounds[firstIndex + 2 * value + 1] + (firstBytes[value] == '"' ? 1 : 0);
        }
    }
}
