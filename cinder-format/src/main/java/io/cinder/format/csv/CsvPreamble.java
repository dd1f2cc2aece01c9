package io.cinder.format.csv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.format.convert.MalformedRecordException;
import io.cinder.format.scan.ByteSearch;
import io.cinder.format.value.Excerpts;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Consumes the lines before the first record: skipped lines, the header and the line of types. Not thread-safe.
public final class CsvPreamble {
    private final CsvSyntax syntax;
    private final CsvCursor cursor;
    private final int rowFieldCount;
    private int skippedLineCount;
    private int headerLineCount;
    private @Nullable CsvHeader header;

    /// @param headerLineCount 0, 1 for a line of names, or 2 if a line of types follows it
    public CsvPreamble(CsvLayout layout, int skippedLineCount, int headerLineCount) {
        this.syntax = layout.syntax();
        this.rowFieldCount = layout.getRequiredFieldCount();
        this.cursor = new CsvCursor(syntax);
        this.skippedLineCount = skippedLineCount;
        this.headerLineCount = headerLineCount;
    }

    public boolean isComplete() {
        return skippedLineCount == 0 && headerLineCount == 0;
    }

    public @Nullable CsvHeader getHeader() {
        return header;
    }

    /// Consumes the whole preamble lines in a range, and returns the offset after them.
    public int consumeLines(byte[] buffer, int start, int end, boolean last) {
        int position = start;
        while (!isComplete() && position < end) {
            cursor.setInput(buffer, position, end);
            if (cursor.skipRecord() == CsvCursor.Terminator.END_OF_INPUT && !last) {
                break;
            }
            position = skippedLineCount > 0
                    ? skipLine(buffer, position, cursor.getPosition())
                    : readHeaderLine(buffer, position, cursor.getPosition());
        }
        return position;
    }

    private int skipLine(byte[] buffer, int start, int end) {
        boolean hasQuoteError = cursor.getQuoteError() != null;
        checkLineEnding(buffer, start, end, hasQuoteError);
        skippedLineCount--;
        // A stray quote in a title must not enclose the records after it.
        int lineEnd = ByteSearch.findFirst(buffer, start, end, syntax.lineDelimiter());
        if (lineEnd == ByteSearch.NOT_FOUND) {
            return end;
        }
        int nextLineStart = lineEnd + syntax.lineDelimiter().length;
        if (hasQuoteError) {
            return nextLineStart;
        }
        if (nextLineStart < end && enclosesRows(buffer, start, nextLineStart, end)) {
            throw createError(
                    buffer,
                    start,
                    end,
                    "its quote encloses lines that look like rows, which skip_lines would drop; remove the quote or the title, or set enclose to none");
        }
        return end;
    }

    /// A line with a quote can have a row's separators and still continue a header whose names span lines.
    private boolean enclosesRows(byte[] buffer, int start, int secondLineStart, int end) {
        boolean mayBeHeader = readNames(buffer, start, end).size() >= rowFieldCount;
        Splitter fields = Splitter.on(new String(syntax.separator(), ISO_8859_1));
        return Splitter.on(new String(syntax.lineDelimiter(), ISO_8859_1))
                .omitEmptyStrings()
                .splitToStream(new String(buffer, secondLineStart, end - secondLineStart, ISO_8859_1))
                .filter(line -> !mayBeHeader || line.indexOf(syntax.quote()) < 0)
                .anyMatch(line -> fields.splitToStream(line).count() >= rowFieldCount);
    }

    private int readHeaderLine(byte[] buffer, int start, int end) {
        MalformedRecordException quoteError = cursor.getQuoteError();
        checkLineEnding(buffer, start, end, quoteError != null);
        if (quoteError != null) {
            throw createError(buffer, start, end, quoteError.getMessage());
        }
        if (ByteSearch.skipWhitespace(buffer, start, end) < end) {
            headerLineCount--;
            if (header == null) {
                header = new CsvHeader(
                        new String(buffer, start, end - start, UTF_8).strip(), readNames(buffer, start, end));
            } else if (!CsvTypeLine.hasTypeNames(readNames(buffer, start, end))) {
                throw createError(
                        buffer,
                        start,
                        end,
                        "it has values instead of types; set format to csv_with_names, or, if these are types, set format to csv, add 2 to skip_lines and list the names in columns");
            }
        }
        return end;
    }

    private List<String> readNames(byte[] buffer, int start, int end) {
        cursor.setInput(buffer, start, end);
        List<String> names = new ArrayList<>();
        CsvCursor.Terminator terminator;
        do {
            if (names.size() == CsvHeader.MAX_FIELD_COUNT) {
                throw createError(buffer, start, end, "it has more than " + CsvHeader.MAX_FIELD_COUNT + " fields");
            }
            terminator = cursor.readField();
            names.add(cursor.getFieldText());
        } while (terminator == CsvCursor.Terminator.SEPARATOR);
        return names;
    }

    /// Rows after another line ending than the delimiter are part of the line, and would be skipped with it.
    private void checkLineEnding(byte[] buffer, int start, int end, boolean hasQuoteError) {
        int lineEnd = ByteSearch.findFirst(buffer, start, end, syntax.lineDelimiter());
        String line = lineEnd == ByteSearch.NOT_FOUND || hasQuoteError
                ? new String(buffer, start, (lineEnd == ByteSearch.NOT_FOUND ? end : lineEnd) - start, UTF_8)
                : readUnquotedText(buffer, start, end);
        // Blank lines before a header are ignored, but each counts as a skipped line.
        if ((skippedLineCount > 0 ? line.stripTrailing() : line.strip()).lines().count() > 1) {
            throw createError(buffer, start, end, CsvDiagnosis.describeLineEndings(syntax));
        }
    }

    /// Returns the record with one quote in place of each quoted field.
    private String readUnquotedText(byte[] buffer, int start, int end) {
        cursor.setInput(buffer, start, end);
        var text = new StringBuilder();
        String quote = Character.toString(Byte.toUnsignedInt(syntax.quote()));
        CsvCursor.Terminator terminator;
        do {
            int fieldStart = cursor.getPosition();
            terminator = cursor.readField();
            int fieldEnd = cursor.getPosition()
                    - (terminator == CsvCursor.Terminator.LINE_DELIMITER ? syntax.lineDelimiter().length : 0);
            String field = new String(buffer, fieldStart, fieldEnd - fieldStart, ISO_8859_1);
            boolean isQuoted = syntax.quoting() == CsvSyntax.Quoting.ENCLOSED
                    && (syntax.trimSpace() ? field.stripLeading() : field).startsWith(quote);
            text.append(isQuoted ? quote : field);
        } while (terminator == CsvCursor.Terminator.SEPARATOR);
        return text.toString();
    }

    private static CinderException createError(byte[] buffer, int start, int end, String reason) {
        return new CinderException(
                ErrorCode.MALFORMED_INPUT,
                "Cannot read the header line '%s': %s".formatted(Excerpts.formatBytes(buffer, start, end), reason));
    }
}
