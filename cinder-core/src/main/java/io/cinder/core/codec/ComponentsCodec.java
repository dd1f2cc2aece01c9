package io.cinder.core.codec;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/// Encodes one record class as the sequence of its components.
final class ComponentsCodec implements ValueCodec {
    private final Class<?> type;
    private final boolean isIdentifier;
    private final ValueCodec[] componentCodecs;

    /// Generated on first use, because a process uses few of the records for which it derives codecs. A race is
    /// harmless: every thread gets the same object, which has no fields.
    private @Nullable RecordAccess cachedAccess;

    /// @param componentCodecs filled by the caller afterwards, so that a component can refer to this codec
    ComponentsCodec(Class<?> type, ValueCodec[] componentCodecs) {
        this.type = type;
        this.isIdentifier = AccessGenerator.isIdentifier(type);
        this.componentCodecs = componentCodecs;
    }

    @Override
    public void writeValue(ValueWriter writer, @Nullable Object value) {
        requireNonNull(value, "A record is null, but is not @Nullable");
        if (isIdentifier) {
            getAccess().writeComponents(componentCodecs, writer, value);
            return;
        }
        int regionOffset = writer.beginRegion();
        getAccess().writeComponents(componentCodecs, writer, value);
        writer.endRegion(regionOffset);
    }

    @Override
    public Object readValue(ValueReader reader) {
        if (isIdentifier) {
            return getAccess().readComponents(componentCodecs, reader);
        }
        int outerLimit = reader.beginRegion();
        Object value = getAccess().readComponents(componentCodecs, reader);
        reader.endRegion(outerLimit);
        return value;
    }

    private RecordAccess getAccess() {
        RecordAccess access = cachedAccess;
        if (access == null) {
            access = RecordAccess.of(type);
            cachedAccess = access;
        }
        return access;
    }
}
