package io.cinder.core.runtime.system;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.Map;

/// Asks Linux for short time slices. From version 6.12, a thread that wakes then preempts one with longer slices,
/// instead of waiting for the next timer tick. Its share of the processors stays the same.
public final class SchedulerSlice {
    /// Below the default on any machine, and enough for an event loop to handle one message with cold caches.
    private static final long SLICE_NANOS = 600_000;

    /// The C library wraps these calls only from version 2.41.
    private static final Map<String, Long> SET_ATTRIBUTES_NUMBERS = Map.of("amd64", 314L, "aarch64", 274L);

    private static final int ATTRIBUTES_BYTES = 48;
    private static final int FLAGS_OFFSET = 8;
    private static final int RUNTIME_OFFSET = 24;

    /// The threads that this one starts get the default slice.
    private static final long RESET_ON_FORK = 1;

    private SchedulerSlice() {}

    /// Changes the calling thread. It does nothing on other systems, or if the kernel refuses.
    @SuppressWarnings("restricted")
    public static void shortenSlice() {
        Long setNumber = SET_ATTRIBUTES_NUMBERS.get(System.getProperty("os.arch"));
        if (setNumber == null || !System.getProperty("os.name").equals("Linux")) {
            return;
        }
        Linker linker = Linker.nativeLinker();
        MethodHandle systemCall = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(
                        ValueLayout.JAVA_LONG,
                        ValueLayout.JAVA_LONG,
                        ValueLayout.JAVA_LONG,
                        ValueLayout.ADDRESS,
                        ValueLayout.JAVA_LONG,
                        ValueLayout.JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            // The next number is that of sched_getattr, which supplies the policy and the nice value.
            if ((long) systemCall.invokeExact(setNumber + 1, 0L, attributes, (long) ATTRIBUTES_BYTES, 0L) == 0) {
                attributes.set(ValueLayout.JAVA_LONG, FLAGS_OFFSET, RESET_ON_FORK);
                attributes.set(ValueLayout.JAVA_LONG, RUNTIME_OFFSET, SLICE_NANOS);
                long _ = (long) systemCall.invokeExact((long) setNumber, 0L, attributes, 0L, 0L);
            }
        } catch (Throwable failure) {
            throw new AssertionError(failure);
        }
    }
}
