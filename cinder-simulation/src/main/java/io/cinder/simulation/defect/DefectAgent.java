package io.cinder.simulation.defect;

import java.io.IOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/// A Java agent that gives a real process one [Defect], whose name is the agent's argument.
public final class DefectAgent implements ClassFileTransformer {
    private final Defect defect;

    private DefectAgent(Defect defect) {
        this.defect = defect;
    }

    public static void premain(String defectName, Instrumentation instrumentation) {
        instrumentation.addTransformer(new DefectAgent(Defect.valueOf(defectName)));
    }

    /// Writes an agent jar into `directory`, and returns the JVM option that starts a process with `defect`.
    public static String createJvmOption(Defect defect, Path directory) throws IOException {
        var manifest = new Manifest();
        Attributes attributes = manifest.getMainAttributes();
        attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
        attributes.put(
                Attributes.Name.CLASS_PATH,
                DefectAgent.class
                        .getProtectionDomain()
                        .getCodeSource()
                        .getLocation()
                        .toString());
        attributes.putValue("Premain-Class", DefectAgent.class.getName());
        Path jar = directory.resolve("defect-agent.jar").toAbsolutePath();
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
        return "-javaagent:%s=%s".formatted(jar, defect);
    }

    @Override
    public byte @Nullable [] transform(
            ClassLoader loader,
            String internalName,
            Class<?> redefinedClass,
            ProtectionDomain domain,
            byte[] classFile) {
        // Patching loads classes of the JDK and of this package, which must not be patched in turn.
        if (!internalName.startsWith("io/cinder/") || internalName.startsWith("io/cinder/simulation/")) {
            return null;
        }
        try {
            return defect.patchClass(internalName.replace('/', '.'), classFile).orElse(null);
        } catch (RuntimeException | LinkageError failure) {
            // The JVM would ignore the failure and run the correct class.
            System.err.printf("Cannot apply defect=%s: %s%n", defect, failure);
            Runtime.getRuntime().halt(1);
            throw failure;
        }
    }
}
