package io.cinder.core.codec;

import com.google.common.base.Throwables;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The constructor and the accessors of one record class. Immutable and thread-safe.
final class RecordAccess {
    /// The JVM compiles each hot method handle separately, so all codecs of a class share one set.
    private static final ClassValue<RecordAccess> INSTANCES = new ClassValue<>() {
        @Override
        protected RecordAccess computeValue(Class<?> type) {
            try {
                return new RecordAccess(type);
            } catch (ReflectiveOperationException failure) {
                throw new IllegalArgumentException("Cannot access the components of " + type, failure);
            }
        }
    };

    private final MethodHandle constructor;
    private final MethodHandle[] accessors;
    private final List<AnnotatedType> componentTypes;
    private final boolean isIdentifier;

    private RecordAccess(Class<?> type) throws ReflectiveOperationException {
        RecordComponent[] components = type.getRecordComponents();
        componentTypes =
                Arrays.stream(components).map(RecordComponent::getAnnotatedType).toList();
        Class<?>[] types =
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        isIdentifier = types.length == 1
                && components[0].getName().equals("value")
                && (types[0] == int.class || types[0] == long.class);
        accessors = new MethodHandle[components.length];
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

    Object createRecord(@Nullable Object[] values) {
        try {
            return constructor.invokeExact(values);
        } catch (Throwable failure) {
            Throwables.throwIfUnchecked(failure);
            throw new IllegalStateException(failure);
        }
    }

    @Nullable
    Object getComponent(Object value, int index) {
        try {
            return accessors[index].invokeExact(value);
        } catch (Throwable failure) {
            Throwables.throwIfUnchecked(failure);
            throw new IllegalStateException(failure);
        }
    }
}
