package io.cinder.core.codec;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// The codecs of values that contain values of other types. Decoded collections are unmodifiable.
final class ContainerCodecs {
    private ContainerCodecs() {}

    record NullableCodec(ValueCodec valueCodec) implements ValueCodec {
        @Override
        public void writeValue(ValueWriter writer, @Nullable Object value) {
            writer.writeUnsigned(value == null ? 0 : 1);
            if (value != null) {
                valueCodec.writeValue(writer, value);
            }
        }

        @Override
        public @Nullable Object readValue(ValueReader reader) {
            return reader.readUnsigned() == 0 ? null : valueCodec.readValue(reader);
        }
    }

    record CollectionCodec(ValueCodec elementCodec, boolean isSet) implements ValueCodec {
        @Override
        public void writeValue(ValueWriter writer, @Nullable Object value) {
            Collection<?> elements = (Collection<?>) requireNonNull(value);
            writer.writeUnsigned(elements.size());
            for (Object element : elements) {
                elementCodec.writeValue(writer, element);
            }
        }

        @Override
        public Object readValue(ValueReader reader) {
            List<@Nullable Object> elements = new ArrayList<>();
            for (int count = reader.readCount(); count > 0; count--) {
                elements.add(elementCodec.readValue(reader));
            }
            return isSet
                    ? Collections.unmodifiableSet(new LinkedHashSet<>(elements))
                    : Collections.unmodifiableList(elements);
        }
    }

    record MapCodec(ValueCodec keyCodec, ValueCodec valueCodec) implements ValueCodec {
        @Override
        public void writeValue(ValueWriter writer, @Nullable Object value) {
            Map<?, ?> entries = (Map<?, ?>) requireNonNull(value);
            writer.writeUnsigned(entries.size());
            for (Map.Entry<?, ?> entry : entries.entrySet()) {
                keyCodec.writeValue(writer, entry.getKey());
                valueCodec.writeValue(writer, entry.getValue());
            }
        }

        @Override
        public Object readValue(ValueReader reader) {
            Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
            for (int count = reader.readCount(); count > 0; count--) {
                entries.put(keyCodec.readValue(reader), valueCodec.readValue(reader));
            }
            return Collections.unmodifiableMap(entries);
        }
    }

    /// Selects among the records that implement `type`.
    record InterfaceCodec(Class<?> type, Map<Class<?>, Integer> typeIds, Map<Integer, ValueCodec> codecs)
            implements ValueCodec {
        @Override
        public void writeValue(ValueWriter writer, @Nullable Object value) {
            Class<?> subtype = requireNonNull(value).getClass();
            Integer typeId = typeIds.get(subtype);
            checkArgument(typeId != null, "%s is not a listed subtype of %s", subtype, type);
            writer.writeUnsigned(typeId);
            requireNonNull(codecs.get(typeId)).writeValue(writer, value);
        }

        @Override
        public @Nullable Object readValue(ValueReader reader) {
            int typeId = Math.toIntExact(reader.readUnsigned());
            ValueCodec codec = codecs.get(typeId);
            checkArgument(codec != null, "unknown typeId=%s of %s", typeId, type);
            return codec.readValue(reader);
        }
    }
}
