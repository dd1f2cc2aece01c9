package io.cinder.protocol.membership;

/// The free space below which a disk refuses loads. A node with a heap under 2 GiB keeps less.
public final class DiskReserve {
    private static final long MAX_BYTES = 4L << 30;

    private static final int CAPACITY_PERCENT = 5;

    private DiskReserve() {}

    public static long computeBytes(long capacityBytes) {
        return Math.min(MAX_BYTES, capacityBytes / 100 * CAPACITY_PERCENT);
    }
}
