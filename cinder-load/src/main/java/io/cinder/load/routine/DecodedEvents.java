package io.cinder.load.routine;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.json.JsonBuffer;
import io.cinder.format.ChangeOptions;
import io.cinder.format.InputFormat;
import io.cinder.format.InputPlan;
import io.cinder.format.avro.AvroTranscoder;
import io.cinder.format.convert.RejectionLog;
import io.cinder.format.debezium.DebeziumDecoder;
import io.cinder.format.value.InvalidValueException;
import io.cinder.load.transform.RowMapping;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.OptionalInt;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/// The first records of a batch, as the text that the parser reads.
///
/// @param values has no value for an invalid record
/// @param invalidEvents by line, which is the index plus 1
record DecodedEvents(EventBatch values, RejectionLog invalidEvents) {
    /// Rewrites Avro records and Debezium's events as plain JSON. The result ends before a record whose schema is
    /// missing, and once Avro records have expanded to `maxTextBytes`.
    ///
    /// @throws CinderException if the first record's schema is missing; it may be valid, so it is never skipped
    static DecodedEvents decodeEvents(EventBatch batch, RowMapping mapping, int maxTextBytes) {
        InputPlan plan = mapping.getInputPlan();
        ChangeOptions.Debezium options = plan.getOptions().changes().debezium();
        AvroTranscoder avro = plan.getOptions().format() == InputFormat.AVRO ? new AvroTranscoder(plan) : null;
        if (avro == null && options == null) {
            return new DecodedEvents(batch, new RejectionLog());
        }
        DebeziumDecoder debezium = options == null
                ? null
                : new DebeziumDecoder(mapping.getSchema(), options, /* hasDecodedValues= */ avro != null);
        var decoded = new DecodedEvents(new EventBatch(batch.getStart()), new RejectionLog());
        for (int index = 0; index < batch.getEventCount(); index++) {
            ByteBuffer value = batch.getValue(index);
            try {
                if (avro != null && value.hasRemaining()) {
                    Schema schema = findSchema(batch, index, value);
                    if (schema == null || avro.getWrittenBytes() >= maxTextBytes) {
                        break;
                    }
                    value = transcodeValue(avro, schema, value);
                }
                if (debezium != null) {
                    byte[] event = new byte[value.remaining()];
                    value.get(event);
                    value = ByteBuffer.wrap(debezium.decodeEvent(event));
                }
            } catch (InvalidValueException failure) {
                decoded.invalidEvents.addRow(
                        index + 1, () -> new RejectionLog.Detail(null, null, failure.getMessage()));
                value = ByteBuffer.allocate(0);
            }
            decoded.values.addEvent(batch.getEvent(index), value);
        }
        return decoded;
    }

    private static @Nullable Schema findSchema(EventBatch batch, int index, ByteBuffer value)
            throws InvalidValueException {
        OptionalInt id = WriterSchemas.findSchemaId(value);
        if (id.isEmpty()) {
            throw new InvalidValueException("the record does not start with a zero byte and the ID of an Avro schema");
        }
        Schema schema = batch.getSchemas().schemasById().get(id.getAsInt());
        if (schema == null && index == 0) {
            EventBatch.Event event = batch.getEvent(index);
            throw new CinderException(
                    ErrorCode.INVALID_OPTION,
                    "The record at offset %d of partition %d has schemaId=%d, but %s. Correct that, or set the offset after the record, and resume"
                            .formatted(
                                    event.offset(),
                                    event.partition(),
                                    id.getAsInt(),
                                    batch.getSchemas().failureCause()));
        }
        return schema;
    }

    private static ByteBuffer transcodeValue(AvroTranscoder avro, Schema schema, ByteBuffer value)
            throws InvalidValueException {
        JsonBuffer text = avro.getOutput();
        text.truncate(0);
        int start = value.arrayOffset() + value.position();
        avro.setInput(value.array(), start + WriterSchemas.PREFIX_BYTES, start + value.remaining());
        try {
            avro.appendRecord(schema);
            avro.checkEnd();
        } catch (IOException failure) {
            throw new InvalidValueException("the record does not fit its Avro schema: " + failure.getMessage());
        }
        return ByteBuffer.wrap(text.getBytes(), 0, text.getLength());
    }
}
