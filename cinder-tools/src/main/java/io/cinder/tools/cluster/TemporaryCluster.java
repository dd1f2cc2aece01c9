package io.cinder.tools.cluster;

import io.cinder.tools.support.Directories;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntSupplier;

/// Owns a [LocalCluster] in a temporary directory, on free ports. Its processes never outlive this JVM.
public final class TemporaryCluster implements Closeable {
    /// For two nodes that are added later.
    private static final int SPARE_PORT_COUNT = 2 * ClusterInitializer.PORTS_PER_PROCESS;

    private final LocalCluster cluster;
    private final PortRange ports;
    private final Thread shutdownHook = new Thread(this::destroyCluster);
    private volatile boolean directoryKept;

    private TemporaryCluster(LocalCluster cluster, PortRange ports) {
        this.cluster = cluster;
        this.ports = ports;
    }

    /// Writes the configuration, and launches nothing.
    public static TemporaryCluster create(ClusterOptions options) throws IOException {
        PortRange ports = PortRange.reservePorts(options.getPortCount() + SPARE_PORT_COUNT);
        Path directory = Files.createTempDirectory("cinder-");
        LocalCluster.initializeDirectory(directory, ports.getBasePort(), options);
        var temporary = new TemporaryCluster(LocalCluster.open(directory, ProcessLifetime.ATTACHED), ports);
        Runtime.getRuntime().addShutdownHook(temporary.shutdownHook);
        return temporary;
    }

    /// Returns when the cluster accepts loads.
    public static TemporaryCluster start(ClusterOptions options) throws IOException {
        TemporaryCluster temporary = create(options);
        try {
            temporary.cluster.start();
            return temporary;
        } catch (RuntimeException failure) {
            temporary.keepDirectory();
            temporary.close();
            throw failure;
        }
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    /// Leaves the logs and data for diagnosis, and returns their directory.
    public Path keepDirectory() {
        directoryKept = true;
        return cluster.getDirectory();
    }

    /// Returns the exit code of `action`. Unless it succeeds, the directory is kept and named on `output`.
    public int runKeepingFailure(IntSupplier action, PrintWriter output) {
        int exitCode = 1;
        try {
            exitCode = action.getAsInt();
            return exitCode;
        } finally {
            if (exitCode != 0) {
                output.println("The files of the cluster are kept in " + keepDirectory());
            }
        }
    }

    @Override
    public void close() throws IOException {
        destroyCluster();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        ports.close();
    }

    private synchronized void destroyCluster() {
        cluster.killAll();
        if (!directoryKept) {
            Directories.deleteTree(cluster.getDirectory());
        }
    }
}
