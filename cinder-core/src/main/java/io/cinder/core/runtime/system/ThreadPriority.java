package io.cinder.core.runtime.system;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntBinaryOperator;

/// Sets the operating system's priority of a thread. On Linux, the JVM ignores [Thread#setPriority] by default.
public final class ThreadPriority {
    /// A third of the normal weight. On a saturated machine, the event loop and pushes then keep up with many
    /// queries.
    static final int QUERY_NICE_INCREMENT = 5;

    /// A tenth of the normal weight. Less would delay safepoints, which wait for preempted threads.
    static final int BULK_NICE_INCREMENT = 10;

    private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

    /// With this, Linux takes the ID of a thread.
    private static final int PRIO_PROCESS = 0;

    private static final int CURRENT_THREAD_ID = 0;

    /// From a thread's ID and an increment to the result of the system call.
    private static final IntBinaryOperator SET_NICE_INCREMENT = linkSetter();

    private ThreadPriority() {}

    /// Gives the calling thread, or its carrier, the priority of scans. It costs one system call.
    public static void lowerForQueries() {
        increaseNiceValue(QUERY_NICE_INCREMENT);
    }

    /// Makes the optimizing compiler yield to pushes and queries. It blocks. Only existing threads change, so the JVM
    /// needs `-XX:-UseDynamicNumberOfCompilerThreads`.
    public static void lowerOptimizingCompiler() {
        increaseNiceValues("C2 Compiler", BULK_NICE_INCREMENT);
    }

    /// Like [#increaseNiceValue], for the threads whose names start with `namePrefix`, of at most 15 bytes.
    static void increaseNiceValues(String namePrefix, int increment) {
        if (!IS_LINUX) {
            return;
        }
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                if (hasNamePrefix(thread, namePrefix)) {
                    var _ = SET_NICE_INCREMENT.applyAsInt(
                            Integer.parseInt(thread.getFileName().toString()), increment);
                }
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /// Sets the calling thread's nice value to `increment` above that of the process, which an unprivileged process
    /// cannot undo. It does nothing outside Linux, where that value belongs to the whole process.
    static void increaseNiceValue(int increment) {
        var _ = SET_NICE_INCREMENT.applyAsInt(CURRENT_THREAD_ID, increment);
    }

    private static boolean hasNamePrefix(Path threadDirectory, String namePrefix) {
        try {
            return Files.readString(threadDirectory.resolve("comm")).startsWith(namePrefix);
        } catch (IOException _) {
            // The thread has ended.
            return false;
        }
    }

    @SuppressWarnings("restricted")
    private static IntBinaryOperator linkSetter() {
        if (!IS_LINUX) {
            return (_, _) -> 0;
        }
        Linker linker = Linker.nativeLinker();
        MethodHandle getPriority = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("getpriority"), FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
        MethodHandle setPriority = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("setpriority"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
        int processValue = MethodHandleProxies.asInterfaceInstance(IntBinaryOperator.class, getPriority)
                .applyAsInt(PRIO_PROCESS, (int) ProcessHandle.current().pid());
        IntBinaryOperator setValue = MethodHandleProxies.asInterfaceInstance(
                IntBinaryOperator.class, MethodHandles.insertArguments(setPriority, 0, PRIO_PROCESS));
        return (threadId, increment) -> setValue.applyAsInt(threadId, processValue + increment);
    }
}
