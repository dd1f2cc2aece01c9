package io.cinder.core.codec;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// Composes the steps for all components of a record class into one method handle, which the JIT compiles as a unit.
///
/// Integers and identifiers, of which per-tablet records consist, then need no boxing and no indirect call. Any other
/// component uses its element of the handle's `ValueCodec[]` argument.
final class ComponentHandles {
    private ComponentHandles() {}

    /// Returns a handle of type `(ValueCodec[], ValueWriter, Object) void`.
    static MethodHandle composeEncoder(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        MethodHandle steps =
                MethodHandles.empty(methodType(void.class, ValueCodec[].class, ValueWriter.class, Object.class));
        for (int index = components.length - 1; index >= 0; index--) {
            MethodHandle write = createWriter(components[index], index)
                    .asType(steps.type().changeParameterType(2, components[index].getType()));
            steps = MethodHandles.foldArguments(
                    steps,
                    MethodHandles.filterArguments(write, 2, findAccessor(components[index]))
                            .asType(steps.type()));
        }
        return steps;
    }

    /// Returns a handle of type `(ValueCodec[], ValueReader) Object`.
    static MethodHandle composeDecoder(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        MethodHandle selectSource =
                findMethod(ValueReader.class, "selectComponentSource", methodType(ValueReader.class));
        MethodHandle steps = MethodHandles.dropArguments(
                findConstructor(type), components.length, ValueCodec[].class, ValueReader.class);
        // Each step supplies the last remaining argument of the constructor, and runs before those composed earlier.
        for (int index = components.length - 1; index >= 0; index--) {
            MethodHandle read = createReader(components[index], index);
            if (!isIdentifier(type)) {
                read = MethodHandles.filterArguments(read, 1, selectSource);
            }
            steps = MethodHandles.foldArguments(
                    steps, index, read.asType(read.type().changeReturnType(components[index].getType())));
        }
        return steps.asType(steps.type().changeReturnType(Object.class));
    }

    static boolean isIdentifier(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        return type.isRecord()
                && components.length == 1
                && components[0].getName().equals("value")
                && isInteger(components[0].getType());
    }

    private static MethodHandle createWriter(RecordComponent component, int index) {
        if (isInteger(component.getType())) {
            MethodHandle write = findMethod(ValueWriter.class, "writeSigned", methodType(void.class, long.class));
            return MethodHandles.dropArguments(
                    write.asType(write.type().changeParameterType(1, component.getType())), 0, ValueCodec[].class);
        }
        if (isRequiredIdentifier(component)) {
            RecordComponent value = component.getType().getRecordComponents()[0];
            return MethodHandles.filterArguments(createWriter(value, 0), 2, findAccessor(value));
        }
        return findCodecMethod(index, "writeValue", methodType(void.class, ValueWriter.class, Object.class));
    }

    private static MethodHandle createReader(RecordComponent component, int index) {
        Class<?> type = component.getType();
        if (isInteger(type)) {
            return MethodHandles.dropArguments(
                    findMethod(ValueReader.class, type == int.class ? "readInt" : "readSigned", methodType(type)),
                    0,
                    ValueCodec[].class);
        }
        if (isRequiredIdentifier(component)) {
            return MethodHandles.filterReturnValue(
                    createReader(type.getRecordComponents()[0], 0), findConstructor(type));
        }
        return findCodecMethod(index, "readValue", methodType(Object.class, ValueReader.class));
    }

    private static boolean isInteger(Class<?> type) {
        return type == int.class || type == long.class;
    }

    private static boolean isRequiredIdentifier(RecordComponent component) {
        return isIdentifier(component.getType())
                && !component.getAnnotatedType().isAnnotationPresent(Nullable.class);
    }

    private static MethodHandle findCodecMethod(int index, String name, MethodType type) {
        MethodHandle getCodec =
                MethodHandles.insertArguments(MethodHandles.arrayElementGetter(ValueCodec[].class), 1, index);
        return MethodHandles.filterArguments(findMethod(ValueCodec.class, name, type), 0, getCodec);
    }

    private static MethodHandle findMethod(Class<?> owner, String name, MethodType type) {
        try {
            return MethodHandles.lookup().findVirtual(owner, name, type);
        } catch (ReflectiveOperationException failure) {
            throw new LinkageError("Cannot access " + name, failure);
        }
    }

    private static MethodHandle findAccessor(RecordComponent component) {
        Method accessor = component.getAccessor();
        accessor.setAccessible(true);
        try {
            return MethodHandles.lookup().unreflect(accessor);
        } catch (ReflectiveOperationException failure) {
            throw new LinkageError("Cannot access " + accessor, failure);
        }
    }

    private static MethodHandle findConstructor(Class<?> type) {
        try {
            Constructor<?> constructor = type.getDeclaredConstructor(Arrays.stream(type.getRecordComponents())
                    .map(RecordComponent::getType)
                    .toArray(Class<?>[]::new));
            constructor.setAccessible(true);
            return MethodHandles.lookup().unreflectConstructor(constructor).asFixedArity();
        } catch (ReflectiveOperationException failure) {
            throw new LinkageError("Cannot access the constructor of " + type, failure);
        }
    }
}
