package io.cinder.tools.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/// Chooses the JVM flags of servers that share a machine. The JVM's defaults assume that it has the machine alone.
final class JvmOptions {
    /// Fewer threads and less native memory, at the cost of peak speed and longer collection pauses.
    private static final List<String> SMALL_FOOTPRINT_FLAGS = List.of(
            "-XX:+UseSerialGC",
            "-XX:ActiveProcessorCount=1",
            ClusterOptions.QUICK_COMPILER_FLAG,
            "-XX:ReservedCodeCacheSize=32m",
            // The heap starts small and shrinks again, so only the nodes that need a large one have it.
            "-Xms32m",
            "-Xmn8m",
            "-XX:MinHeapFreeRatio=25",
            "-XX:MaxHeapFreeRatio=35",
            "-XX:-ShrinkHeapInSteps",
            "-XX:MarkSweepDeadRatio=0",
            "-XX:SoftRefLRUPolicyMSPerMB=0",
            // One arena with chunks of 1 MiB, where Netty's default allocator takes about 10 MiB.
            "-Dio.netty.allocator.type=pooled",
            "-Dio.netty.allocator.numDirectArenas=1",
            "-Dio.netty.allocator.maxOrder=7",
            "-XX:TrimNativeHeapInterval=10000",
            "-XX:+UnlockDiagnosticVMOptions",
            // Mapping the class archive at a random address would give each process a private copy of it.
            "-XX:ArchiveRelocationMode=0");

    /// The serial collector would use the whole heap, which only several large aggregates at once need.
    private static final List<String> QUERY_NODE_FLAGS = List.of(
            "-XX:-UseSerialGC",
            "-XX:+UseG1GC",
            // With one carrier thread, planning a query would delay every other request.
            "-XX:ActiveProcessorCount=4",
            "-XX:GCTimeRatio=1",
            "-Xmx1g",
            "-Xms320m",
            "-Xmn64m",
            "-XX:TieredStopAtLevel=4",
            "-XX:ReservedCodeCacheSize=128m");

    private static final int SMALL_HEAP_MEBIBYTES = 112;
    private static final int MIN_NODE_HEAP_MEBIBYTES = 512;
    private static final int MAX_NODE_HEAP_MEBIBYTES = 4096;
    private static final int MIN_REGION_COUNT = 128;
    private static final int MAX_REGION_MEBIBYTES = 32;

    /// Loads keep little alive, so a larger young generation only costs page faults.
    private static final int MAX_YOUNG_MEBIBYTES = 256;

    private JvmOptions() {}

    /// Returns the contents of an argument file for the `java` launcher.
    static String formatArgumentFile(ClusterFile.Entry process, ClusterOptions options, Path clusterDirectory) {
        List<String> flags = new ArrayList<>(readFlags("server-jvm.options"));
        if (System.getProperty("os.name").equals("Linux")) {
            flags.add("-XX:+UseTransparentHugePages");
        }
        if (process.role() == ProcessRole.COORDINATOR) {
            flags.addAll(readFlags("coordinator-jvm.options"));
            flags.addAll(chooseCollectorFlags(options.coordinatorHeapMebibytes, options));
        } else if (options.smallFootprint) {
            flags.addAll(SMALL_FOOTPRINT_FLAGS);
            flags.add("-XX:SharedArchiveFile=" + ClassArchive.getPath(clusterDirectory));
            flags.add("-Xmx" + Objects.requireNonNullElse(options.nodeHeapMebibytes, SMALL_HEAP_MEBIBYTES) + "m");
            if (process.parseNumber() <= options.queryNodeCount) {
                flags.addAll(QUERY_NODE_FLAGS);
            }
        } else {
            flags.addAll(chooseCollectorFlags(getNodeHeapMebibytes(options), options));
            // A starting node keeps all its compiler threads busy.
            flags.add("-XX:CICompilerCount=" + getProcessorShare(options));
            flags.add("--add-modules=jdk.incubator.vector");
            flags.addAll(ClassArchive.listFlags(clusterDirectory, process.name()));
        }
        options.jvmOptions.forEach(flag -> flags.add(flag.replace("{name}", process.name())));
        return flags.stream().map(JvmOptions::formatLine).collect(Collectors.joining());
    }

    /// Reads a file that the build copies from `bin` into the jar.
    private static List<String> readFlags(String fileName) {
        try {
            return Resources.readLines(Resources.getResource(JvmOptions.class, "/" + fileName), UTF_8).stream()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static String formatLine(String flag) {
        return '"' + flag.replace("\\", "\\\\").replace("\"", "\\\"") + "\"\n";
    }

    private static List<String> chooseCollectorFlags(int heapMebibytes, ClusterOptions options) {
        // A server prefaults a heap of a fixed size, which keeps page faults out of collection pauses.
        List<String> flags = new ArrayList<>(List.of("-Xmx" + heapMebibytes + "m", "-Xms" + heapMebibytes + "m"));
        // An array of half a region or more bypasses the young generation, and load buffers have megabytes.
        int regionMebibytes =
                Math.clamp(Integer.highestOneBit(heapMebibytes / MIN_REGION_COUNT), 1, MAX_REGION_MEBIBYTES);
        flags.add("-XX:G1HeapRegionSize=" + regionMebibytes + "m");
        flags.add("-XX:MaxNewSize=" + Math.min(heapMebibytes / 4, MAX_YOUNG_MEBIBYTES) + "m");
        flags.add("-XX:ParallelGCThreads=" + getProcessorShare(options));
        return flags;
    }

    private static int getProcessorShare(ClusterOptions options) {
        int processCount = Math.max(options.nodeCount, options.coordinatorCount);
        return Math.max(2, Runtime.getRuntime().availableProcessors() / processCount);
    }

    private static int getNodeHeapMebibytes(ClusterOptions options) {
        long memoryMebibytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        return Objects.requireNonNullElse(
                options.nodeHeapMebibytes,
                Math.clamp(memoryMebibytes / 4 / options.nodeCount, MIN_NODE_HEAP_MEBIBYTES, MAX_NODE_HEAP_MEBIBYTES));
    }
}
