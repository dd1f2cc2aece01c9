package io.cinder.tests.harness;

import io.cinder.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/// The exit code of a command, and its standard output and error together.
public record CommandOutput(int exitCode, String text) {
    /// Runs a `cinder` command in this JVM.
    public static CommandOutput runCinder(String... arguments) {
        var text = new StringWriter();
        var writer = new PrintWriter(text, true);
        int exitCode = Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
        return new CommandOutput(exitCode, text.toString());
    }

    /// Runs a `cinder` command in a new JVM, with `environment` added to that of the test.
    public static CommandOutput runCinder(Map<String, String> environment, String... arguments) throws IOException {
        List<String> command = new ArrayList<>();
        environment.forEach((name, value) -> command.add(name + "=" + value));
        command.add(System.getProperty("java.home") + "/bin/java");
        command.add("--class-path=" + System.getProperty("java.class.path"));
        command.add(Main.class.getName());
        command.addAll(List.of(arguments));
        return NativeTool.requireTool("env").run(command.toArray(String[]::new));
    }
}
