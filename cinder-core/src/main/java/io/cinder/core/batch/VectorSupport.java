package io.cinder.core.batch;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import jdk.incubator.vector.ByteVector;
import org.jspecify.annotations.Nullable;

/// Decides whether kernels use the Vector API or their scalar versions.
public final class VectorSupport {
    /// Only the optimizing compiler turns vector operations into instructions. Without it each one allocates.
    public static final boolean IS_ENABLED =
            ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
                    && ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                            .getVMOption("TieredStopAtLevel")
                            .getValue()
                            .equals("4");

    /// Whether vectors have 64 bytes, and one instruction permutes or compresses them. The Vector API has no query for
    /// that, and its emulation allocates.
    public static final boolean HAS_BYTE_PERMUTATION =
            IS_ENABLED && ByteVector.SPECIES_PREFERRED.length() == Long.SIZE && hasCpuFlag("avx512_vbmi2");

    /// Static, because compiled code belongs to the JVM. Reads need no ordering: both versions give the same result.
    private static final AtomicReference<@Nullable Thread> WARM_UP_THREAD = new AtomicReference<>();

    private VectorSupport() {}

    /// Returns whether the calling thread should use vector kernels now. The result may change between any two calls.
    public static boolean isPreferred() {
        Thread exclusiveThread = WARM_UP_THREAD.getPlain();
        return IS_ENABLED && (exclusiveThread == null || exclusiveThread.equals(Thread.currentThread()));
    }

    /// Like [#isPreferred], for kernels that need [#HAS_BYTE_PERMUTATION].
    public static boolean isPermutationPreferred() {
        return HAS_BYTE_PERMUTATION && isPreferred();
    }

    /// Runs `warmUp`. Other threads meanwhile use the scalar kernels, which are much faster than uncompiled vector
    /// ones.
    public static void runWarmUp(Runnable warmUp) {
        WARM_UP_THREAD.set(Thread.currentThread());
        try {
            warmUp.run();
        } finally {
            WARM_UP_THREAD.set(null);
        }
    }

    private static boolean hasCpuFlag(String flag) {
        try (Stream<String> lines = Files.lines(Path.of("/proc/cpuinfo"))) {
            return lines.filter(line -> line.startsWith("flags")).limit(1).anyMatch(line -> line.contains(flag));
        } catch (IOException | UncheckedIOException _) {
            // Only Linux has the file.
            return false;
        }
    }
}
