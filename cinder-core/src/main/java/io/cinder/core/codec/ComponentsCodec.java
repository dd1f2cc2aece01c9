package io.cinder.core.codec;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/// Encodes one record class as the sequence of its components.
final class ComponentsCodec implements ValueCodec {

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
            access.writeComponents(componentCodecs, writer, value);
            return;
        }
        ValueWriter.Region region = writer.beginRegion();
        access.writeComponents(componentCodecs, writer, value);
        writer.endRegion(region);
    }

    @Override
    public Object readValue(ValueReader reader) {
        if (access.isIdentifier()) {
            return access.readComponents(componentCodecs, reader);
        }
        int outerLimit = reader.beginRegion();
        Object value = access.readComponents(componentCodecs, reader);
        reader.endRegion(outerLimit);
        return value;
    }
}
