package io.cinder.tools.cluster;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// The size and settings of a new local cluster. A command declares it as a `@Mixin`; a test assigns its fields.
public final class ClusterOptions {
    /// Turns off the optimizing compiler, whose CPU time a short-lived cluster does not recover.
    public static final String QUICK_COMPILER_FLAG = "-XX:TieredStopAtLevel=1";

    @Option(names = "--nodes", paramLabel = "COUNT", description = "Number of nodes. Default: ${DEFAULT-VALUE}.")
    public int nodeCount = 4;

    @Option(
            names = "--coordinators",
            paramLabel = "COUNT",
            description = "Number of coordinators. Default: ${DEFAULT-VALUE}.")
    public int coordinatorCount = 3;

    @Option(names = "--racks", paramLabel = "COUNT", description = "Number of racks. By default, each node is its own.")
    public int rackCount;

    @Option(
            names = "--disks",
            paramLabel = "COUNT",
            description =
                    "Number of storage directories of each node: disk-1, disk-2 and so on in its data directory. Default: ${DEFAULT-VALUE}.")
    public int diskCount = 1;

    @Option(
            names = "--import-dir",
            paramLabel = "PATH",
            description =
                    "Directory under which file:// paths of file loads must lie. Default: import in the cluster directory.")
    public @Nullable Path importDirectory;

    /// It fits hundreds of nodes on one machine, and is off because it lowers each node's throughput. See
    /// journal/scale.md.
    @Option(
            names = "--small-footprint",
            description =
                    "Give each node a heap of at most 112 MiB, few threads and shared classes, so that hundreds fit on one machine.")
    public boolean smallFootprint;

    @Option(
            names = "--query-nodes",
            paramLabel = "COUNT",
            description =
                    "With --small-footprint: the first nodes get a 1 GiB heap, a warm-up and the optimizing compiler, to merge the results of large queries.")
    public int queryNodeCount;

    @Option(
            names = "--node-heap-mb",
            paramLabel = "MIB",
            description = "Heap of each node. By default, the nodes share a quarter of the machine's memory.")
    public @Nullable Integer nodeHeapMebibytes;

    @Option(
            names = "--coordinator-heap-mb",
            paramLabel = "MIB",
            description = "Heap of each coordinator, whose labels are on disk. Default: ${DEFAULT-VALUE}.")
    public int coordinatorHeapMebibytes = 512;

    @Option(
            names = "--jvm-option",
            paramLabel = "FLAG",
            description = "Extra JVM flag for all processes. {name} becomes the name of the process.")
    public List<String> jvmOptions = new ArrayList<>();

    @Option(
            names = "--node-setting",
            paramLabel = "KEY=VALUE",
            description = "Extra setting of each node; see 'cinder node --help'.")
    public Map<String, String> nodeSettings = new LinkedHashMap<>();

    @Option(
            names = "--coordinator-setting",
            paramLabel = "KEY=VALUE",
            description = "Extra setting of each coordinator.")
    public Map<String, String> coordinatorSettings = new LinkedHashMap<>();

    int getPortCount() {
        return ClusterInitializer.PORTS_PER_PROCESS * (nodeCount + coordinatorCount);
    }
}
