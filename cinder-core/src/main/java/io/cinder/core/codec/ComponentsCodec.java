package io.cinder.core.codec;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// Encodes one record class as the sequence of its components.
final class ComponentsCodec implements ValueCodec {
    /// Zero bytes decode to the default of every type that has one. A UUID needs the most.
    private static final int MAX_DEFAULT_VALUE_BYTES = 16;

    private final MethodHandle constructor;
    private final MethodHandle[] accessors;
    private final ValueCodec[] componentCodecs;
    private final boolean isIdentifier;

    /// @param componentCodecs filled by the caller afterwards, so that a component can refer to this codec
    ComponentsCodec(Class<?> type, ValueCodec[] componentCodecs) {
        this.componentCodecs = componentCodecs;
        RecordComponent[] components = type.getRecordComponents();
        Class<?>[] types =
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        isIdentifier = types.length == 1
                && components[0].getName().equals("value")
                && (types[0] == int.class || types[0] == long.class);
        accessors = new MethodHandle[components.length];
        try {
            for (int index = 0; index < components.length; index++) {
                Method accessor = components[index].getAccessor();
                accessor.setAccessible(true);
                accessors[index] = MethodHandles.lookup().unreflect(accessor).asType(MethodType.genericMethodType(1));
            }
            Constructor<?> canonicalConstructor = type.getDeclaredConstructor(types);
            canonicalConstructor.setAccessible(true);
            constructor = MethodHandles.lookup()
                    .unreflectConstructor(canonicalConstructor)
                    .asFixedArity()
                    .asType(MethodType.genericMethodType(types.length))
                    .asSpreader(Object[].class, types.length);
        } catch (ReflectiveOperationException failure) {
            throw new IllegalArgumentException("Cannot access the components of " + type, failure);
        }
    }

    @Override
    public void writeValue(ValueWriter writer, @Nullable Object value) {
        requireNonNull(value, "A record is null, but is not @Nullable");
        if (isIdentifier) {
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
        if (isIdentifier) {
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
        try {
            return constructor.invokeExact(values);
        } catch (Throwable failure) {
            Throwables.throwIfUnchecked(failure);
            throw new IllegalStateException(failure);
        }
    }

    private void writeComponents(ValueWriter writer, Object value) {
        try {
            for (int index = 0; index < accessors.length; index++) {
                componentCodecs[index].writeValue(writer, accessors[index].invokeExact(value));
            }
        } catch (Throwable failure) {
            Throwables.throwIfUnchecked(failure);
            throw new IllegalStateException(failure);
        }
    }
}
