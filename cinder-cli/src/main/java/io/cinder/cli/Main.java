package io.cinder.cli;

import static java.util.Objects.requireNonNull;

import io.cinder.bench.compare.CompareCommand;
import io.cinder.bench.scenario.BenchCommand;
import io.cinder.bench.stress.StressCommand;
import io.cinder.bench.verify.VerifyCommand;
import io.cinder.cli.command.ClusterCommand;
import io.cinder.cli.command.CoordinatorCommand;
import io.cinder.cli.command.CredentialsCommand;
import io.cinder.cli.command.DemoCommand;
import io.cinder.cli.command.LoadCommand;
import io.cinder.cli.command.LocaleText;
import io.cinder.cli.command.NodeCommand;
import io.cinder.cli.command.SqlCommand;
import io.cinder.client.ClientException;
import io.cinder.core.error.CinderException;
import io.cinder.tools.support.Quantities;
import io.cinder.tools.support.UsageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import picocli.AutoComplete.GenerateCompletion;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/// Parses the command line and runs one command. The exit code is 0 on success, 1 on failure and 2 on invalid usage.
@Command(
        name = "cinder",
        description = "Exactly-once ingest for a replicated columnar store.",
        mixinStandardHelpOptions = true,
        sortOptions = false,
        abbreviateSynopsis = true,
        usageHelpWidth = 110,
        versionProvider = Main.VersionProvider.class,
        scope = ScopeType.INHERIT)
public final class Main {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            ClusterCommand.class,
            CoordinatorCommand.class,
            NodeCommand.class,
            LoadCommand.class,
            SqlCommand.class,
            DemoCommand.class,
            BenchCommand.class,
            CompareCommand.class,
            VerifyCommand.class,
            StressCommand.class,
            CredentialsCommand.class,
            GenerateCompletion.class);

    private Main() {}

    public static void main(String[] arguments) {
        // Names and messages are parsed again, and some locales format numbers with other digits.
        Locale.setDefault(Locale.ROOT);
        // Describing all commands would take a tenth of a server's start.
        List<Class<?>> named = SUBCOMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        boolean needsAll = named.isEmpty() || named.contains(GenerateCompletion.class);
        System.exit(createCommandLine(needsAll ? SUBCOMMANDS : named).execute(arguments));
    }

    public static CommandLine createCommandLine() {
        return createCommandLine(SUBCOMMANDS);
    }

    private static CommandLine createCommandLine(List<Class<?>> subcommands) {
        var root = new CommandLine(new Main());
        subcommands.forEach(root::addSubcommand);
        return root.setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .registerConverter(Duration.class, Quantities::parseDuration)
                .registerConverter(Path.class, Main::parsePath)
                .setExecutionStrategy(Main::executeCommand)
                .setExecutionExceptionHandler((failure, commandLine, _) -> reportFailure(failure, commandLine));
    }

    private static Path parsePath(String text) {
        if (text.isEmpty()) {
            throw new CommandLine.TypeConversionException("the path is empty; write . for the working directory");
        }
        return Path.of(text);
    }

    private static int executeCommand(CommandLine.ParseResult parsed) {
        try {
            parsed.originalArgs().forEach(LocaleText::checkDecoded);
        } catch (IllegalArgumentException failure) {
            parsed.commandSpec().commandLine().getErr().println("Error: " + failure.getMessage());
            return CommandLine.ExitCode.USAGE;
        }
        return new CommandLine.RunLast().execute(parsed);
    }

    /// Prints an expected failure as one message. Any other is a bug, and keeps its stack trace.
    private static int reportFailure(Exception failure, CommandLine commandLine) throws Exception {
        Throwable cause =
                failure instanceof UncheckedIOException unchecked ? requireNonNull(unchecked.getCause()) : failure;
        String message = switch (cause) {
            // Its message is only the path; the class name states the cause.
            case FileSystemException _ -> cause.getClass().getSimpleName() + ": " + cause.getMessage();
            case CinderException _, ClientException _, IOException _, IllegalArgumentException _ -> cause.getMessage();
            default -> throw failure;
        };
        commandLine.getErr().println("Error: " + message);
        return cause instanceof UsageException ? CommandLine.ExitCode.USAGE : CommandLine.ExitCode.SOFTWARE;
    }

    static final class VersionProvider implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {
                "Cinder "
                        + Objects.requireNonNullElse(
                                Main.class.getPackage().getImplementationVersion(), "(not packaged)")
            };
        }
    }
}
