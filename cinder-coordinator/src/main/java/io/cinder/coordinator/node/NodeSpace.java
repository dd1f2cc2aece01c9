package io.cinder.coordinator.node;

/// The disk space of a node, as precisely as placement needs it.
public record NodeSpace(long usableBytes, long capacityBytes) {
    /// The space of a node that has not reported any.
    public static final NodeSpace UNKNOWN = new NodeSpace(0, 0);

    private static final int FULL_PERCENT = 5;
    private static final long MAX_HISTORY_MARGIN_BYTES = 16L << 30;
    private static final int SIGNIFICANT_CHANGE_PERCENT = 10;

    public boolean isKnown() {
        return capacityBytes > 0;
    }

    public boolean isAlmostFull() {
        return usableBytes < capacityBytes / 100 * FULL_PERCENT;
    }

    /// Returns the usable space below which history expires early. Placement avoids the node below a third of that, or
    /// 16 GB less, and file loads stop at no more than 10% of the capacity or 8 GB.
    public long getMinUsableBytesForHistory() {
        long fullBytes = capacityBytes / 100 * FULL_PERCENT;
        return fullBytes + Math.min(2 * fullBytes, MAX_HISTORY_MARGIN_BYTES);
    }

    public boolean hasRoomFor(long addedBytes) {
        return !new NodeSpace(usableBytes - addedBytes, capacityBytes).isAlmostFull();
    }

    /// Returns whether the change from `logged` is worth a log entry.
    boolean differsSignificantlyFrom(NodeSpace logged) {
        return isKnown() != logged.isKnown()
                || Math.abs(usableBytes - logged.usableBytes) > logged.usableBytes / 100 * SIGNIFICANT_CHANGE_PERCENT;
    }
}
