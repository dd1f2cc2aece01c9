package io.cinder.core.codec;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/// Encodes one record class as the sequence of its components.
final class ComponentsCodec implements ValueCodec {
    /// Zero bytes decode to the default of every type that has one. A UUID needs the most.
    private static final int MAX_DEFAULT_VALUE_BYTES = 16;

    private final RecordAccess access;
    private final ValueCodec[] componentCodecs;

    /// @param componentCodecs filled by the caller afterwards, so that a component can refer to this codec
    ComponentsCodec(RecordAccess access, ValueCodec[] componentCodecs) {
        this.access = access;
        this.componentCodecs = componentCodecs;
    }

    @Override
    public void writeValue(ValueWriter writer, @Nullable Object value) {
        requireNonNull(value, "A record is null, but is not @Nullable");
        if (access.isIdentifier()) {
            writeComponents(writer, value);
            return;
        }
        ValueWriter.Region region = writer.beginRegion();
        writeComponents(writer, value);
        writer.endRegion(region);
    }

    @Override
    public Object readValue(ValueReader reader) {
        @Nullable Object[] values = new Object[componentCodecs.length];
        if (access.isIdentifier()) {
            values[0] = componentCodecs[0].readValue(reader);
        } else {
            int outerLimit = reader.beginRegion();
            for (int index = 0; index < values.length; index++) {
                ValueReader source =
                        reader.hasRemaining() ? reader : new ValueReader(ByteBuffer.allocate(MAX_DEFAULT_VALUE_BYTES));
                values[index] = componentCodecs[index].readValue(source);
            }
            reader.endRegion(outerLimit);
        }
        return access.createRecord(values);
    }

    private void writeComponents(ValueWriter writer, Object value) {
        for (int index = 0; index < componentCodecs.length; index++) {
            componentCodecs[index].writeValue(writer, access.getComponent(value, index));
        }
    }
}
