package io.cinder.tools.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.cinder.client.ClientConfig;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.transport.Address;
import io.cinder.tools.support.Directories;
import io.cinder.tools.support.RawHttpClient;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// One member of a [LocalCluster], across its restarts. One thread at a time may start or stop it.
public final class LocalProcess {
    private static final String MAIN_CLASS = "io.cinder.cli.Main";

    /// Start-up takes seconds; the rest allows for recovery on a saturated machine.
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(2);
    private static final int LOG_TAIL_BYTES = 3_000;

    private final ProcessFiles files;
    private final ProcessLifetime lifetime;
    private final Runnable onLaunched;
    private final URI httpUrl;
    private final RawHttpClient httpClient;
    private volatile ClusterFile.Entry entry;
    private volatile @Nullable Process child;
    private volatile String classPath = System.getProperty("java.class.path");

    /// @param clientConfig has only the URL of this process
    LocalProcess(
            ClusterFile.Entry entry,
            ProcessFiles files,
            ProcessLifetime lifetime,
            ClientConfig clientConfig,
            Runnable onLaunched) {
        this.entry = entry;
        this.files = files;
        this.lifetime = lifetime;
        this.onLaunched = onLaunched;
        httpUrl = clientConfig.nodeUrls().getFirst();
        httpClient = new RawHttpClient(httpUrl, clientConfig);
    }

    public String getName() {
        return entry.name();
    }

    public ProcessRole getRole() {
        return entry.role();
    }

    public long getPid() {
        return requireNonNull(entry.pid(), "The process has never started");
    }

    public URI getHttpUrl() {
        return httpUrl;
    }

    public Address getInternalAddress() {
        return new Address(ClusterInitializer.HOST, entry.httpPort() + ClusterInitializer.INTERNAL_PORT_OFFSET);
    }

    public int getMysqlPort() {
        return requireNonNull(entry.mysqlPort(), "Only nodes have a MySQL port");
    }

    public Path getDataDirectory() {
        return Path.of(entry.dataDirectory());
    }

    public Path getConfigFile() {
        return files.configFile();
    }

    public Path getLogFile() {
        return files.logFile();
    }

    /// Returns a client with the credentials of user root.
    public RawHttpClient getHttpClient() {
        return httpClient;
    }

    /// A paused process counts as running.
    public boolean isRunning() {
        return findHandle().isPresent();
    }

    public boolean isPaused() {
        return isRunning() && ProcessStatistics.isStopped(getPid());
    }

    public boolean isReady() {
        return httpClient
                .sendRequest(RawRequest.ofGet("/health"), HEALTH_TIMEOUT)
                .hasSucceeded();
    }

    /// Selects the release of later launches. The default is the class path of this JVM.
    public void setClassPath(String classPath) {
        this.classPath = classPath;
    }

    /// Starts the process unless it is running, and does not wait for it.
    public void launch() {
        if (isRunning()) {
            return;
        }
        // Another program on the port could answer the health check in place of this process.
        Waits.waitUntil(
                "port %d for %s is free".formatted(entry.httpPort(), getName()),
                STOP_TIMEOUT,
                () -> PortRange.isPortFree(entry.httpPort()));
        var builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=" + files.temporaryDirectory(),
                "@" + files.jvmOptionsFile(),
                MAIN_CLASS,
                getRole().getCommandName(),
                "--config",
                files.configFile().toString());
        // The JDK reads only the first 4 KB of another process's command line, which a class path would exceed.
        builder.environment().put("CLASSPATH", classPath);
        try {
            // A killed JVM leaves the native libraries that it extracted.
            Directories.deleteTree(files.temporaryDirectory());
            files.createDirectories();
            Process started = lifetime.startProcess(builder, files.logFile());
            child = started;
            entry = entry.withPid(started.pid());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        httpClient.close();
        onLaunched.run();
    }

    /// Fails, with the end of the log, if the process exits or does not become ready.
    public void waitUntilReady() {
        if (!Waits.pollCondition(START_TIMEOUT, () -> !isRunning() || isReady()) || !isRunning()) {
            String problem =
                    isRunning() ? "is not ready after %d s".formatted(START_TIMEOUT.toSeconds()) : "has exited";
            throw new CinderException(
                    ErrorCode.UNREACHABLE,
                    "%s %s. The end of %s:%n%s".formatted(getName(), problem, files.logFile(), readLogTail()));
        }
    }

    /// Sends SIGKILL and waits for the exit.
    public void kill() {
        requestKill();
        Waits.waitUntil(getName() + " exits", STOP_TIMEOUT, () -> !isRunning());
        httpClient.close();
    }

    /// Sends SIGTERM and waits for the exit. After a timeout, it kills the process.
    public void stop() {
        requestStop();
        Waits.pollCondition(STOP_TIMEOUT, () -> !isRunning());
        kill();
    }

    public void pause() {
        sendSignal("STOP");
    }

    public void resume() {
        sendSignal("CONT");
    }

    /// Kills the process and deletes its data directory.
    public void wipeDisk() {
        killWithDisk(DiskState.EMPTY);
    }

    /// Kills the process and copies its data directory, for a later restart with [DiskState#OLD].
    public void backUpDisk() {
        kill();
        Directories.copyTree(getDataDirectory(), files.backupDirectory());
    }

    /// Kills the process and leaves its data directory in `state`.
    public void killWithDisk(DiskState state) {
        kill();
        switch (state) {
            case OWN -> {}
            case OLD -> Directories.copyTree(files.backupDirectory(), getDataDirectory());
            case EMPTY -> Directories.deleteTree(getDataDirectory());
        }
    }

    public String readLogTail() {
        File logFile = files.logFile().toFile();
        try (var log = new RandomAccessFile(logFile, "r")) {
            byte[] tail = new byte[Math.clamp(log.length(), 0, LOG_TAIL_BYTES)];
            log.seek(log.length() - tail.length);
            log.readFully(tail);
            return new String(tail, UTF_8);
        } catch (IOException failure) {
            return failure.toString();
        }
    }

    @Override
    public String toString() {
        return getName();
    }

    ClusterFile.Entry getEntry() {
        return entry;
    }

    void requestKill() {
        findHandle().ifPresent(handle -> {
            List<ProcessHandle> children = handle.children().toList();
            handle.destroyForcibly();
            children.forEach(ProcessHandle::destroyForcibly);
        });
    }

    void requestStop() {
        findHandle().ifPresent(ProcessHandle::destroy);
        // A paused process handles SIGTERM only after it resumes.
        resume();
    }

    private void sendSignal(String signalName) {
        try {
            if (isRunning()) {
                new ProcessBuilder("sh", "-c", "kill -" + signalName + " " + getPid())
                        .start()
                        .onExit()
                        .join();
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /// A stored PID may now belong to another program, so it counts only with this process's configuration file.
    private Optional<ProcessHandle> findHandle() {
        Process started = child;
        if (started != null) {
            return started.isAlive() ? Optional.of(started.toHandle()) : Optional.empty();
        }
        return Optional.ofNullable(entry.pid())
                .flatMap(ProcessHandle::of)
                .filter(handle -> handle.info().commandLine().orElse("").contains("--config " + files.configFile()));
    }
}
