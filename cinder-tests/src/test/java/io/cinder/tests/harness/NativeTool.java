package io.cinder.tests.harness;

import com.google.common.base.Splitter;
import io.cinder.tools.cluster.ProcessLifetime;
import io.cinder.tools.support.Waits;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Assumptions;

/// A program on the `PATH` that a test runs. `bin/install-test-tools` lists them.
public record NativeTool(Path executable) {
    /// Skips the calling test if the tool is missing, or fails it if `CI=true`.
    public static NativeTool requireTool(String name) {
        String message = "Native tool '%s' is not on the PATH".formatted(name);
        return Splitter.on(File.pathSeparator)
                .splitToStream(System.getenv("PATH"))
                .map(directory -> Path.of(directory).resolve(name))
                .filter(Files::isExecutable)
                .map(NativeTool::new)
                .findFirst()
                .orElseGet(() -> Boolean.parseBoolean(System.getenv("CI"))
                        ? Assertions.fail(message)
                        : Assumptions.abort(message));
    }

    public CommandOutput run(String... arguments) throws IOException {
        List<String> command = Stream.concat(Stream.of(executable.toString()), Stream.of(arguments))
                .toList();
        Path outputFile = Files.createTempFile("cinder-tool-", ".log");
        Process process = ProcessLifetime.ATTACHED.startProcess(new ProcessBuilder(command), outputFile);
        try {
            Waits.waitUntil(executable + " exits", TestCluster.TIMEOUT, () -> !process.isAlive());
            return new CommandOutput(process.exitValue(), Files.readString(outputFile));
        } finally {
            process.destroyForcibly();
            Files.delete(outputFile);
        }
    }
}
