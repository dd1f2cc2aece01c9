package io.cinder.format.avro;

import io.cinder.format.value.Excerpts;
import io.cinder.format.value.InvalidValueException;
import java.util.List;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;

/// Parses the schemas of writers.
public final class AvroSchemas {
    /// A schema of 4,000 documented fields has about a quarter of this.
    public static final int MAX_SCHEMA_BYTES = 4 << 20;

    private AvroSchemas() {}

    /// Returns the schema of the last text, which may use the named types of the earlier ones.
    ///
    /// Names and defaults have no effect on decoding, and some writers' are invalid, so they are not checked.
    public static Schema parseSchema(List<String> texts) throws InvalidValueException {
        Schema.Parser parser = new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
        try {
            texts.subList(0, texts.size() - 1).forEach(parser::parse);
            return parser.parse(texts.getLast());
        } catch (RuntimeException failure) {
            throw new InvalidValueException(
                    "the Avro schema is invalid: " + Excerpts.formatText(String.valueOf(failure.getMessage())));
        }
    }
}
