package io.cinder.bench.verify;

import com.google.common.base.CaseFormat;
import com.google.common.collect.ImmutableList;

/// A fault of [FaultInjector].
public enum FaultKind {
    KILL,
    PAUSE,
    OLD_DISK,
    EMPTY_DISK,
    KILL_ALL,
    LOSE_MINORITY;

    public static final ImmutableList<FaultKind> LEAVING_MAJORITY = ImmutableList.of(KILL, PAUSE, OLD_DISK, EMPTY_DISK);

    @Override
    public String toString() {
        return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_HYPHEN, name());
    }
}
