package io.cinder.format.csv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.PhysicalType;
import io.cinder.format.convert.FieldMapping;
import io.cinder.format.convert.FieldTable;
import io.cinder.format.convert.RejectionLog;
import io.cinder.format.convert.Tokenizer;
import io.cinder.format.scan.ByteSearch;
import io.cinder.format.value.Excerpts;
import java.util.List;
import java.util.stream.IntStream;

/// The fields of a CSV record.
///
/// @param optionalFieldCount the number of trailing fields that a record may omit, all together
public record CsvLayout(CsvSyntax syntax, FieldMapping mapping, int optionalFieldCount, EmptyRowAction emptyRowAction)
        implements Tokenizer.Factory {
    public static final int SPACING_DECIDED = -1;

    /// The fields of one row can all start with a space by chance, but not those of many.
    private static final int SPACING_SAMPLE_COUNT = 1_000;

    /// What to do with a line of only separators, which a spreadsheet exports for an unused row.
    public enum EmptyRowAction {
        LOAD,
        SKIP,
        REJECT
    }

    @Override
    public Tokenizer createTokenizer(FieldTable table, RejectionLog rejections) {
        return new CsvTokenizer(this, table, rejections);
    }

    /// Throws if all rows would load as one value because they have another line ending. With several columns, the
    /// number of fields shows that.
    public void checkLineEndings(byte[] buffer, int start, int end) {
        if (getRequiredFieldCount() != 1
                || buffer[start] == syntax.quote()
                || ByteSearch.findFirst(buffer, start, end, syntax.lineDelimiter()) != ByteSearch.NOT_FOUND) {
            return;
        }
        String line = new String(buffer, start, end - start, ISO_8859_1);
        if (CsvDiagnosis.hasOtherLineEnding(syntax, line)) {
            throw new CinderException(
                    ErrorCode.MALFORMED_INPUT,
                    "The " + CsvDiagnosis.describeLineEndings(syntax)
                            + ", or end the input with its delimiter if it is one value");
        }
    }

    /// Fails if the first records have a space after each of several separators, and a string would keep one.
    ///
    /// @param hasSpacedHeader without this evidence, the spaces before a single column may belong to its values
    /// @param earlierSpaceCount the result for the preceding records, or 0
    /// @return the number of spaces so far, or [#SPACING_DECIDED] if later records need no check
    public int checkSpacing(
            List<Column> columns,
            byte[] buffer,
            int start,
            int end,
            boolean last,
            boolean hasSpacedHeader,
            int earlierSpaceCount) {
        CsvCursor cursor = new CsvCursor(syntax);
        cursor.setInput(buffer, start, end);
        int spaceCount = earlierSpaceCount;
        while (spaceCount < SPACING_SAMPLE_COUNT && cursor.getPosition() < end) {
            // A quoted field cannot start with a space, so it is no evidence either way.
            if (cursor.readField() == CsvCursor.Terminator.SEPARATOR
                    && (cursor.getPosition() == end || buffer[cursor.getPosition()] != syntax.quote())) {
                if (cursor.getPosition() == end || buffer[cursor.getPosition()] != ' ') {
                    return SPACING_DECIDED;
                }
                spaceCount++;
            }
        }
        boolean affectsString = IntStream.range(0, columns.size())
                .anyMatch(index -> mapping.fieldByColumn()[index] > 0
                        && columns.get(index).type().getPhysicalType() == PhysicalType.STRING);
        boolean isSpaced = hasSpacedHeader
                ? spaceCount > 0
                : spaceCount >= (last ? 2 : SPACING_SAMPLE_COUNT) && getRequiredFieldCount() > 2;
        if (affectsString && isSpaced) {
            throw new CinderException(
                    ErrorCode.MALFORMED_INPUT,
                    "The rows '%s' have a space after every separator; set trim_space to true to remove the spaces, or to false to store them"
                            .formatted(Excerpts.formatBytes(buffer, start, cursor.getPosition())));
        }
        // Quoted fields give no evidence, and looking for it in all of them would parse the input twice.
        return spaceCount == earlierSpaceCount || spaceCount >= SPACING_SAMPLE_COUNT ? SPACING_DECIDED : spaceCount;
    }

    int getRequiredFieldCount() {
        return mapping.fieldCount() - optionalFieldCount;
    }

    boolean acceptsFieldCount(int fieldCount) {
        return fieldCount == mapping.fieldCount() || fieldCount == getRequiredFieldCount();
    }
}
