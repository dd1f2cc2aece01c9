package io.cinder.core.codec;

import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import com.google.common.primitives.Primitives;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// Generates the [RecordAccess] of a record class, as a hidden class that calls its accessors and its constructor.
///
/// Integers and identifiers, of which per-tablet records consist, need no boxing and no indirect call. Any other
/// component uses its element of the `codecs` argument. Composed method handles would be this fast only after the
/// optimizing compiler has run; see journal/push-overhead.md.
final class AccessGenerator {
    /// The local variables that hold the arguments. The stream is the reader or the writer.
    private static final int CODECS_SLOT = 1;

    private static final int STREAM_SLOT = 2;
    private static final int VALUE_SLOT = 3;

    private static final ClassDesc BASE_CLASS = describeClass(RecordAccess.class);
    private static final ClassDesc CODEC = describeClass(ValueCodec.class);
    private static final ClassDesc READER = describeClass(ValueReader.class);
    private static final ClassDesc WRITER = describeClass(ValueWriter.class);

    private final Class<?> recordType;
    private final RecordComponent[] components;

    AccessGenerator(Class<?> recordType) {
        this.recordType = recordType;
        this.components = recordType.getRecordComponents();
    }

    static boolean isIdentifier(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        return type.isRecord()
                && components.length == 1
                && components[0].getName().equals("value")
                && isInteger(components[0].getType());
    }

    RecordAccess generateAccess() {
        try {
            // A nestmate can use a private record.
            return MethodHandles.privateLookupIn(recordType, MethodHandles.lookup())
                    .defineHiddenClass(buildClassFile(), true, MethodHandles.Lookup.ClassOption.NESTMATE)
                    .lookupClass()
                    .asSubclass(RecordAccess.class)
                    .getConstructor()
                    .newInstance();
        } catch (ReflectiveOperationException failure) {
            throw new LinkageError("Cannot access the components of " + recordType, failure);
        }
    }

    private byte[] buildClassFile() {
        MethodTypeDesc readType = describeMethod(Object.class, ValueCodec[].class, ValueReader.class);
        MethodTypeDesc writeType = describeMethod(void.class, ValueCodec[].class, ValueWriter.class, Object.class);
        return ClassFile.of().build(ClassDesc.of(recordType.getName() + "$Access"), builder -> {
            builder.withSuperclass(BASE_CLASS);
            builder.withMethodBody(INIT_NAME, MTD_void, ClassFile.ACC_PUBLIC, AccessGenerator::emitConstructor);
            builder.withMethodBody("readComponents", readType, ClassFile.ACC_PROTECTED, this::emitReadMethod);
            builder.withMethodBody("writeComponents", writeType, ClassFile.ACC_PROTECTED, this::emitWriteMethod);
        });
    }

    private static void emitConstructor(CodeBuilder code) {
        code.aload(code.receiverSlot())
                .invokespecial(BASE_CLASS, INIT_NAME, MTD_void)
                .return_();
    }

    private void emitWriteMethod(CodeBuilder code) {
        for (int index = 0; index < components.length; index++) {
            Class<?> type = components[index].getType();
            if (isInline(components[index])) {
                emitAccessorCall(code.aload(STREAM_SLOT).aload(VALUE_SLOT), components[index]);
                emitInlineWrite(code, type);
                continue;
            }
            emitAccessorCall(emitCodecLoad(code, index).aload(STREAM_SLOT).aload(VALUE_SLOT), components[index]);
            if (type.isPrimitive()) {
                Class<?> boxedType = Primitives.wrap(type);
                code.invokestatic(describeClass(boxedType), "valueOf", describeMethod(boxedType, type));
            }
            code.invokeinterface(CODEC, "writeValue", describeMethod(void.class, ValueWriter.class, Object.class));
        }
        code.return_();
    }

    /// Consumes a writer, and an integer or an identifier of `type`, from the operand stack.
    private static void emitInlineWrite(CodeBuilder code, Class<?> type) {
        if (type.isRecord()) {
            RecordComponent value = type.getRecordComponents()[0];
            emitAccessorCall(code, value);
            emitInlineWrite(code, value.getType());
        } else if (type == int.class) {
            emitInlineWrite(code.i2l(), long.class);
        } else {
            code.invokevirtual(WRITER, "writeSigned", describeMethod(void.class, long.class));
        }
    }

    private void emitReadMethod(CodeBuilder code) {
        code.new_(describeClass(recordType)).dup();
        for (int index = 0; index < components.length; index++) {
            Class<?> type = components[index].getType();
            if (isInline(components[index])) {
                emitInlineRead(code, type);
                continue;
            }
            ClassDesc boxedClass = describeClass(Primitives.wrap(type));
            emitSourceLoad(emitCodecLoad(code, index))
                    .invokeinterface(CODEC, "readValue", describeMethod(Object.class, ValueReader.class))
                    .checkcast(boxedClass);
            if (type.isPrimitive()) {
                code.invokevirtual(boxedClass, type.getName() + "Value", describeMethod(type));
            }
        }
        emitConstructorCall(code, recordType);
        code.areturn();
    }

    private void emitInlineRead(CodeBuilder code, Class<?> type) {
        if (type.isRecord()) {
            emitInlineRead(code.new_(describeClass(type)).dup(), type.getRecordComponents()[0].getType());
            emitConstructorCall(code, type);
        } else {
            emitSourceLoad(code)
                    .invokevirtual(READER, type == int.class ? "readInt" : "readSigned", describeMethod(type));
        }
    }

    /// An identifier has no length, so its component is never missing.
    private CodeBuilder emitSourceLoad(CodeBuilder code) {
        code.aload(STREAM_SLOT);
        return isIdentifier(recordType)
                ? code
                : code.invokevirtual(READER, "selectComponentSource", describeMethod(ValueReader.class));
    }

    private static CodeBuilder emitCodecLoad(CodeBuilder code, int componentIndex) {
        return code.aload(CODECS_SLOT).loadConstant(componentIndex).aaload();
    }

    private static void emitAccessorCall(CodeBuilder code, RecordComponent component) {
        ClassDesc owner = describeClass(component.getDeclaringRecord());
        code.checkcast(owner).invokevirtual(owner, component.getName(), describeMethod(component.getType()));
    }

    private static void emitConstructorCall(CodeBuilder code, Class<?> type) {
        Class<?>[] parameterTypes = Arrays.stream(type.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new);
        code.invokespecial(describeClass(type), INIT_NAME, describeMethod(void.class, parameterTypes));
    }

    /// Returns whether `component` is written and read without its codec.
    private static boolean isInline(RecordComponent component) {
        return isInteger(component.getType())
                || (isIdentifier(component.getType())
                        && !component.getAnnotatedType().isAnnotationPresent(Nullable.class));
    }

    private static boolean isInteger(Class<?> type) {
        return type == int.class || type == long.class;
    }

    private static ClassDesc describeClass(Class<?> type) {
        return type.describeConstable().orElseThrow();
    }

    private static MethodTypeDesc describeMethod(Class<?> returnType, Class<?>... parameterTypes) {
        return MethodType.methodType(returnType, parameterTypes)
                .describeConstable()
                .orElseThrow();
    }
}
