package io.cinder.load.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Fingerprint;
import io.cinder.format.InputFormat;
import io.cinder.format.InputPlan;
import io.cinder.format.SplittableInput;
import io.cinder.load.pipeline.FingerprintHasher;
import io.cinder.protocol.fileload.InputFile;
import io.cinder.protocol.fileload.SourceFile;
import io.cinder.protocol.fileload.SubmitFileLoad;
import io.cinder.protocol.metadata.TableDefinition;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/// The files of a job, fixed at its submission.
///
/// @param inputOptions see [FileLoadSpec#inputOptions]
/// @param fingerprint covers the options that determine rows, and each file's path, size and version; no
///     credentials
public record FileLoadPlan(List<Map<String, String>> inputOptions, List<InputFile> files, Fingerprint fingerprint) {
    /// Files that are read with the same options. A file that several patterns match is loaded once.
    public record DataDescription(List<String> patterns, Map<String, String> options) {}

    /// Lists the files and checks their options against the table. It blocks.
    ///
    /// @param mode distinguishes an append from each overwrite in the fingerprint
    public static FileLoadPlan create(
            FileSource source, List<DataDescription> descriptions, TableDefinition table, String mode) {
        List<Map<String, String>> inputOptions = new ArrayList<>();
        List<InputPlan> inputPlans = new ArrayList<>();
        List<InputFile> files = new ArrayList<>();
        var hasher = new FingerprintHasher("FILES " + mode);
        for (DataDescription description : descriptions) {
            for (SourceFile file : listFiles(source, description, SubmitFileLoad.MAX_FILE_COUNT - files.size())) {
                Map<String, String> options = FileOptions.inferOptions(file.uri());
                options.putAll(description.options());
                if (!inputOptions.contains(options)) {
                    inputOptions.add(options);
                    inputPlans.add(FileOptions.createEncoder(options, table, file.uri(), Instant.now())
                            .getPlan());
                }
                int optionsIndex = inputOptions.indexOf(options);
                InputPlan plan = inputPlans.get(optionsIndex);
                files.add(new InputFile(file, optionsIndex, isSplittable(plan)));
                byte[] identity = String.join(
                                "\0",
                                plan.getOptions().getCanonicalForm(),
                                options.getOrDefault(FileOptions.COLUMNS_FROM_PATH, ""),
                                file.uri(),
                                Long.toString(file.sizeBytes()),
                                file.version(),
                                "")
                        .getBytes(UTF_8);
                hasher.addPayload(identity, 0, identity.length);
            }
        }
        return new FileLoadPlan(inputOptions, files, hasher.getFingerprint());
    }

    private static boolean isSplittable(InputPlan plan) {
        if (plan.getOptions().format() != InputFormat.PARQUET) {
            return SplittableInput.isSupported(plan);
        }
        if (plan.getOptions().needsDecoding()) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED, "A Parquet file must not be compressed as a whole; remove COMPRESS_TYPE");
        }
        return true;
    }

    private static Collection<SourceFile> listFiles(FileSource source, DataDescription description, int maxCount) {
        Map<String, SourceFile> filesByUri = new TreeMap<>();
        for (String pattern : description.patterns()) {
            List<SourceFile> matches;
            try {
                matches = source.listFiles(pattern, maxCount + 1);
            } catch (IOException failure) {
                throw new CinderException(
                        ErrorCode.SOURCE_UNAVAILABLE, "Cannot list '%s': %s".formatted(pattern, failure), failure);
            }
            if (matches.isEmpty()) {
                throw new CinderException(ErrorCode.INVALID_ARGUMENT, "No file matches '%s'".formatted(pattern));
            }
            matches.forEach(file -> filesByUri.put(file.uri(), file));
            if (filesByUri.size() > maxCount) {
                throw new CinderException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "With '%s', the load has more than maxFileCount=%d"
                                .formatted(pattern, SubmitFileLoad.MAX_FILE_COUNT));
            }
        }
        return filesByUri.values();
    }
}
