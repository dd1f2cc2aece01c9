package io.cinder.protocol.fileload;

import io.cinder.core.codec.TypeId;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Fingerprint;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.ddl.DdlCommand;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.BeginTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// Starts a job. It has no effect if the label is committed or being loaded with the same fingerprint and table,
/// and fails with `LABEL_CONFLICT` if either differs.
///
/// @param begin its loader is only recorded; the transaction outlives every node
/// @param version1Fingerprint for a label from before feature level 3; null if `fingerprint` has version 1 itself
/// @param upload if present, `files` is empty, and [AddFileSplits] has stored the splits
@TypeId(500)
public record SubmitFileLoad(
        UUID requestId,
        BeginTransaction begin,
        FileLoadSpec spec,
        List<InputFile> files,
        Fingerprint fingerprint,
        @Nullable Fingerprint version1Fingerprint,
        @Nullable Upload upload)
        implements DdlCommand {
    /// The submitting node holds the list, in about 400 MB.
    public static final int MAX_FILE_COUNT = 1_000_000;

    /// Keeps a log entry that lists the files itself within a few megabytes.
    public static final int MAX_INLINE_FILE_COUNT = 50_000;

    /// 128 TB in splits of the default size. Each takes 60 bytes of a coordinator's heap.
    public static final int MAX_SPLIT_COUNT = 1_000_000;

    public record Upload(int fileCount, int splitCount) {}

    public SubmitFileLoad(
            UUID requestId, BeginTransaction begin, FileLoadSpec spec, List<InputFile> files, Fingerprint fingerprint) {
        this(requestId, begin, spec, files, fingerprint, null, null);
    }

    /// Returns the commands that submit this job to a cluster at `featureLevel`, in their order.
    ///
    /// @param keepsFileOrder see [FileSplit#planSplits]
    public List<Command<Empty>> createCommands(int featureLevel, boolean keepsFileOrder) {
        if (!Feature.FILE_LOAD_TASKS.isEnabled(featureLevel)) {
            if (files.size() > MAX_INLINE_FILE_COUNT) {
                throw new CinderException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "The load has more than maxFileCount=%d, the limit until the upgrade is finalized"
                                .formatted(MAX_INLINE_FILE_COUNT));
            }
            return List.of(this);
        }
        checkSplitCount(countRanges(), MAX_SPLIT_COUNT);
        List<FileSplit> splits = FileSplit.planSplits(files, spec.splitBytes(), keepsFileOrder);
        checkSplitCount(splits.size(), MAX_SPLIT_COUNT);
        List<Command<Empty>> commands = new ArrayList<>(AddFileSplits.createPages(requestId, splits));
        commands.add(new SubmitFileLoad(
                requestId,
                begin,
                spec,
                List.of(),
                fingerprint,
                version1Fingerprint,
                new Upload(
                        (int) files.stream()
                                .filter(file -> !spec.isChildEntry(file))
                                .count(),
                        splits.size())));
        return commands;
    }

    /// Returns the splits that are byte ranges, without planning them.
    private long countRanges() {
        return files.stream()
                .filter(file -> file.isSplittable() && file.source().sizeBytes() > spec.splitBytes())
                .mapToLong(file -> Math.ceilDiv(file.source().sizeBytes(), spec.splitBytes()))
                .sum();
    }

    public static void checkSplitCount(long splitCount, int maxCount) {
        if (splitCount > maxCount) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The file load would result in %d splits, but the limit is %d".formatted(splitCount, maxCount));
        }
    }

    public boolean matchesFingerprint(Fingerprint stored) {
        return stored.equals(fingerprint) || stored.equals(version1Fingerprint);
    }
}
