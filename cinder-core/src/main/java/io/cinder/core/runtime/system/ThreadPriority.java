package io.cinder.core.runtime.system;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.util.function.IntConsumer;

/// Sets the operating system's priority of a thread. On Linux, the JVM ignores [Thread#setPriority] by default.
final class ThreadPriority {
    private ThreadPriority() {}

    /// Adds `increment` to the calling thread's nice value, which an unprivileged process cannot undo. It does nothing
    /// outside Linux, where that value belongs to the whole process.
    @SuppressWarnings("restricted")
    static void increaseNiceValue(int increment) {
        if (System.getProperty("os.name").equals("Linux")) {
            Linker linker = Linker.nativeLinker();
            MethodHandle nice = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("nice"), FunctionDescriptor.of(JAVA_INT, JAVA_INT));
            MethodHandleProxies.asInterfaceInstance(IntConsumer.class, nice).accept(increment);
        }
    }
}
