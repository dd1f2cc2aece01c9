package io.cinder.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsCommandTest {
    private final StringWriter output = new StringWriter();
    private final StringWriter errorOutput = new StringWriter();

    @Test
    void printsOnlyThePasswordHashForAnExistingCluster(@TempDir Path directory) throws IOException {
        assertThat(runWithConfig(directory, "name=node-1\ncluster-secret=0123456789abcdef\n"))
                .isZero();

        assertThat(output.toString())
                .startsWith("root-password-hash=pbkdf2-sha256:")
                .hasLineCount(1);
        assertThat(errorOutput.toString()).startsWith("Password of user root: ");
    }

    @Test
    void refusesAFileWithoutAClusterSecret(@TempDir Path directory) throws IOException {
        assertThat(runWithConfig(directory, "name=node-1\n")).isOne();

        assertThat(output.toString()).isEmpty();
        assertThat(errorOutput.toString()).contains("has no cluster-secret");
    }

    private int runWithConfig(Path directory, String settings) throws IOException {
        Path file = Files.writeString(directory.resolve("node.properties"), settings);
        return Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errorOutput))
                .execute("credentials", "--config", file.toString());
    }
}
