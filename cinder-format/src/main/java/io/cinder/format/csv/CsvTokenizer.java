package io.cinder.format.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.format.convert.FieldMapping;
import io.cinder.format.convert.FieldMarkers;
import io.cinder.format.convert.FieldTable;
import io.cinder.format.convert.MalformedRecordException;
import io.cinder.format.convert.RejectionLog;
import io.cinder.format.convert.Tokenizer;
import io.cinder.format.scan.ByteOrderMarks;
import io.cinder.format.scan.ByteSearch;
import io.cinder.format.value.Excerpts;
import io.cinder.format.value.InvalidValueException;

/// Locates CSV fields: through a delimiter index where a block is regular, and otherwise with a [CsvCursor].
final class CsvTokenizer implements Tokenizer {
    /// A smaller range, such as one message, is appended to the rows before it instead of becoming its own block.
    private static final int MIN_INDEXED_BYTES = 1_024;

    private static final int MIN_BLOCK_BYTES = 32 << 10;

    /// Rows beyond [FieldTable#MAX_ROW_COUNT] would be indexed twice.
    private static final int TARGET_ROW_COUNT = FieldTable.MAX_ROW_COUNT / 8 * 7;

    private final CsvSyntax syntax;
    private final CsvLayout layout;
    private final FieldTable table;
    private final RejectionLog rejections;
    private final CsvCursor cursor;
    private final DelimiterIndexer indexer;
    private final boolean isIndexable;
    private byte[] buffer = new byte[0];
    private boolean isNearRowLimit;
    /// The mean of the last indexed block.
    private int rowBytes = Long.SIZE;

    private int limit;

    CsvTokenizer(CsvLayout layout, FieldTable table, RejectionLog rejections) {
        this.syntax = layout.syntax();
        this.table = table;
        this.rejections = rejections;
        this.layout = layout;
        this.cursor = new CsvCursor(syntax);
        this.indexer = new DelimiterIndexer(syntax);
        isIndexable = syntax.isMaskable() && !syntax.trimDoubleQuotes();
    }

    @Override
    public FieldMapping getMapping() {
        return layout.mapping();
    }

    @Override
    public FieldMarkers getMarkers() {
        return syntax.markers();
    }

    @Override
    public int getQuote() {
        if (syntax.quoting() == CsvSyntax.Quoting.ENCLOSED) {
            return syntax.quote();
        }
        return syntax.trimDoubleQuotes() ? '"' : FieldTable.NO_QUOTE;
    }

    @Override
    public void setInput(byte[] buffer, int start, int end) {
        this.buffer = buffer;
        limit = end;
        cursor.setInput(buffer, start, end);
    }

    @Override
    public boolean hasRemaining() {
        return cursor.getPosition() < limit;
    }

    @Override
    public void setNearRowLimit(boolean isNearRowLimit) {
        this.isNearRowLimit = isNearRowLimit;
    }

    @Override
    public void readRecords() throws MalformedRecordException {
        int start = cursor.getPosition();
        if (isIndexable && table.getRowCount() == 0 && limit - start >= MIN_INDEXED_BYTES) {
            // Equal blocks leave no short one at the end.
            int blockBytes = Math.ceilDiv(limit - start, Math.ceilDiv(limit - start, getBlockBytes()));
            int blockEnd = ByteSearch.findLast(buffer, start, start + blockBytes, syntax.lineDelimiter()[0]) + 1;
            int indexedEnd = blockEnd > start ? indexer.indexBlock(buffer, start, blockEnd, layout, table) : start;
            if (indexedEnd > start) {
                rowBytes = (indexedEnd - start) / table.getRowCount();
                cursor.setInput(buffer, indexedEnd, limit);
            }
        }
        while (hasRemaining() && !table.isFull()) {
            readRecord();
        }
    }

    /// Each line counts, because the quotes do not tell which line delimiters are text.
    @Override
    public int countMalformedRows(byte[] buffer, int start, int end) {
        int rowCount = 0;
        int lineStart = start;
        while (lineStart < end) {
            int delimiter = ByteSearch.findFirst(buffer, lineStart, end, syntax.lineDelimiter());
            int lineEnd = delimiter == ByteSearch.NOT_FOUND ? end : delimiter;
            if (layout.acceptsFieldCount(1) || ByteSearch.skipWhitespace(buffer, lineStart, lineEnd) < lineEnd) {
                rowCount++;
            }
            lineStart = lineEnd + syntax.lineDelimiter().length;
        }
        return rowCount;
    }

    @Override
    public int unescapeField(int start, int end, byte[] target) throws InvalidValueException {
        return cursor.unescapeField(start, end, target);
    }

    @Override
    public boolean isBlankNull() {
        return true;
    }

    @Override
    public boolean isLiteral(int start) {
        return false;
    }

    /// A batch can exceed its row limit by one block, so a block is small near that limit. Columns without a field take
    /// memory but no input, and shorten it further.
    private int getBlockBytes() {
        int columnsPerField =
                layout.mapping().fieldByColumn().length / layout.mapping().fieldCount();
        int maxBytes = (isNearRowLimit ? MIN_BLOCK_BYTES : MAX_BLOCK_BYTES) / Math.max(columnsPerField, 1);
        return (int) Math.min(maxBytes, (long) rowBytes * TARGET_ROW_COUNT);
    }

    /// Concatenated files have a byte order mark before the first line of each.
    private void skipByteOrderMarks(int start, int textStart) throws MalformedRecordException {
        // The boundary scanners take this quote for text, so they may have cut the input inside its field.
        int fieldStart = syntax.trimSpace() ? ByteSearch.skipWhitespace(buffer, textStart, limit) : textStart;
        if (syntax.quoting() == CsvSyntax.Quoting.ENCLOSED
                && fieldStart < limit
                && buffer[fieldStart] == syntax.quote()) {
            throw new MalformedRecordException(
                    start,
                    "a byte order mark precedes a quoted field; remove it, or load concatenated files separately");
        }
        cursor.setInput(buffer, textStart, limit);
    }

    private void readRecord() throws MalformedRecordException {
        int start = cursor.getPosition();
        int textStart = ByteOrderMarks.skipMarks(buffer, start, limit);
        if (textStart > start) {
            skipByteOrderMarks(start, textStart);
            return;
        }
        int nextStart = isIndexable ? indexer.addPlainLine(buffer, start, limit, layout, table) : start;
        if (nextStart > start) {
            cursor.setInput(buffer, nextStart, limit);
        } else {
            readFields(start);
        }
    }

    private void readFields(int start) throws MalformedRecordException {
        int maxFieldCount = layout.mapping().fieldCount();
        int fieldCount = 0;
        CsvCursor.Terminator terminator;
        do {
            terminator = cursor.readField();
            if (fieldCount < maxFieldCount) {
                table.setField(fieldCount, cursor.getFieldStart(), cursor.getEncodedFieldEnd());
            }
            fieldCount++;
        } while (terminator == CsvCursor.Terminator.SEPARATOR);

        // A stray quote can enclose many lines, so counting it as one rejected row would drop rows unreported.
        MalformedRecordException quoteError = cursor.getQuoteError();
        if (quoteError != null) {
            throw quoteError;
        }
        boolean isEmptyRow =
                fieldCount > 1 && cursor.getEncodedFieldEnd() - start == (fieldCount - 1) * syntax.separator().length;
        if (isEmptyRow && layout.emptyRowAction() != CsvLayout.EmptyRowAction.LOAD) {
            if (layout.emptyRowAction() == CsvLayout.EmptyRowAction.REJECT) {
                rejections.addRow(
                        start,
                        () -> new RejectionLog.Detail(
                                null,
                                Excerpts.formatBytes(buffer, start, cursor.getEncodedFieldEnd()),
                                CsvDiagnosis.EMPTY_ROW_ADVICE));
            }
        } else if (layout.acceptsFieldCount(fieldCount)) {
            table.clearFields(fieldCount);
            table.addRow(start);
        } else {
            int delimiterLength = terminator == CsvCursor.Terminator.LINE_DELIMITER ? syntax.lineDelimiter().length : 0;
            rejectUnlessBlank(start, cursor.getPosition() - delimiterLength, fieldCount);
        }
    }

    private void rejectUnlessBlank(int start, int end, int fieldCount) {
        if (fieldCount == 1 && ByteSearch.skipWhitespace(buffer, start, end) == end) {
            return;
        }
        rejections.addRow(start, () -> {
            String line = new String(buffer, start, end - start, UTF_8);
            String cause = CsvDiagnosis.describeFieldCount(syntax, line, layout.getRequiredFieldCount(), fieldCount);
            return new RejectionLog.Detail(null, Excerpts.formatText(line), cause);
        });
    }
}
