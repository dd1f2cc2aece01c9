package io.cinder.tools.support;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/// A command that returns an exit code, and prints to the writers of its command line, which tests replace.
@SuppressWarnings("NullAway.Init") // picocli assigns the specification.
public abstract class BaseCommand implements Callable<Integer> {
    @Spec
    private CommandSpec specification;

    protected final PrintWriter getOutput() {
        return specification.commandLine().getOut();
    }

    protected final PrintWriter getErrorOutput() {
        return specification.commandLine().getErr();
    }
}
