package io.cinder.core.codec;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/// Writes and reads the components of one record class. Immutable and thread-safe.
final class RecordAccess {
    /// The JVM compiles each hot method handle separately, so all codecs of a class share one set.
    private static final ClassValue<RecordAccess> INSTANCES = new ClassValue<>() {
        @Override
        protected RecordAccess computeValue(Class<?> type) {
            return new RecordAccess(type);
        }
    };

    /// Composed on first use, because a process uses few of the records for which it derives codecs.
    private final Supplier<MethodHandle> encoder;

    private final Supplier<MethodHandle> decoder;
    private final List<AnnotatedType> componentTypes;
    private final boolean isIdentifier;

    private RecordAccess(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        componentTypes =
                Arrays.stream(components).map(RecordComponent::getAnnotatedType).toList();
        isIdentifier = ComponentHandles.isIdentifier(type);
        encoder = Suppliers.memoize(() -> ComponentHandles.composeEncoder(type));
        decoder = Suppliers.memoize(() -> ComponentHandles.composeDecoder(type));
    }

    static RecordAccess of(Class<?> type) {
        return INSTANCES.get(type);
    }

    List<AnnotatedType> getComponentTypes() {
        return componentTypes;
    }

    boolean isIdentifier() {
        return isIdentifier;
    }

    Object readComponents(ValueCodec[] codecs, ValueReader reader) {
        try {
            return decoder.get().invokeExact(codecs, reader);
        } catch (Throwable failure) {
            Throwables.throwIfUnchecked(failure);
            throw new IllegalStateException(failure);
        }
    }

    void writeComponents(ValueCodec[] codecs, ValueWriter writer, Object value) {
        try {
            encoder.get().invokeExact(codecs, writer, value);
        } catch (Throwable failure) {
            Throwables.throwIfUnchecked(failure);
            throw new IllegalStateException(failure);
        }
    }
}
