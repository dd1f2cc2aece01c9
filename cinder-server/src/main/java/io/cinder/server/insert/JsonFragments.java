package io.cinder.server.insert;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.AbstractIterator;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import io.cinder.core.schema.Values;
import io.cinder.format.convert.DeleteFlag;
import io.cinder.sql.statement.InsertStatement;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The body of an `INSERT ... VALUES`: one line with a JSON object per row, with every value as a string and without
/// the columns that take their default. Stored fingerprints cover these bytes, so this encoding must not change.
final class JsonFragments extends AbstractIterator<ByteBuffer> {
    private static final JsonFactory JSON =
            new JsonFactoryBuilder().rootValueSeparator("\n").build();

    private final TableSchema schema;
    private final List<Column> columns;
    private final Iterator<List<@Nullable Object>> rows;

    JsonFragments(TableSchema schema, List<Column> columns, Iterator<List<@Nullable Object>> rows) {
        this.schema = schema;
        this.columns = columns;
        this.rows = rows;
    }

    @Override
    protected @Nullable ByteBuffer computeNext() {
        if (!rows.hasNext()) {
            return endOfData();
        }
        var fragment = new ByteArrayOutputStream();
        try (JsonGenerator json = JSON.createGenerator(fragment)) {
            while (rows.hasNext() && fragment.size() < StatementPush.FRAGMENT_BYTES) {
                writeRow(json, rows.next());
            }
            if (rows.hasNext()) {
                json.writeRaw('\n');
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return ByteBuffer.wrap(fragment.toByteArray());
    }

    private void writeRow(JsonGenerator json, List<@Nullable Object> row) throws IOException {
        json.writeStartObject();
        for (int index = 0; index < columns.size(); index++) {
            String name = columns.get(index).name();
            DataType type = columns.get(index).type();
            Object value = row.get(index);
            switch (value) {
                case null -> json.writeNullField(name);
                case InsertStatement.ColumnDefault _ -> {}
                case Boolean flag when !type.isNested() -> json.writeStringField(name, flag ? "1" : "0");
                default -> json.writeStringField(name, formatValue(value, type));
            }
        }
        if (row.stream().allMatch(InsertStatement.ColumnDefault.class::isInstance)) {
            writeInsertFlag(json);
        }
        json.writeEndObject();
    }

    /// A load refuses an object without a known key. Unlike a stated default, a delete flag of 0 is equal in a retry.
    private void writeInsertFlag(JsonGenerator json) throws IOException {
        for (String name : DeleteFlag.CONNECTOR.getNames()) {
            if (schema.findColumn(name).isEmpty()) {
                json.writeStringField(name, "0");
                return;
            }
        }
    }

    /// A numeric column reads `42.0` as 42, so it keeps the spelling that stored fingerprints cover.
    private static String formatValue(Object value, DataType type) {
        return switch (type.kind()) {
            case TINYINT, SMALLINT, INT, BIGINT, FLOAT, DOUBLE, DECIMAL -> Values.formatValue(value);
            default -> Values.convertToText(value);
        };
    }
}
