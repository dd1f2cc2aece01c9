package io.cinder.format.avro;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.cinder.core.json.JsonBuffer;
import io.cinder.core.schema.DataType;
import io.cinder.format.InputOptions;
import io.cinder.format.InputPlan;
import io.cinder.format.RecordSplitter;
import io.cinder.format.value.InvalidValueException;
import java.io.EOFException;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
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

    /// Apart from the others, because a recursive type also occurs where its fields are no columns.
    private final IdentityHashMap<Schema, ValueReader> rowReadersBySchema = new IdentityHashMap<>();

    private final boolean usesAliases;
    private @Nullable String invalidCause;
    private int recordStart;
    private int depth;
    private long writtenBytes;

    public AvroTranscoder(InputPlan plan) {
        InputOptions options = plan.getOptions();
        // With paths, the name of a field says nothing about its column.
        if (options.jsonPaths().isEmpty() && options.jsonRoot().steps().isEmpty()) {
            plan.getColumns().forEach(column -> typesByName.put(column.name(), column.type()));
        }
        usesAliases = options.childTables().isEmpty();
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
            rowReadersBySchema.computeIfAbsent(schema, this::createRowReader).readValue();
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
            reader = createReader(schema, /* columnType= */ null);
            readersBySchema.put(schema, reader);
        }
        return reader;
    }

    private ValueReader createRowReader(Schema schema) {
        return switch (schema.getType()) {
            case RECORD -> new RecordReader(schema, /* isRow= */ true);
            case UNION -> createUnionReader(schema, this::createRowReader);
            default -> getReader(schema);
        };
    }

    private ValueReader createUnionReader(Schema schema, Function<Schema, ValueReader> createBranchReader) {
        ValueReader[] branches =
                schema.getTypes().stream().map(createBranchReader).toArray(ValueReader[]::new);
        return () -> branches[input.readIndex(branches.length)].readValue();
    }

    private ValueReader createReader(Schema schema, @Nullable DataType columnType) {
        return switch (schema.getType()) {
            case RECORD ->
                isVariableScaleDecimal(schema)
                        ? scalars::readVariableScaleDecimal
                        : new RecordReader(schema, /* isRow= */ false);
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
            case UNION -> createUnionReader(schema, branch -> getFieldReader(branch, columnType));
            default -> scalars.createReader(schema, columnType);
        };
    }

    private ValueReader getFieldReader(Schema schema, @Nullable DataType columnType) {
        return columnType != null
                        && (schema.isUnion()
                                || schema.getType() == Schema.Type.FLOAT
                                || schema.getType() == Schema.Type.DOUBLE)
                ? createReader(schema, columnType)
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
        private final boolean isRow;
        private byte[][] keys = {};
        private ValueReader @Nullable [] values;

        /// @param isRow whether the fields are columns
        RecordReader(Schema schema, boolean isRow) {
            this.isRow = isRow;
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

        private ValueReader[] resolveFields() {
            List<Schema.Field> fields = schema.getFields();
            keys = new byte[fields.size()][];
            values = new ValueReader[fields.size()];
            for (Schema.Field field : fields) {
                String name = isRow && usesAliases ? selectName(field) : field.name();
                keys[field.pos()] = Bytes.concat(
                        (field.pos() == 0 ? "" : ",").getBytes(UTF_8), ScalarReaders.quoteText(name), new byte[] {':'});
                values[field.pos()] = getFieldReader(field.schema(), isRow ? typesByName.get(name) : null);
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
