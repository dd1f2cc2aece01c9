package io.cinder.protocol.backup;

import io.cinder.core.id.Label;
import org.jspecify.annotations.Nullable;

/// Whether a committed load had one phase or two.
///
/// @param onePhase whether it is known to have had one
/// @param twoPhaseLabel its label, if it is known to have had two
public record CommitKind(boolean onePhase, @Nullable Label twoPhaseLabel) {
    public static final CommitKind UNKNOWN = new CommitKind(false, null);
    public static final CommitKind ONE_PHASE = new CommitKind(true, null);
}
