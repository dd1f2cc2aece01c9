package io.cinder.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Chooses the JVM flags of servers that share a machine. The JVM's defaults assume that it has the machine alone.
final class JvmOptions {
    private static final int MIN_NODE_HEAP_MEBIBYTES = 512;
    private static final int MAX_NODE_HEAP_MEBIBYTES = 8192;
    private static final int MIN_REGION_COUNT = 128;
    private static final int MAX_REGION_MEBIBYTES = 32;

    private JvmOptions() {}

    /// Returns the contents of an argument file for the `java` launcher.
    static String formatArgumentFile(ClusterFile.Entry process, ClusterOptions options) {
        return Stream.concat(chooseDefaults(process.role(), options).stream(), options.jvmOptions.stream())
                .map(flag -> flag.replace("{name}", process.name())
                        .replace("\\", "\\\\")
                        .replace("\"", "\\\""))
                .collect(Collectors.joining("\"\n\"", "\"", "\"\n"));
    }

    private static List<String> chooseDefaults(ProcessRole role, ClusterOptions options) {
        int heapMebibytes = role == ProcessRole.NODE ? getNodeHeapMebibytes(options) : options.coordinatorHeapMebibytes;
        List<String> flags = new ArrayList<>(List.of(
                "-Xmx" + heapMebibytes + "m",
                "-Xms" + heapMebibytes / 2 + "m",
                // An array of half a region or more bypasses the young generation, and load buffers have megabytes.
                "-XX:G1HeapRegionSize="
                        + Math.clamp(Integer.highestOneBit(heapMebibytes / MIN_REGION_COUNT), 1, MAX_REGION_MEBIBYTES)
                        + "m",
                "-XX:ParallelGCThreads="
                        + Math.max(
                                2,
                                Runtime.getRuntime().availableProcessors()
                                        / Math.max(options.nodeCount, options.coordinatorCount)),
                "-XX:+ExitOnOutOfMemoryError",
                // The JVM's statistics file is memory-mapped, so its writeback on a busy disk would extend GC pauses.
                "-XX:+PerfDisableSharedMem",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow"));
        if (role == ProcessRole.NODE) {
            flags.add("--add-modules=jdk.incubator.vector");
        }
        return flags;
    }

    private static int getNodeHeapMebibytes(ClusterOptions options) {
        long memoryMebibytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        return Objects.requireNonNullElse(
                options.nodeHeapMebibytes,
                Math.clamp(memoryMebibytes / 4 / options.nodeCount, MIN_NODE_HEAP_MEBIBYTES, MAX_NODE_HEAP_MEBIBYTES));
    }
}
