package io.cinder.tests.compatibility;

import com.google.common.reflect.ClassPath;
import io.cinder.core.codec.TypeId;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/// Prints the schemas of all messages and stored records of the release on the class path. CONTRIBUTING.md has
/// the command.
final class SchemaGenerator {
    private static final Set<String> CODEC_FACTORIES =
            Set.of("io/cinder/core/codec/RecordCodec.of", "io/cinder/coordinator/machine/StateStore.openMap");

    private final Map<String, List<String>> propertiesByType = new TreeMap<>();

    void main() throws IOException {
        for (ClassPath.ClassInfo info :
                ClassPath.from(getClass().getClassLoader()).getAllClasses()) {
            if (info.getName().startsWith("io.cinder.")
                    && info.url().getProtocol().equals("jar")) {
                ClassFile.of().parse(info.asByteSource().read()).methods().forEach(this::addCodecArguments);
                if (info.load().isAnnotationPresent(TypeId.class)) {
                    addType(info.load());
                }
            }
        }
        propertiesByType.forEach((name, properties) -> {
            System.out.println(name);
            properties.forEach(property -> System.out.println("  " + property));
        });
    }

    /// Stored records have no annotation. Each is the last class literal before a call that derives a codec.
    private void addCodecArguments(MethodModel method) {
        ClassDesc lastLiteral = null;
        for (CodeElement element : method.code().map(CodeModel::elementList).orElse(List.of())) {
            if (element instanceof ConstantInstruction constant
                    && constant.constantValue() instanceof ClassDesc literal) {
                lastLiteral = literal;
            } else if (lastLiteral != null
                    && element instanceof InvokeInstruction call
                    && CODEC_FACTORIES.contains(
                            call.owner().asInternalName() + "." + call.name().stringValue())) {
                addType(MethodType.fromMethodDescriptorString("()" + lastLiteral.descriptorString(), null)
                        .returnType());
            }
        }
    }

    private void addType(Type genericType) {
        if (genericType instanceof ParameterizedType parameterized) {
            addType(parameterized.getRawType());
            Arrays.stream(parameterized.getActualTypeArguments()).forEach(this::addType);
        } else if (genericType instanceof Class<?> type
                && type.getName().startsWith("io.cinder.")
                && propertiesByType.putIfAbsent(type.getName(), RecordSchemas.describeType(type)) == null) {
            RecordSchemas.findResponseType(type).ifPresent(this::addType);
            RecordSchemas.listSubtypes(type).forEach(this::addType);
            if (type.isRecord()) {
                Arrays.stream(type.getRecordComponents()).forEach(component -> addType(component.getGenericType()));
            }
        }
    }
}
