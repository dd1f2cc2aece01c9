package io.cinder.cli.verify;

import com.google.common.base.CaseFormat;

/// A fault of [FaultInjector].
enum FaultKind {
    KILL,
    PAUSE,
    OLD_DISK,
    EMPTY_DISK,
    KILL_ALL,
    LOSE_MINORITY;

    @Override
    public String toString() {
        return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_HYPHEN, name());
    }
}
