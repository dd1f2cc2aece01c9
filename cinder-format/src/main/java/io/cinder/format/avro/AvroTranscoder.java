package io.cinder.format.avro;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.cinder.core.json.JsonBuffer;
import io.cinder.core.schema.DataType;
import io.cinder.format.InputPlan;
import io.cinder.format.RecordSplitter;
import io.cinder.format.value.InvalidValueException;
import java.io.EOFException;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/// Rewrites Avro records as JSON, for the columns of one plan. Not thread-safe.
///
/// A union becomes the value of its branch, and a logical type its standard text. A field that names no column takes
/// the name of an alias that does.
public final class AvroTranscoder {
    /// As for JSON. It also ends a recursive type that consumes no bytes.
    private static final int MAX_DEPTH = 128;

    private final AvroInput input = new AvroInput();
    private final JsonBuffer output = new JsonBuffer();
    private final ScalarReaders scalars;
    private final Map<String, DataType> typesByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final IdentityHashMap<Schema, ValueReader> readersBySchema = new IdentityHashMap<>();
    private @Nullable String invalidCause;
    private int recordStart;
    private int depth;
    private long writtenBytes;

    public AvroTranscoder(InputPlan plan) {
        plan.getColumns().forEach(column -> typesByName.put(column.name(), column.type()));
        scalars = new ScalarReaders(
                input, output, plan.getOptions().changes().debezium() != null, cause -> invalidCause = cause);
    }

    public JsonBuffer getOutput() {
        return output;
    }

    /// Returns the size of all text so far, with that of invalid records. It measures the work.
    public long getWrittenBytes() {
        return writtenBytes;
    }

    public void setInput(byte[] bytes, int start, int end) {
        input.setRange(bytes, start, end);
    }

    /// Appends the next record of the input, or nothing if it throws.
    ///
    /// @throws InvalidValueException if the input continues with the following record
    /// @throws IOException if the bytes are no record of `schema`; its message says why
    public void appendRecord(Schema schema) throws InvalidValueException, IOException {
        recordStart = output.getLength();
        depth = 0;
        invalidCause = null;
        boolean isValid = false;
        try {
            getReader(schema).readValue();
            checkRecordSize();
            if (invalidCause != null) {
                throw new InvalidValueException(invalidCause);
            }
            isValid = true;
        } catch (EOFException _) {
            throw new IOException("the bytes end within a value");
        } finally {
            writtenBytes += output.getLength() - recordStart + 1;
            if (!isValid) {
                output.truncate(recordStart);
            }
        }
    }

    /// Throws unless the input is consumed.
    public void checkEnd() throws IOException {
        if (input.countRemainingBytes() > 0) {
            throw new IOException("%d bytes follow the last value".formatted(input.countRemainingBytes()));
        }
    }

    /// A record resolves its fields at its first use, so recursive and deep types take no more stack than their values.
    private ValueReader getReader(Schema schema) {
        ValueReader reader = readersBySchema.get(schema);
        if (reader == null) {
            reader = createReader(schema, /* isForDouble= */ false);
            readersBySchema.put(schema, reader);
        }
        return reader;
    }

    private ValueReader createReader(Schema schema, boolean isForDouble) {
        return switch (schema.getType()) {
            case RECORD ->
                isVariableScaleDecimal(schema) ? scalars::readVariableScaleDecimal : new RecordReader(schema);
            case ARRAY -> createItemsReader('[', getReader(schema.getElementType()), ']');
            case MAP -> {
                ValueReader values = getReader(schema.getValueType());
                yield createItemsReader(
                        '{',
                        () -> {
                            scalars.readString(input.readLength());
                            output.appendByte(':');
                            values.readValue();
                        },
                        '}');
            }
            case UNION -> {
                ValueReader[] branches = schema.getTypes().stream()
                        .map(branch -> getFieldReader(branch, isForDouble))
                        .toArray(ValueReader[]::new);
                yield () -> branches[input.readIndex(branches.length)].readValue();
            }
            default -> scalars.createReader(schema, isForDouble);
        };
    }

    private ValueReader getFieldReader(Schema schema, boolean isForDouble) {
        return isForDouble && (schema.isUnion() || schema.getType() == Schema.Type.FLOAT)
                ? createReader(schema, /* isForDouble= */ true)
                : getReader(schema);
    }

    private static boolean isVariableScaleDecimal(Schema schema) {
        return schema.getFullName().equals("io.debezium.data.VariableScaleDecimal")
                && schema.getFields().stream()
                        .map(field -> field.schema().getType())
                        .toList()
                        .equals(List.of(Schema.Type.INT, Schema.Type.BYTES));
    }

    private ValueReader createItemsReader(char opening, ValueReader items, char closing) {
        return () -> {
            enterValue(opening);
            for (long count = input.readItemCount(); count > 0; count = input.readItemCount()) {
                for (long index = 0; index < count; index++) {
                    output.appendSeparator();
                    items.readValue();
                    checkRecordSize();
                }
            }
            leaveValue(closing);
        };
    }

    private void enterValue(char opening) throws IOException {
        if (++depth > MAX_DEPTH) {
            throw new IOException("the record nests more than %d levels".formatted(MAX_DEPTH));
        }
        output.appendByte(opening);
    }

    private void leaveValue(char closing) throws IOException {
        depth--;
        output.appendByte(closing);
        checkRecordSize();
    }

    /// NULLs and empty records take no bytes, so the input does not bound the text.
    private void checkRecordSize() throws IOException {
        if (output.getLength() - recordStart > RecordSplitter.MAX_RECORD_BYTES) {
            throw new IOException(
                    "the record exceeds the limit of %d bytes as JSON".formatted(RecordSplitter.MAX_RECORD_BYTES));
        }
    }

    private final class RecordReader implements ValueReader {
        private final Schema schema;
        private byte[][] keys = {};
        private ValueReader @Nullable [] values;

        RecordReader(Schema schema) {
            this.schema = schema;
        }

        @Override
        public void readValue() throws IOException {
            ValueReader[] fields = values != null ? values : resolveFields();
            enterValue('{');
            for (int index = 0; index < fields.length; index++) {
                output.appendBytes(keys[index]);
                fields[index].readValue();
            }
            leaveValue('}');
        }

        /// Only the fields of the outermost record are columns.
        private ValueReader[] resolveFields() {
            List<Schema.Field> fields = schema.getFields();
            keys = new byte[fields.size()][];
            values = new ValueReader[fields.size()];
            for (Schema.Field field : fields) {
                String name = depth == 0 ? selectName(field) : field.name();
                keys[field.pos()] = Bytes.concat(
                        (field.pos() == 0 ? "" : ",").getBytes(UTF_8), ScalarReaders.quoteText(name), new byte[] {':'});
                values[field.pos()] =
                        getFieldReader(field.schema(), depth == 0 && DataType.DOUBLE.equals(typesByName.get(name)));
            }
            return values;
        }

        private String selectName(Schema.Field field) {
            return Stream.concat(
                            Stream.of(field.name()),
                            field.aliases().stream().filter(alias -> schema.getField(alias) == null))
                    .filter(typesByName::containsKey)
                    .findFirst()
                    .orElse(field.name());
        }
    }
}
