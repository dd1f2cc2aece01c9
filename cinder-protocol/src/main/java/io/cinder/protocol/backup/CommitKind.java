package io.cinder.protocol.backup;

import io.cinder.core.id.Label;
import org.jspecify.annotations.Nullable;

/// Whether a committed load had one phase or two, and whether a restored copy had replaced its table.
///
/// @param onePhase whether it is known to have had one
/// @param twoPhaseLabel its label, if it is known to have had two
/// @param successorName the lower-case name of the copy for which it counted as absent at the backup, if any
public record CommitKind(
        boolean onePhase,
        @Nullable Label twoPhaseLabel,
        @Nullable String successorName) {
    public static final CommitKind UNKNOWN = new CommitKind(false, null, null);
    public static final CommitKind ONE_PHASE = new CommitKind(true, null, null);

    public CommitKind withSuccessorName(@Nullable String name) {
        return new CommitKind(onePhase, twoPhaseLabel, name);
    }
}
