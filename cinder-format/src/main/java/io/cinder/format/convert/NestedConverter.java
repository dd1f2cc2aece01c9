package io.cinder.format.convert;

import io.cinder.core.batch.StringVector;
import io.cinder.core.json.InvalidJsonException;
import io.cinder.core.json.JsonBuffer;
import io.cinder.core.json.JsonCanonicalizer;
import io.cinder.core.schema.TypeKind;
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

    NestedConverter(StringVector vector, StringInterner interner, ValueCaster caster) {
        this.vector = vector;
        this.interner = interner;
        canonicalizer = caster.createCanonicalizer(vector.getType());
        keepsStrings =
                vector.getType().kind() == TypeKind.JSON && !caster.syntax().parsesJsonStrings();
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
}
