package io.cinder.server.config;

import io.cinder.storage.repair.RepairConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// The settings of `cinder node`. The default ports are those of Doris.
public final class NodeOptions extends ServerOptions {
    private static final long BYTES_PER_MB = 1_000_000;

    @Option(names = "--mysql-port", paramLabel = "PORT", description = "Port for the MySQL protocol.")
    public int mysqlPort = 9030;

    @Option(
            names = "--rack",
            paramLabel = "NAME",
            description = "Failure domain; the replicas of a tablet are spread over racks. Default: the node's name.")
    private @Nullable String rack;

    @Option(
            names = "--import-directory",
            paramLabel = "PATH",
            description =
                    "Directory under which file:// paths of file loads must lie. Default: such paths are refused.")
    public @Nullable Path importDirectory;

    @Option(
            names = "--storage-directories",
            split = "\\s*,\\s*",
            splitSynopsisLabel = ",",
            paramLabel = "PATH",
            description =
                    "One directory on each disk for replicas, separated by commas; a relative path is under the data directory. Default: the data directory.")
    public List<Path> storageDirectories = new ArrayList<>();

    @Option(
            names = "--serve-purged-rows",
            arity = "1",
            paramLabel = "BOOLEAN",
            description =
                    "Serve replicas from before a purge, whose removed rows then return. Default: ${DEFAULT-VALUE}.")
    public boolean servePurgedRows;

    /// Shorter than the 30 s that Kubernetes waits before it sends SIGKILL.
    @Option(
            names = "--drain-timeout-seconds",
            paramLabel = "SECONDS",
            description = "How long running requests and statements may continue after SIGTERM.")
    public int drainTimeoutSeconds = 20;

    @Option(
            names = "--slow-query-millis",
            paramLabel = "MILLISECONDS",
            description = "Log the statements that take this long. Default: ${DEFAULT-VALUE}.")
    public int slowQueryMillis = 1_000;

    @Option(
            names = "--warm-up",
            arity = "1",
            paramLabel = "BOOLEAN",
            description = "Compile the row path and load the SQL planner at start. Default: ${DEFAULT-VALUE}.")
    public boolean warmUp = true;

    @Option(
            names = "--repair-send-mb-per-second",
            paramLabel = "MB",
            description = "What this node sends to rebuild, move and repair replicas. Default: ${DEFAULT-VALUE}.")
    private int repairSendMbPerSecond = (int) (RepairConfig.DEFAULT.sendBytesPerSecond() / BYTES_PER_MB);

    @Option(
            names = "--repair-receive-mb-per-second",
            paramLabel = "MB",
            description = "What this node receives to rebuild, move and repair replicas. Default: ${DEFAULT-VALUE}.")
    private int repairReceiveMbPerSecond = (int) (RepairConfig.DEFAULT.receiveBytesPerSecond() / BYTES_PER_MB);

    @Option(
            names = "--remote-cache-mb",
            paramLabel = "MB",
            description = "Space in the data directory for cached rows of object stores. Default: a tenth of its disk.")
    private @Nullable Integer remoteCacheMb;

    public NodeOptions() {
        super(/* httpPort= */ 8040, /* internalPort= */ 9060);
    }

    public RepairConfig getRepairConfig() {
        return RepairConfig.DEFAULT.withBandwidth(
                repairSendMbPerSecond * BYTES_PER_MB, repairReceiveMbPerSecond * BYTES_PER_MB);
    }

    /// Returns a negative number for the default.
    public long getRemoteCacheBytes() {
        return remoteCacheMb == null ? -1 : remoteCacheMb * BYTES_PER_MB;
    }

    public String getRack() {
        return Objects.requireNonNullElse(rack, name);
    }
}
