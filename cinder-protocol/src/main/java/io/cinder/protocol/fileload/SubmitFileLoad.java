package io.cinder.protocol.fileload;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.Fingerprint;
import io.cinder.protocol.ddl.DdlCommand;
import io.cinder.protocol.transaction.BeginTransaction;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// Starts a job. It has no effect if the label is committed or being loaded with the same fingerprint and table,
/// and fails with `LABEL_CONFLICT` if either differs.
///
/// @param begin its loader is only recorded; the transaction outlives every node
/// @param version1Fingerprint for a label from before feature level 3; null if `fingerprint` has version 1 itself
@TypeId(500)
public record SubmitFileLoad(
        UUID requestId,
        BeginTransaction begin,
        FileLoadSpec spec,
        List<InputFile> files,
        Fingerprint fingerprint,
        @Nullable Fingerprint version1Fingerprint)
        implements DdlCommand {
    /// Keeps the log entry within a few megabytes.
    public static final int MAX_FILE_COUNT = 50_000;

    public SubmitFileLoad(
            UUID requestId, BeginTransaction begin, FileLoadSpec spec, List<InputFile> files, Fingerprint fingerprint) {
        this(requestId, begin, spec, files, fingerprint, null);
    }

    public boolean matchesFingerprint(Fingerprint stored) {
        return stored.equals(fingerprint) || stored.equals(version1Fingerprint);
    }
}
