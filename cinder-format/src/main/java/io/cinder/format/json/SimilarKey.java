package io.cinder.format.json;

import io.cinder.format.convert.RejectionLog;
import io.cinder.format.value.Excerpts;

/// A key of the input that selects nothing, but resembles a key on the path to a column.
///
/// @param field the field of `columnName`. If a record has `actualKey` and lacks this field, the key is misspelled.
record SimilarKey(String actualKey, String expectedKey, int field, String columnName) {
    RejectionLog.Detail describeRejection() {
        return new RejectionLog.Detail(
                columnName,
                null,
                "the JSON object lacks the key '%s' but has the similar key '%s'; rename it, select it with jsonpaths, or set skip_similar_keys=true"
                        .formatted(expectedKey, Excerpts.formatText(actualKey)));
    }
}
