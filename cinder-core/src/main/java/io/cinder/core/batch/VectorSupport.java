package io.cinder.core.batch;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/// Decides whether kernels use the Vector API or their scalar versions.
public final class VectorSupport {
    /// Only the optimizing compiler turns vector operations into instructions. Without it each one allocates.
    public static final boolean IS_ENABLED =
            ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
                    && ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                            .getVMOption("TieredStopAtLevel")
                            .getValue()
                            .equals("4");

    private VectorSupport() {}
}
