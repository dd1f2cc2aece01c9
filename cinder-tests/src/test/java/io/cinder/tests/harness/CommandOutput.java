package io.cinder.tests.harness;

import io.cinder.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;

/// The exit code of a command, and its standard output and error together.
public record CommandOutput(int exitCode, String text) {
    /// Runs a `cinder` command in this JVM.
    public static CommandOutput runCinder(String... arguments) {
        var text = new StringWriter();
        var writer = new PrintWriter(text, true);
        int exitCode = Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
        return new CommandOutput(exitCode, text.toString());
    }
}
