package io.cinder.core.batch;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicReference;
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

    /// Static, because compiled code belongs to the JVM. Reads need no ordering: both versions give the same result.
    private static final AtomicReference<@Nullable Thread> WARM_UP_THREAD = new AtomicReference<>();

    private VectorSupport() {}

    /// Returns whether the calling thread should use vector kernels now. The result may change between any two calls.
    public static boolean isPreferred() {
        Thread exclusiveThread = WARM_UP_THREAD.getPlain();
        return IS_ENABLED && (exclusiveThread == null || exclusiveThread.equals(Thread.currentThread()));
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
}
