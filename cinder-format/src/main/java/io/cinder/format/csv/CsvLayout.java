package io.cinder.format.csv;

import io.cinder.format.convert.FieldMapping;
import io.cinder.format.convert.FieldTable;
import io.cinder.format.convert.RejectionLog;
import io.cinder.format.convert.Tokenizer;

/// The fields of a CSV record.
///
/// @param optionalFieldCount the number of trailing fields that a record may omit, all together
public record CsvLayout(CsvSyntax syntax, FieldMapping mapping, int optionalFieldCount) implements Tokenizer.Factory {
    @Override
    public Tokenizer createTokenizer(FieldTable table, RejectionLog rejections) {
        return new CsvTokenizer(this, table, rejections);
    }

    int getRequiredFieldCount() {
        return mapping.fieldCount() - optionalFieldCount;
    }

    boolean acceptsFieldCount(int fieldCount) {
        return fieldCount == mapping.fieldCount() || fieldCount == getRequiredFieldCount();
    }
}
