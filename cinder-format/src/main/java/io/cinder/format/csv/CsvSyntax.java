package io.cinder.format.csv;

import com.google.common.primitives.Bytes;
import io.cinder.format.scan.ByteSearch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The characters that structure delimited text.
///
/// @param quote the enclosing character, unless `quoting` is `NONE`
/// @param escape an ASCII character, or [#NO_ESCAPE]
/// @param trimSpace removes spaces around fields, outside their quotes
/// @param trimDoubleQuotes removes a pair of double quotes around a field that is not enclosed
public record CsvSyntax(
        byte[] separator,
        byte[] lineDelimiter,
        Quoting quoting,
        byte quote,
        int escape,
        boolean trimSpace,
        boolean trimDoubleQuotes) {
    /// Equals no byte, signed or unsigned.
    public static final int NO_ESCAPE = 256;

    /// The meaning of a quote at the start of a field.
    public enum Quoting {
        /// It encloses the field, as in RFC 4180.
        ENCLOSED,
        /// It is text.
        NONE,
        /// Either is plausible, so it is an error.
        UNDECLARED
    }

    /// Returns whether lines end with LF, in which case CRLF is accepted too.
    public boolean hasDefaultLineDelimiter() {
        return lineDelimiter.length == 1 && lineDelimiter[0] == '\n';
    }

    /// Returns whether a byte's role follows from the quote state and the byte before it, as bit masks require.
    boolean isMaskable() {
        return separator.length == 1 && lineDelimiter.length == 1 && !trimSpace;
    }

    boolean containsEscape(byte[] buffer, int start, int end) {
        return escape != NO_ESCAPE && ByteSearch.findFirst(buffer, start, end, (byte) escape) != ByteSearch.NOT_FOUND;
    }

    /// Returns whether an escape character makes `value` literal. Before other bytes it is text, as in `\N`.
    boolean isEscapable(byte value) {
        return value == escape || value == quote || value == separator[0] || value == lineDelimiter[0];
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof CsvSyntax syntax && listValues().equals(syntax.listValues());
    }

    @Override
    public int hashCode() {
        return listValues().hashCode();
    }

    /// A record would compare its arrays by identity.
    private List<Object> listValues() {
        return List.of(
                Bytes.asList(separator),
                Bytes.asList(lineDelimiter),
                quoting,
                quote,
                escape,
                trimSpace,
                trimDoubleQuotes);
    }
}
