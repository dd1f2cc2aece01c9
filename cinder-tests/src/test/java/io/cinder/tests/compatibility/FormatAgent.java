package io.cinder.tests.compatibility;

import com.google.common.io.MoreFiles;
import io.cinder.core.codec.RecordCodec;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/// A Java agent with which a process of the current release logs each of the [UnreleasedFormats] that it encodes, for a
/// message or for a file. It has no effect on a process of another release.
public final class FormatAgent implements ClassFileTransformer {
    static final String LOG_PREFIX = "Encoded an unreleased format: ";

    private static final String SCHEMA_FILE_PROPERTY = "cinder.releasedSchemaFile";
    private static final String CODEC_LOCATION_PROPERTY = "cinder.currentCodecLocation";
    private static final String PACKAGE_PATH = "io/cinder/tests/compatibility/";

    private static final class Inspection {
        static final UnreleasedFormats FORMATS =
                new UnreleasedFormats(Path.of(System.getProperty(SCHEMA_FILE_PROPERTY)));
        static final Set<String> LOGGED_NAMES = ConcurrentHashMap.newKeySet();
    }

    /// Writes the agent's jar into `directory`, and returns the JVM options that start a process with it.
    static Set<String> createJvmOptions(Path schemaFile, Path directory) throws IOException {
        var manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", FormatAgent.class.getName());
        Path jar = directory.resolve("format-agent.jar").toAbsolutePath();
        try (var output = new JarOutputStream(Files.newOutputStream(jar), manifest)) {
            for (Path classFile : MoreFiles.listFiles(Path.of("target", "test-classes", PACKAGE_PATH))) {
                output.putNextEntry(new JarEntry(PACKAGE_PATH + classFile.getFileName()));
                Files.copy(classFile, output);
            }
        }
        return Set.of(
                "-javaagent:" + jar,
                "-D%s=%s".formatted(SCHEMA_FILE_PROPERTY, schemaFile.toAbsolutePath()),
                "-D%s=%s".formatted(CODEC_LOCATION_PROPERTY, getLocation(RecordCodec.class.getProtectionDomain())));
    }

    public static void premain(@Nullable String argument, Instrumentation instrumentation) {
        instrumentation.addTransformer(new FormatAgent());
    }

    /// The patched [RecordCodec] calls this with each value that it encodes.
    public static void inspectValue(Object value) {
        // A coordinator warms up on a new cluster that exists only in its memory.
        if (Thread.currentThread().getName().startsWith("warm-up")) {
            return;
        }
        Inspection.FORMATS.findUses(value, name -> {
            if (Inspection.LOGGED_NAMES.add(name)) {
                System.err.printf("%s%s in %s%n", LOG_PREFIX, name, UnreleasedFormats.formatName(value.getClass()));
            }
        });
    }

    @Override
    public byte @Nullable [] transform(
            ClassLoader loader,
            String internalName,
            Class<?> redefinedClass,
            ProtectionDomain domain,
            byte[] classFile) {
        if (!internalName.equals("io/cinder/core/codec/RecordCodec")
                || !getLocation(domain).equals(System.getProperty(CODEC_LOCATION_PROPERTY))) {
            return null;
        }
        var insertInspection = new CodeTransform() {
            @Override
            public void atStart(CodeBuilder code) {
                code.aload(1)
                        .invokestatic(
                                ClassDesc.of(FormatAgent.class.getName()),
                                "inspectValue",
                                MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_Object));
            }

            @Override
            public void accept(CodeBuilder code, CodeElement element) {
                code.with(element);
            }
        };
        return ClassFile.of()
                .transformClass(
                        ClassFile.of().parse(classFile),
                        ClassTransform.transformingMethodBodies(
                                method -> method.methodName().stringValue().startsWith("encode"), insertInspection));
    }

    private static String getLocation(ProtectionDomain domain) {
        return domain.getCodeSource().getLocation().getPath();
    }
}
