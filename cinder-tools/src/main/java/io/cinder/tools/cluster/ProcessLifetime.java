package io.cinder.tools.cluster;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.stream.Stream;

/// Whether a child process survives the JVM that starts it.
public enum ProcessLifetime {
    /// It survives this JVM and its terminal.
    DETACHED,
    /// It is killed when this JVM ends, even by SIGKILL and even if the child is paused.
    ATTACHED;

    /// Starts the command of `builder` with an empty input, and appends its output to `logFile`.
    public Process startProcess(ProcessBuilder builder, Path logFile) throws IOException {
        if (this == DETACHED) {
            // Both commands replace themselves with their argument, so the PID is the JVM's. Only Linux has setsid.
            String wrapper = "Linux".equals(System.getProperty("os.name")) ? "setsid" : "nohup";
            builder.command(Stream.concat(Stream.of(wrapper), builder.command().stream())
                    .toList());
        }
        Process process = builder.redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(logFile.toFile()))
                .start();
        process.getOutputStream().close();
        if (this == ATTACHED) {
            startWatchdog(process);
        }
        return process;
    }

    /// The watchdog reads a pipe from this JVM, which the kernel closes however the JVM ends.
    private static void startWatchdog(Process process) throws IOException {
        Process watchdog = new ProcessBuilder(
                        "sh", "-c", "trap '' HUP INT TERM; read -r line; kill -KILL " + process.pid())
                .start();
        var _ = process.onExit().thenRun(watchdog::destroyForcibly);
    }
}
