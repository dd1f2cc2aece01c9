package io.cinder.load.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Fingerprint;
import io.cinder.format.InputDialect;
import io.cinder.format.InputFormat;
import io.cinder.format.InputOptions;
import io.cinder.format.InputPlan;
import io.cinder.format.SplittableInput;
import io.cinder.load.pipeline.FingerprintHasher;
import io.cinder.protocol.fileload.InputFile;
import io.cinder.protocol.fileload.SourceFile;
import io.cinder.protocol.fileload.SubmitFileLoad;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.sql.statement.SqlText;
import io.cinder.sql.statement.SqlTokenizer;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/// The files of a job, fixed at its submission.
///
/// @param inputOptions see [FileLoadSpec#inputOptions]
/// @param fingerprint covers the options that determine rows, and each file's path, size and version; no
///     credentials
/// @param tableIndexes see [FileLoadSpec#tableIndexes]
public record FileLoadPlan(
        List<Map<String, String>> inputOptions,
        List<List<Integer>> tableIndexes,
        List<InputFile> files,
        Fingerprint fingerprint) {
    /// Files that are read with the same options. A job reads a file once for each distinct set of options.
    ///
    /// @param tableIndexes those of its table and of its child tables, among the tables of the job
    public record DataDescription(List<String> patterns, Map<String, String> options, List<Integer> tableIndexes) {
        public DataDescription(List<String> patterns, Map<String, String> options) {
            this(patterns, options, List.of(0));
        }
    }

    private record OptionsKey(Map<String, String> options, List<Integer> tableIndexes) {}

    /// The heap size of the objects that describe a file, without its strings.
    private static final int FILE_OVERHEAD_BYTES = 300;

    private record ListedFile(SourceFile file, boolean hasWildcard) {}

    /// Equal values yield the same rows.
    private record FileRead(Object fileKey, String canonicalOptions) {}

    /// @param canonicalForm enters the fingerprint
    /// @param normalizedForm is equal for options that yield the same rows
    private record ResolvedOptions(
            int index, String canonicalForm, String normalizedForm, boolean isParquet, boolean isSplittable) {
        /// @param tableName empty in a job with one table
        static ResolvedOptions of(int index, Map<String, String> options, InputPlan plan, String tableName) {
            String pathColumns = "\0" + options.getOrDefault(FileOptions.COLUMNS_FROM_PATH, "")
                    + (tableName.isEmpty() ? "" : "\0" + tableName.toLowerCase(Locale.ROOT));
            return new ResolvedOptions(
                    index,
                    plan.getOptions().getCanonicalForm() + pathColumns,
                    plan.getOptions().getCanonicalForm(FileLoadPlan::normalizeExpression)
                            + pathColumns.toLowerCase(Locale.ROOT),
                    plan.getOptions().format() == InputFormat.PARQUET,
                    FileLoadPlan.isSplittable(plan));
        }
    }

    public static FileLoadPlan create(
            FileSource source, List<DataDescription> descriptions, TableDefinition table, String mode) {
        return create(source, descriptions, List.of(table), mode, _ -> {});
    }

    /// Lists the files and checks their options against the table. It blocks.
    ///
    /// @param mode distinguishes an append from each overwrite in the fingerprint
    /// @param addMemoryBytes receives the heap that each file takes until the job is submitted, and may throw
    public static FileLoadPlan create(
            FileSource source,
            List<DataDescription> descriptions,
            List<TableDefinition> tables,
            String mode,
            LongConsumer addMemoryBytes) {
        Map<OptionsKey, ResolvedOptions> resolvedOptions = new LinkedHashMap<>();
        List<InputFile> files = new ArrayList<>();
        Map<FileRead, String> urisByRead = new HashMap<>();
        var hasher = new FingerprintHasher("FILES " + mode);
        var formatCheck = new TableFormatCheck(source);
        for (DataDescription description : descriptions) {
            List<Integer> tableIndexes = description.tableIndexes();
            List<TableDefinition> targets = Lists.transform(tableIndexes, tables::get);
            int firstFileIndex = files.size();
            for (ListedFile listed : listFiles(formatCheck, description, addMemoryBytes)) {
                SourceFile file = listed.file();
                ResolvedOptions options = resolvedOptions.computeIfAbsent(
                        new OptionsKey(FileOptions.resolveOptions(file.uri(), description.options()), tableIndexes),
                        key -> ResolvedOptions.of(
                                resolvedOptions.size(),
                                key.options(),
                                FileOptions.createEncoder(key.options(), targets, file.uri(), Instant.now())
                                        .getPlan(),
                                tables.size() == 1 ? "" : targets.getFirst().name()));
                String earlierUri;
                try {
                    if (options.isParquet() && listed.hasWildcard()) {
                        formatCheck.checkFile(file.uri());
                    }
                    earlierUri = urisByRead.putIfAbsent(
                            new FileRead(source.readFileKey(file), options.normalizedForm()), file.uri());
                } catch (IOException failure) {
                    throw createListingFailure(file.uri(), failure);
                }
                if (earlierUri != null) {
                    checkSameUri(earlierUri, file.uri());
                    continue;
                }
                files.add(new InputFile(file, options.index(), options.isSplittable(), tableIndexes.getFirst()));
                checkFileCount(files.size(), file.uri());
                byte[] identity = String.join(
                                "\0",
                                options.canonicalForm(),
                                file.uri(),
                                Long.toString(file.sizeBytes()),
                                file.version(),
                                "")
                        .getBytes(UTF_8);
                hasher.addPayload(identity, 0, identity.length);
            }
            List<InputFile> parentEntries = List.copyOf(files.subList(firstFileIndex, files.size()));
            for (int childIndex : tableIndexes.subList(1, tableIndexes.size())) {
                checkFileCount(
                        files.size() + parentEntries.size(),
                        description.patterns().getFirst());
                parentEntries.forEach(entry -> files.add(entry.withTableIndex(childIndex)));
            }
        }
        return new FileLoadPlan(
                resolvedOptions.keySet().stream().map(OptionsKey::options).toList(),
                tables.size() == 1
                        ? List.of()
                        : resolvedOptions.keySet().stream()
                                .map(OptionsKey::tableIndexes)
                                .toList(),
                files,
                hasher.getFingerprint());
    }

    /// Returns fingerprint version 2, which also covers the encoding of each file.
    public Fingerprint computeVersion2Fingerprint() {
        List<String> encodings = inputOptions.stream()
                .map(options -> InputOptions.parse(options, InputDialect.NATIVE)
                        .encoding()
                        .name())
                .toList();
        var hasher = new FingerprintHasher(
                files.stream().map(file -> encodings.get(file.optionsIndex())).collect(Collectors.joining(",")));
        Fingerprint combined = FingerprintHasher.combineFingerprints(fingerprint, hasher.getFingerprint());
        return new Fingerprint(2, combined.highBits(), combined.lowBits());
    }

    /// Returns the files after [FileSource#limitChangeTime]. It blocks.
    public List<InputFile> limitChangeTimes(FileSource source) {
        List<InputFile> limitedFiles = new ArrayList<>();
        for (InputFile file : files) {
            try {
                limitedFiles.add(file.withSource(source.limitChangeTime(file.source())));
            } catch (IOException failure) {
                throw createListingFailure(file.source().uri(), failure);
            }
        }
        return limitedFiles;
    }

    /// Removes the differences in spacing, comments, quoting and the letter case of names.
    private static String normalizeExpression(String expression) {
        return SqlTokenizer.tokenize(expression).stream()
                .map(token -> token.isIdentifier()
                        ? token.text().toLowerCase(Locale.ROOT)
                        : token.kind() + SqlText.quoteString(token.text()))
                .collect(Collectors.joining("\0"));
    }

    private static boolean isSplittable(InputPlan plan) {
        if (!plan.getOptions().format().isContainer()) {
            return SplittableInput.isSupported(plan);
        }
        if (plan.getOptions().needsDecoding()) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "A Parquet or Avro file must not be compressed as a whole; remove COMPRESS_TYPE");
        }
        return true;
    }

    /// Neither path can be chosen, because paths supply column values.
    private static void checkSameUri(String earlierUri, String uri) {
        if (!earlierUri.equals(uri)) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "The load names one file twice through a link, as '%s' and as '%s'".formatted(earlierUri, uri));
        }
    }

    private static Collection<ListedFile> listFiles(
            TableFormatCheck formatCheck, DataDescription description, LongConsumer addMemoryBytes) {
        Map<String, ListedFile> filesByUri = new TreeMap<>();
        for (String pattern : description.patterns()) {
            for (String alternative : BraceExpansion.expandPattern(pattern)) {
                boolean hasWildcard = new PathPattern(alternative).hasWildcard();
                visitMatches(formatCheck, alternative, file -> {
                    if (filesByUri.put(file.uri(), new ListedFile(file, hasWildcard)) == null) {
                        checkFileCount(filesByUri.size(), pattern);
                        addMemoryBytes.accept((long) FILE_OVERHEAD_BYTES
                                + file.uri().length()
                                + file.version().length());
                    }
                });
            }
        }
        return filesByUri.values();
    }

    private static void visitMatches(TableFormatCheck formatCheck, String pattern, Consumer<SourceFile> visitor) {
        var hasMatch = new AtomicBoolean();
        try {
            formatCheck.visitFiles(pattern, file -> {
                hasMatch.set(true);
                visitor.accept(file);
            });
        } catch (IOException failure) {
            throw createListingFailure(pattern, failure);
        }
        if (!hasMatch.get()) {
            throw new CinderException(ErrorCode.INVALID_ARGUMENT, "No file matches '%s'".formatted(pattern));
        }
    }

    private static void checkFileCount(int fileCount, String pattern) {
        if (fileCount > SubmitFileLoad.MAX_FILE_COUNT) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "With '%s', the load has more than maxFileCount=%d"
                            .formatted(pattern, SubmitFileLoad.MAX_FILE_COUNT));
        }
    }

    private static CinderException createListingFailure(String pattern, IOException failure) {
        return new CinderException(
                ErrorCode.SOURCE_UNAVAILABLE, "Cannot list '%s': %s".formatted(pattern, failure), failure);
    }
}
