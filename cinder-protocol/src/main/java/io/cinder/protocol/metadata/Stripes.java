package io.cinder.protocol.metadata;

/// Divides the tablets of a partition into *stripes* of one tablet per bucket.
///
/// A partition starts with one stripe. With shared tablets, loads fill its last stripe, and the coordinator then adds
/// another. So tablets stay small enough for a fast rebuild, whatever the bucket count.
public record Stripes(int tabletCount, int bucketCount) {
    /// Four tablets of one partition for each node of the largest cluster.
    public static final int MAX_TABLET_COUNT = 4096;

    public boolean canAddStripe() {
        return tabletCount + bucketCount <= MAX_TABLET_COUNT;
    }

    /// Returns the index of the first tablet of the stripe for new rows.
    ///
    /// @param sequenceNumber rotates through the stripes of a partition that can get no more
    public int getWriteStartIndex(long sequenceNumber) {
        return canAddStripe()
                ? tabletCount - bucketCount
                : Math.floorMod(sequenceNumber, tabletCount / bucketCount) * bucketCount;
    }
}
