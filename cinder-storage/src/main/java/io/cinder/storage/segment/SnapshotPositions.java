package io.cinder.storage.segment;

/// Orders snapshots across cluster epochs, because a recovery of the coordinators uses log indexes again.
public final class SnapshotPositions {
    private static final int LOG_INDEX_BITS = 48;

    private SnapshotPositions() {}

    public static int getEpoch(long position) {
        return (int) (position >> LOG_INDEX_BITS);
    }

    public static long computePosition(int epoch, long logIndex) {
        return ((long) epoch << LOG_INDEX_BITS) + logIndex;
    }
}
