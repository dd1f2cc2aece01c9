package io.cinder.format.json;

import io.cinder.core.batch.VectorSupport;
import io.cinder.format.convert.DeleteFlag;
import io.cinder.format.convert.FieldMapping;
import io.cinder.format.convert.FieldTable;
import io.cinder.format.convert.MalformedRecordException;
import io.cinder.format.convert.RejectionLog;
import io.cinder.format.convert.Tokenizer;
import io.cinder.format.scan.ByteSearch;
import io.cinder.format.value.Excerpts;
import io.cinder.format.value.InvalidValueException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Locates the fields of the objects in a sequence of JSON objects and arrays of objects.
public final class JsonTokenizer implements Tokenizer {
    private final FieldMapping mapping;
    private final FieldTable table;
    private final RejectionLog rejections;
    private final boolean hasPaths;
    private final boolean hasArrayRows;
    private final boolean startsInArray;
    private final boolean endsInArray;
    private final byte[] lineDelimiter;
    private final PathTree recordPaths;
    private final RecordSequence records;
    private final JsonScanner rowScanner;
    private final @Nullable SkeletonIndexer indexer;
    private final @Nullable UnknownKeyCheck unknownKeyCheck;
    private final @Nullable RootSelector rootSelector;
    /// The rows under the `json_root` of the current record.
    private final RecordSequence rootRows;

    private byte[] buffer = new byte[0];
    private int inputStart;
    private int limit;
    private boolean finished;
    /// The last record that the scanner read, if it became a row. Otherwise the start is [ByteSearch#NOT_FOUND].
    private int lastRowStart = ByteSearch.NOT_FOUND;
    private int lastRowEnd;

    private record RootSelector(JsonScanner scanner, FieldTable table) {}

    /// The flags say whether each range starts and ends after an element of an array of records.
    public JsonTokenizer(
            JsonLayout layout, boolean startsInArray, boolean endsInArray, FieldTable table, RejectionLog rejections) {
        this.mapping = layout.mapping();
        this.unknownKeyCheck = layout.unknownKeyCheck();
        this.hasPaths = layout.hasPaths();
        hasArrayRows = layout.fields().readsArrays();
        this.table = table;
        this.rejections = rejections;
        this.startsInArray = startsInArray;
        this.endsInArray = endsInArray;
        lineDelimiter = layout.lineDelimiter();
        recordPaths = layout.root() != null ? layout.root() : layout.fields();
        records = new RecordSequence(layout.lineDelimiter());
        rootRows = new RecordSequence(layout.lineDelimiter());
        rowScanner = new JsonScanner(layout.fields(), mapping.fieldCount(), table);
        indexer = VectorSupport.isPermutationPreferred() && layout.root() == null
                ? new SkeletonIndexer(rowScanner, table, mapping.fieldCount())
                : null;
        if (layout.root() == null) {
            rootSelector = null;
        } else {
            FieldTable rootTable = new FieldTable(0);
            int rootFieldCount = 1 + PathTree.ROOT_FLAGS.size();
            rootTable.clear(rootFieldCount);
            rootSelector = new RootSelector(new JsonScanner(layout.root(), rootFieldCount, rootTable), rootTable);
        }
    }

    @Override
    public FieldMapping getMapping() {
        return mapping;
    }

    @Override
    public boolean keepsChangeEvents() {
        return hasPaths;
    }

    @Override
    public void setInput(byte[] buffer, int start, int end) {
        this.buffer = buffer;
        inputStart = start;
        limit = end;
        finished = false;
        records.setInput(buffer, start, end, startsInArray);
        rootRows.setInput(buffer, start, start, false);
        rowScanner.setInput(buffer, end);
    }

    @Override
    public boolean hasRemaining() {
        return !finished;
    }

    @Override
    public void readRecords() throws MalformedRecordException {
        while (!finished && !table.isFull()) {
            int rowStart = rootSelector == null ? ByteSearch.NOT_FOUND : rootRows.findNextRecord();
            if (rowStart == ByteSearch.NOT_FOUND) {
                readRecord();
            } else {
                rootRows.finishRecord(readRow(rowStart));
            }
        }
    }

    @Override
    public int countMalformedRows(byte[] buffer, int start, int end) {
        return MalformedRows.countRows(buffer, start, end, recordPaths, rootSelector != null, hasArrayRows);
    }

    @Override
    public int readSimilarMessages(int[] offsets, int lastIndex, int messageCount) {
        if (indexer == null || table.getRowCount() != 1 || lastRowStart != offsets[lastIndex]) {
            return 0;
        }
        indexer.addRecords(
                buffer,
                new SkeletonIndexer.Template(lastRowStart, lastRowEnd, offsets[lastIndex + 1]),
                offsets[messageCount],
                (recordCount, offset) -> offset == offsets[lastIndex + recordCount]);
        return table.getRowCount() - 1;
    }

    @Override
    public int unescapeField(int start, int end, byte[] target) throws InvalidValueException {
        return JsonStrings.unescapeText(buffer, start, end, target);
    }

    @Override
    public boolean isBlankNull() {
        return false;
    }

    @Override
    public boolean isLiteral(int start) {
        return buffer[start - 1] != '"';
    }

    private void readRecord() throws MalformedRecordException {
        int start = records.findNextRecord();
        if (start == ByteSearch.NOT_FOUND) {
            if (records.isInArray() != endsInArray) {
                throw new MalformedRecordException(limit, "malformed JSON: the array of records has no closing ']'");
            }
            finished = true;
            return;
        }
        if (indexer != null && table.getRowCount() == 1 && lastRowStart >= inputStart) {
            int end = indexer.addRecords(
                    buffer, new SkeletonIndexer.Template(lastRowStart, lastRowEnd, start), limit, (_, _) -> true);
            if (end > start) {
                records.finishRecord(end);
                return;
            }
        }
        try {
            records.finishRecord(rootSelector == null ? readRow(start) : selectRoot(rootSelector, start));
        } catch (MalformedRecordException exception) {
            int lineEnd = records.isInArray()
                    ? ByteSearch.NOT_FOUND
                    : JsonBoundaries.findSingleRecordLineEnd(buffer, inputStart, start, limit);
            if (lineEnd == ByteSearch.NOT_FOUND || continuesAfterDelimiter(start, lineEnd)) {
                throw exception;
            }
            rejectRows(
                    start,
                    lineEnd,
                    countMalformedRows(buffer, start, lineEnd),
                    exception.getOffset() < lineEnd
                            ? exception.getMessage() + " at byte " + (exception.getOffset() - start + 1)
                                    + " of the record"
                            : "malformed JSON: the line ends inside the record");
            records.finishRecord(lineEnd);
        }
    }

    /// Text after a value, as in `2027-01-08 INFO`, makes its whole line malformed.
    private void checkRecordEnd(int end) throws MalformedRecordException {
        for (int position = end; position < limit && !records.isInArray(); position++) {
            byte next = buffer[position];
            if (next == '\n'
                    || next == '{'
                    || next == '['
                    || next == ','
                    || ByteSearch.startsWith(buffer, position, limit, lineDelimiter)) {
                return;
            }
            if (!ByteSearch.isWhitespace(next)) {
                throw new MalformedRecordException(position, "malformed JSON: expected the end of the record");
            }
        }
    }

    /// After a syntax error, chunks are cut reliably only at line feeds, not at another `line_delimiter`.
    private boolean continuesAfterDelimiter(int start, int lineEnd) {
        int delimiter = ByteSearch.findFirst(buffer, start, lineEnd, lineDelimiter);
        return delimiter != ByteSearch.NOT_FOUND
                && ByteSearch.skipWhitespace(buffer, delimiter + lineDelimiter.length, lineEnd) < lineEnd;
    }

    private int selectRoot(RootSelector selector, int start) throws MalformedRecordException {
        selector.scanner().setInput(buffer, limit);
        int end = selector.scanner().scanRecord(start);
        checkRecordEnd(end);
        int rootStart = selector.table().getBounds()[0] + 1;
        int rootEnd = selector.table().getBounds()[1];
        DeleteFlag deletion = selector.scanner().getMatchCount() > 1 ? findDeletion(selector.table()) : null;
        if (selector.scanner().getDuplicateOffset() != ByteSearch.NOT_FOUND) {
            rejectRows(
                    start,
                    end,
                    countMalformedRows(buffer, start, end),
                    "the record has a duplicate key for json_root or for a delete flag");
        } else if (deletion != null) {
            rejectEnclosedRows(start, end, deletion.getDescription() + " outside json_root: " + deletion.formatCause());
        } else if (rootEnd > 0
                && buffer[rootStart - 1] != '"'
                && (buffer[rootStart] == '{' || buffer[rootStart] == '[')) {
            rootRows.setInput(buffer, rootStart, rootEnd, false);
        } else {
            rejectEnclosedRows(start, end, "json_root selects no object or array in this record");
        }
        return end;
    }

    /// Returns the flag outside `json_root` that marks the scanned record as a deletion, or null.
    private @Nullable DeleteFlag findDeletion(FieldTable rootTable) {
        int[] bounds = rootTable.getBounds();
        for (DeleteFlag flag : PathTree.ROOT_FLAGS) {
            int field = PathTree.getRootFlagField(flag);
            if (rootTable.isFieldSet(field)
                    && flag.marksDeletion(buffer, bounds[2 * field] + 1, bounds[2 * field + 1], keepsChangeEvents())) {
                return flag;
            }
        }
        return null;
    }

    private int readRow(int start) throws MalformedRecordException {
        if (lastRowStart != ByteSearch.NOT_FOUND) {
            table.selectSparseLayout(rowScanner.getMatchedFields(), rowScanner.getMatchCount());
        }
        lastRowStart = ByteSearch.NOT_FOUND;
        int end = rowScanner.scanRecord(start);
        if (rootSelector == null) {
            checkRecordEnd(end);
        }
        lastRowEnd = end;
        int duplicateOffset = rowScanner.getDuplicateOffset();
        if (duplicateOffset == ByteSearch.NOT_FOUND && !hasMatchedData()) {
            rejectEnclosedRows(
                    start,
                    end,
                    buffer[start] == '{'
                            ? "no key of the JSON object matches a column; set json_root if the rows are nested, or jsonpaths if the keys have other names"
                            : "expected a JSON object");
        } else if (duplicateOffset != ByteSearch.NOT_FOUND) {
            rejectRows(duplicateOffset, end, 1, "the JSON object has a duplicate key for one column");
        } else {
            addRowUnlessMisnamed(start);
        }
        return end;
    }

    /// Returns whether the scanned object has a field other than a delete flag. An object that consists of a flag,
    /// as `INSERT` sends for a row of defaults, loses no value.
    private boolean hasMatchedData() {
        List<FieldMapping.FlagField> flagFields = mapping.deleteFlags();
        int matchCount = rowScanner.getMatchCount();
        return matchCount > flagFields.size()
                || matchCount
                        > flagFields.stream()
                                .filter(flag -> table.isFieldSet(flag.field()))
                                .count()
                || (matchCount > 0 && !hasPaths && !rowScanner.hasUnknownKey());
    }

    private void addRowUnlessMisnamed(int start) {
        UnknownKeyCheck check = unknownKeyCheck;
        if (check != null && rowScanner.hasUnknownKey()) {
            int missingField = check.findMissingField(rowScanner, table);
            if (missingField != FieldMapping.ABSENT) {
                rejections.addRow(start, () -> check.describeRejection(rowScanner, missingField));
                return;
            }
        }
        table.addRow(start, rowScanner.getMatchedFields(), rowScanner.getMatchCount());
        lastRowStart = start;
    }

    /// Rejects a record whose rows are not where the options say, and counts each that it may hold.
    private void rejectEnclosedRows(int start, int end, String cause) {
        rejectRows(start, end, MalformedRows.countRows(buffer, start, end, recordPaths, true, hasArrayRows), cause);
    }

    private void rejectRows(int start, int end, int rowCount, String cause) {
        rejections.addRows(
                start, rowCount, () -> new RejectionLog.Detail(null, Excerpts.formatBytes(buffer, start, end), cause));
    }
}
