package io.cinder.core.runtime.system;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;

/// Makes Linux allocate the pages of a fixed-size G1 heap while the process runs.
///
/// In a virtual machine, the first use of a page takes up to 4 ms per MiB, which multiplies a collection pause.
/// `-XX:+AlwaysPreTouch` would spend that time before the process serves.
public final class HeapPrefaulter {
    /// Changes no contents, so it is safe beside other threads. It needs Linux 5.14.
    private static final int MADV_POPULATE_WRITE = 23;

    /// One huge page, because each call blocks changes of the address space.
    private static final long STEP_BYTES = 2 << 20;

    private static final Pattern HEAP_RANGE =
            Pattern.compile("garbage-first heap .*\\[0x(\\p{XDigit}+), 0x(\\p{XDigit}+)\\)");

    private HeapPrefaulter() {}

    /// Blocks, and returns the size of the prefaulted range. It is 0 for other heaps and systems.
    @SuppressWarnings("restricted") // The JDK has no API for this.
    public static long prefaultHeap() {
        MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
        if (!System.getProperty("os.name").equals("Linux") || heap.getInit() < heap.getMax()) {
            return 0;
        }
        Linker linker = Linker.nativeLinker();
        MethodHandle madvise = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        try {
            Matcher range = HEAP_RANGE.matcher(describeHeap());
            if (!range.find()) {
                return 0;
            }
            long startAddress = Long.parseLong(range.group(1), 16);
            long endAddress = Long.parseLong(range.group(2), 16);
            // Collections promote objects to the lowest free regions.
            long address = startAddress;
            while (address + STEP_BYTES <= endAddress
                    && (int) madvise.invokeExact(address, STEP_BYTES, MADV_POPULATE_WRITE) == 0) {
                address += STEP_BYTES;
            }
            return address - startAddress;
        } catch (Throwable failure) {
            throw new IllegalStateException("Cannot prefault the heap", failure);
        }
    }

    private static String describeHeap() throws JMException {
        return (String) ManagementFactory.getPlatformMBeanServer()
                .invoke(new ObjectName("com.sun.management:type=DiagnosticCommand"), "gcHeapInfo", null, null);
    }
}
