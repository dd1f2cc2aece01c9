package io.cinder.cli.command;

import static com.google.common.base.Preconditions.checkArgument;
import static io.cinder.tools.support.UsageException.checkUsage;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.cinder.client.CinderClient;
import io.cinder.client.ClientConfig;
import io.cinder.client.ClientException;
import io.cinder.client.PushResult;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.format.ChildTable;
import io.cinder.format.OptionReader;
import io.cinder.load.file.FileOptions;
import io.cinder.load.push.PushOptions;
import io.cinder.sql.statement.SqlText;
import io.cinder.tools.cluster.ConnectionOptions;
import io.cinder.tools.support.BaseCommand;
import io.cinder.tools.support.RemoteFileLoad;
import io.cinder.tools.support.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// `cinder load`.
@Command(
        name = "load",
        description = "Load each file as one atomic batch. A rerun skips the files that are already loaded.")
public final class LoadCommand extends BaseCommand {
    static final String CONFLICT_ADVICE =
            "load only its new rows, because --label would also load those that the table already has";

    private static final Set<String> DIGEST_HEADERS = Set.of("content-md5", "digest", "content-digest", "repr-digest");

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--table", required = true, paramLabel = "DATABASE.TABLE", description = "Target table.")
    @Nullable
    String qualifiedTable;

    @Option(
            names = "--label",
            paramLabel = "LABEL",
            description = "Label of a single file, which then loads even if it repeats a loaded file.")
    @Nullable
    String label;

    @Option(
            names = "--allow-replaced-files",
            description = "Load a file with new rows although other content was loaded from its path.")
    boolean allowsReplacedFiles;

    @Option(
            names = {"-o", "--option"},
            paramLabel = "NAME=VALUE",
            description =
                    "Load option, such as format=csv_with_names. The file extension sets the default format and compression.")
    Map<String, String> options = new LinkedHashMap<>();

    @Option(
            names = "--parallelism",
            paramLabel = "COUNT",
            description = "Number of files in progress; a key table gets them one by one. Default: ${DEFAULT-VALUE}.")
    int parallelism = 4;

    @Option(
            names = "--retry-timeout",
            defaultValue = "2m",
            paramLabel = "DURATION",
            description = "How long to retry each file. Default: ${DEFAULT-VALUE}.")
    Duration retryTimeout = Duration.ZERO;

    @Parameters(
            arity = "1..*",
            paramLabel = "FILE",
            description =
                    "Files to push. Or file:// or s3:// URIs with wildcards, which the nodes read and commit together under --label.")
    List<String> sources = new ArrayList<>();

    private enum Outcome {
        LOADED,
        SKIPPED,
        FAILED
    }

    private record FileReport(Path file, Outcome outcome, String detail) {}

    @Override
    public Integer call() throws IOException {
        List<String> nameParts = Splitter.on('.').splitToList(requireNonNull(qualifiedTable));
        checkUsage(nameParts.size() == 2, "Invalid --table=%s: expected DATABASE.TABLE", qualifiedTable);
        if (sources.getFirst().contains("://")) {
            return runFileLoad(nameParts.getFirst(), nameParts.getLast());
        }
        List<Path> files = sources.stream().map(Path::of).toList();
        checkUsage(label == null || files.size() == 1, "--label names one file, but fileCount=%s", files.size());
        checkUsage(parallelism > 0, "--parallelism=%s is not positive", parallelism);
        options.keySet().forEach(LoadCommand::checkOptionName);
        // A retry reads the file again, which a pipe does not allow.
        files.forEach(file -> checkArgument(Files.isRegularFile(file), "%s is missing or not a regular file", file));

        ClientConfig config = connection.createClientConfig();
        Multiset<Outcome> outcomes = EnumMultiset.create(Outcome.class);
        try (var client = new CinderClient(config.withTimeouts(config.attemptTimeout(), retryTimeout))) {
            var pusher = new FilePusher(client, nameParts.getFirst(), nameParts.getLast(), allowsReplacedFiles);
            Stream<FileReport> reports = files.size() > 1
                            && streamTableNames(nameParts.getLast())
                                    .anyMatch(table -> isKeyTable(client, nameParts.getFirst(), table))
                    ? files.stream()
                            .map(file -> outcomes.contains(Outcome.FAILED)
                                    ? new FileReport(
                                            file,
                                            Outcome.FAILED,
                                            "not sent, because its changes must follow those of the failed file")
                                    : loadFile(pusher, file))
                    : files.stream().gather(Gatherers.mapConcurrent(parallelism, file -> loadFile(pusher, file)));
            reports.forEach(report -> {
                outcomes.add(report.outcome());
                getOutput()
                        .printf(
                                "[%d/%d] %s %s: %s%n",
                                outcomes.size(), files.size(), report.outcome(), report.file(), report.detail());
            });
        }
        getOutput()
                .printf(
                        "%d loaded, %d skipped, %d failed%n",
                        outcomes.count(Outcome.LOADED),
                        outcomes.count(Outcome.SKIPPED),
                        outcomes.count(Outcome.FAILED));
        return outcomes.contains(Outcome.FAILED) ? 1 : 0;
    }

    /// Returns `table` and its child tables.
    private Stream<String> streamTableNames(String table) {
        return Stream.concat(
                Stream.of(table), ChildTable.parseTables(options).stream().map(ChildTable::tableName));
    }

    private static boolean isKeyTable(CinderClient client, String database, String table) {
        String sql =
                "SELECT 1 FROM information_schema.statistics WHERE LOWER(table_schema) = LOWER(%s) AND LOWER(table_name) = LOWER(%s) AND non_unique = 0"
                        .formatted(SqlText.quoteString(database), SqlText.quoteString(table));
        return !client.executeQuery(null, sql).rows().isEmpty();
    }

    /// Options are sent as headers, and a node cannot tell a misspelled one from the header of a proxy.
    private static void checkOptionName(String statedName) {
        String name = statedName.toLowerCase(Locale.ROOT);
        checkUsage(
                PushOptions.isOption(name) || PushOptions.isTuningOption(name) || DIGEST_HEADERS.contains(name),
                "Unknown load option '%s'",
                statedName);
    }

    private int runFileLoad(String database, String table) throws IOException {
        if (label == null) {
            throw new UsageException("A load of URIs needs --label");
        }
        ClientConfig config = connection.createClientConfig();
        try (var client = new CinderClient(config.withTimeouts(config.attemptTimeout(), retryTimeout))) {
            return new FileLoadRun(new RemoteFileLoad(client, database, label), getOutput(), getErrorOutput())
                    .run(table, sources, OptionReader.normalizeNames(options));
        }
    }

    private FileReport loadFile(FilePusher pusher, Path path) {
        Map<String, String> fileOptions = FileOptions.inferOptions(path.toString());
        fileOptions.putAll(OptionReader.normalizeNames(options));
        try {
            return describeResult(
                    path,
                    label != null
                            ? pusher.pushWithLabel(path, fileOptions, label)
                            : pusher.pushWithDerivedLabels(path, fileOptions));
        } catch (CinderException failure) {
            return new FileReport(path, Outcome.FAILED, failure.getCode() + ": " + failure.getMessage());
        } catch (ClientException failure) {
            return new FileReport(path, Outcome.FAILED, failure.getMessage() + chooseAdvice(failure));
        } catch (IOException failure) {
            return new FileReport(path, Outcome.FAILED, failure.toString());
        }
    }

    private String chooseAdvice(ClientException failure) {
        if (label == null && failure.getCode().equals(ErrorCode.LABEL_CONFLICT.name())) {
            return " (the file or its options changed after it was loaded; " + CONFLICT_ADVICE + ")";
        }
        return failure.isRetryable() ? " (it is safe to run this command again)" : "";
    }

    private static FileReport describeResult(Path file, PushResult result) {
        String identity = "label %s, transaction %d".formatted(result.label(), result.transactionId());
        if (result.dataRemoved()) {
            return new FileReport(
                    file,
                    Outcome.FAILED,
                    "DataRemoved: loaded earlier (%s), and %s; the rows with _txn_id = %d remain"
                            .formatted(identity, describeRemoval(result.removalConfirmed()), result.transactionId()));
        }
        if (result.duplicate()) {
            return new FileReport(file, Outcome.SKIPPED, "already loaded (%s)".formatted(identity));
        }
        return new FileReport(
                file,
                Outcome.LOADED,
                "%d rows, %d rejected (%s)".formatted(result.loadedRowCount(), result.rejectedRowCount(), identity));
    }

    static String describeRemoval(boolean isConfirmed) {
        return isConfirmed
                ? "some or all of its rows were removed since"
                : "the table has lost rows since, which may or may not be its own";
    }
}
