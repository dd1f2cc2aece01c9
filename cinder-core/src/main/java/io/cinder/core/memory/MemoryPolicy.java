package io.cinder.core.memory;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;

/// Derives every memory limit of a process from its heap size and the [MemoryShare] table.
///
/// Direct memory is charged to the same shares, so heap and direct memory together stay below `heapBytes`.
public record MemoryPolicy(long heapBytes) {
    /// What an idle node holds.
    private static final long BASE_HEAP_BYTES = 48 << 20;

    /// The rest is free space for the garbage collector, and holds the objects that are too small to charge.
    private static final int CAPACITY_PERCENT = 85;

    /// The policy for the heap of this JVM. Code that runs in the simulation uses that of its `Environment` instead.
    public static final MemoryPolicy JVM = new MemoryPolicy(Runtime.getRuntime().maxMemory());

    static {
        int unassignedPercent = CAPACITY_PERCENT
                - Arrays.stream(MemoryShare.values())
                        .mapToInt(share -> share.guaranteedPercent)
                        .sum();
        for (MemoryShare share : MemoryShare.values()) {
            int borrowedPercent = share.limitPercent - share.guaranteedPercent;
            checkState(
                    0 <= borrowedPercent && borrowedPercent <= unassignedPercent,
                    "share=%s has borrowedPercent=%s, but the guarantees leave unassignedPercent=%s",
                    share,
                    borrowedPercent,
                    unassignedPercent);
        }
    }

    public MemoryPolicy {
        checkArgument(heapBytes > 0, "heapBytes=%s is not positive", heapBytes);
    }

    /// Returns the heap without what an idle node holds.
    public long getUsableBytes() {
        return Math.max(heapBytes - BASE_HEAP_BYTES, heapBytes / 2);
    }

    /// Returns the limit of all shares together.
    public long getCapacityBytes() {
        return getPercentBytes(CAPACITY_PERCENT);
    }

    public long getGuaranteedBytes(MemoryShare share) {
        return getPercentBytes(share.guaranteedPercent);
    }

    public long getLimitBytes(MemoryShare share) {
        return getPercentBytes(share.limitPercent);
    }

    private long getPercentBytes(int percent) {
        return getUsableBytes() / 100 * percent;
    }
}
