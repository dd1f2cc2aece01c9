package io.cinder.core.codec;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Encodes the values of one type. Every encoded value has at least one byte.
public interface ValueCodec {
    void writeValue(ValueWriter writer, @Nullable Object value);

    @Nullable
    Object readValue(ValueReader reader);

    /// Creates a codec for values that are never null.
    static <T> ValueCodec of(Class<T> type, BiConsumer<ValueWriter, T> encoder, Function<ValueReader, T> decoder) {
        return new ValueCodec() {
            @Override
            public void writeValue(ValueWriter writer, @Nullable Object value) {
                checkArgument(value != null, "A value of %s is null, but is not @Nullable", type);
                encoder.accept(writer, type.cast(value));
            }

            @Override
            public Object readValue(ValueReader reader) {
                return decoder.apply(reader);
            }
        };
    }
}
