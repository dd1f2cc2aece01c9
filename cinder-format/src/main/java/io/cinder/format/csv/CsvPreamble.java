package io.cinder.format.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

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
    private int skippedLineCount;
    private int headerLineCount;
    private @Nullable CsvHeader header;

    /// @param headerLineCount 0, 1 for a line of names, or 2 if a line of types follows it
    public CsvPreamble(CsvSyntax syntax, int skippedLineCount, int headerLineCount) {
        this.syntax = syntax;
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
        checkLineEnding(buffer, start, end);
        skippedLineCount--;
        // A stray quote in a title must not enclose the records after it.
        int lineEnd = ByteSearch.findFirst(buffer, start, end, syntax.lineDelimiter());
        return cursor.getQuoteError() == null || lineEnd == ByteSearch.NOT_FOUND
                ? end
                : lineEnd + syntax.lineDelimiter().length;
    }

    private int readHeaderLine(byte[] buffer, int start, int end) {
        checkLineEnding(buffer, start, end);
        MalformedRecordException quoteError = cursor.getQuoteError();
        if (quoteError != null) {
            throw createError(buffer, start, end, quoteError.getMessage());
        }
        if (ByteSearch.skipWhitespace(buffer, start, end) < end) {
            headerLineCount--;
            if (header == null) {
                header = new CsvHeader(
                        new String(buffer, start, end - start, UTF_8).strip(), readNames(buffer, start, end));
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

    /// With the wrong line delimiter the whole input is one line, and skipping it would load no rows without an error.
    private void checkLineEnding(byte[] buffer, int start, int end) {
        if (ByteSearch.findFirst(buffer, start, end, syntax.lineDelimiter()) != ByteSearch.NOT_FOUND) {
            return;
        }
        String line = new String(buffer, start, end - start, UTF_8).strip();
        if (line.lines().count() > 1) {
            throw createError(
                    buffer,
                    start,
                    end,
                    CsvDiagnosis.hasBareCarriageReturn(syntax, line)
                            ? CsvDiagnosis.CARRIAGE_RETURN_ADVICE
                            : "the input has several lines but no line_delimiter; set line_delimiter to its line ending");
        }
    }

    private static CinderException createError(byte[] buffer, int start, int end, String reason) {
        return new CinderException(
                ErrorCode.MALFORMED_INPUT,
                "Cannot read the header line '%s': %s".formatted(Excerpts.formatBytes(buffer, start, end), reason));
    }
}
