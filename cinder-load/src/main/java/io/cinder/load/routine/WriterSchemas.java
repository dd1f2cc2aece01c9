package io.cinder.load.routine;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.OptionalInt;
import org.apache.avro.Schema;

/// The Avro schemas of a batch's records, each of which is a zero byte, the big-endian ID of its schema, and a value.
///
/// @param failureCause why the first ID that `schemasById` lacks cannot be used
public record WriterSchemas(Map<Integer, Schema> schemasById, String failureCause) {
    static final WriterSchemas NONE = new WriterSchemas(Map.of(), "");
    static final int PREFIX_BYTES = 1 + Integer.BYTES;

    /// Returns the ID in the remaining bytes, or empty if they lack the prefix.
    static OptionalInt findSchemaId(ByteBuffer value) {
        return value.remaining() >= PREFIX_BYTES && value.get(value.position()) == 0
                ? OptionalInt.of(value.getInt(value.position() + 1))
                : OptionalInt.empty();
    }
}
