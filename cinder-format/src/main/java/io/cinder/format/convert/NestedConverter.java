package io.cinder.format.convert;

import io.cinder.core.batch.StringVector;
import io.cinder.core.json.InvalidJsonException;
import io.cinder.core.json.JsonBuffer;
import io.cinder.core.json.JsonCanonicalizer;
import io.cinder.core.schema.TypeKind;
import io.cinder.format.scan.ByteSearch;
import io.cinder.format.value.InvalidValueException;
import io.cinder.format.value.ValueCaster;

/// Converts JSON text to the dictionary codes of a nested column. Every field is validated on its own, so it defers
/// all.
final class NestedConverter implements FastConverter {
    private final StringVector vector;
    private final StringInterner interner;
    private final JsonCanonicalizer canonicalizer;
    private final JsonBuffer quotedText = new JsonBuffer();

    /// Whether a string of JSON input is the value itself. Otherwise it holds the value's text.
    private final boolean keepsStrings;

    private final boolean refusesAmbiguousStrings;

    NestedConverter(StringVector vector, StringInterner interner, ValueCaster caster) {
        this.vector = vector;
        this.interner = interner;
        canonicalizer = caster.createCanonicalizer(vector.getType());
        Boolean parsesStrings = caster.syntax().parsesJsonStrings();
        keepsStrings = vector.getType().kind() == TypeKind.JSON && !Boolean.TRUE.equals(parsesStrings);
        refusesAmbiguousStrings = parsesStrings == null;
    }

    @Override
    public int convertFields(FieldBlock block) {
        interner.reviewHitRate(block.rowCount());
        for (int row = 0; row < block.rowCount(); row++) {
            block.deferredRows()[row] = row;
        }
        return block.rowCount();
    }

    /// @param isJsonString whether the bytes are the characters of a string in JSON input
    void setValue(int vectorRow, byte[] buffer, int start, int end, boolean isJsonString) throws InvalidValueException {
        JsonBuffer text;
        try {
            if (isJsonString && keepsStrings) {
                checkUnambiguous(buffer, start, end);
                quotedText.truncate(0);
                quotedText.appendString(buffer, start, end);
                text = canonicalizer.convertBytes(quotedText.getBytes(), 0, quotedText.getLength());
            } else {
                text = canonicalizer.convertBytes(buffer, start, end);
            }
        } catch (InvalidJsonException invalid) {
            throw new InvalidValueException(invalid.getMessage());
        }
        vector.getCodes()[vectorRow] = interner.internString(text.getBytes(), 0, text.getLength());
    }

    /// Doris parses such a string and its connectors rely on that, but a JSON export means the string itself.
    private void checkUnambiguous(byte[] buffer, int start, int end) throws InvalidValueException {
        int first = ByteSearch.skipWhitespace(buffer, start, end);
        if (refusesAmbiguousStrings && first < end && (buffer[first] == '{' || buffer[first] == '[')) {
            throw new InvalidValueException(
                    "the string may hold JSON text; set parse_json_strings to true to store the value "
                            + "that it spells, or to false to store a JSON string");
        }
    }
}
