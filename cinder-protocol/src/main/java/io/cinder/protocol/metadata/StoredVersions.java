package io.cinder.protocol.metadata;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/// The tablets that store some versions of a partition's load tablets; see [BucketSet].
///
/// Each array has the inclusive start and the exclusive end of ranges of versions, strictly ascending, and may be
/// empty.
///
/// @param loadTabletBounds by load tablet, the versions that are not rewritten
/// @param bucketSetBounds by set, the versions to read from each of its tablets
public record StoredVersions(long[][] loadTabletBounds, long[][] bucketSetBounds) {
    private static final long[] NONE = {};

    /// Locates the versions from 1 through `tabletVersions`, which may be those of an earlier snapshot.
    public static StoredVersions locateSnapshot(PartitionDescriptor partition, long[] tabletVersions) {
        return locateVersions(partition, index -> listFirstVersions(tabletVersions[index]));
    }

    /// Returns the bounds of the versions from 1 through `lastVersion`.
    public static long[] listFirstVersions(long lastVersion) {
        return lastVersion == 0 ? NONE : new long[] {1, lastVersion + 1};
    }

    /// @param getBounds returns the selected versions of the load tablet with an index
    public static StoredVersions locateVersions(PartitionDescriptor partition, IntFunction<long[]> getBounds) {
        long[][] selected = new long[partition.tablets().size()][];
        Arrays.setAll(selected, getBounds);
        long[] rewrittenVersions = new long[selected.length];
        long[][] setBounds = new long[partition.bucketSets().size()][];
        for (int setIndex = 0; setIndex < setBounds.length; setIndex++) {
            var bounds = new BoundsBuilder();
            for (RewrittenRange range : partition.bucketSets().get(setIndex).ranges()) {
                int index = range.sourceIndex();
                rewrittenVersions[index] = Math.max(rewrittenVersions[index], range.lastVersion());
                bounds.addVersions(
                        selected[index], range.firstVersion(), range.lastVersion() + 1, range.getVersionShift());
            }
            setBounds[setIndex] = bounds.toArray();
        }
        for (int index = 0; index < selected.length; index++) {
            if (rewrittenVersions[index] > 0) {
                var bounds = new BoundsBuilder();
                bounds.addVersions(selected[index], rewrittenVersions[index] + 1, Long.MAX_VALUE, 0);
                selected[index] = bounds.toArray();
            }
        }
        return new StoredVersions(selected, setBounds);
    }

    /// Returns the number of tablets that hold the rows of one hash key.
    public int countTabletsPerKey() {
        return (int) Stream.concat(Arrays.stream(loadTabletBounds), Arrays.stream(bucketSetBounds))
                .filter(bounds -> bounds.length > 0)
                .count();
    }

    private static final class BoundsBuilder {
        private long[] bounds = NONE;
        private int length;

        /// Appends those of `selected` from `start` to the exclusive `end`, raised by `shift`.
        void addVersions(long[] selected, long start, long end, long shift) {
            for (int index = 0; index < selected.length; index += 2) {
                long from = Math.max(start, selected[index]);
                long to = Math.min(end, selected[index + 1]);
                if (from >= to) {
                    continue;
                }
                if (length == 0 || bounds[length - 1] != from + shift) {
                    bounds = Longs.ensureCapacity(bounds, length + 2, length);
                    bounds[length] = from + shift;
                    length += 2;
                }
                bounds[length - 1] = to + shift;
            }
        }

        long[] toArray() {
            return length == bounds.length ? bounds : Arrays.copyOf(bounds, length);
        }
    }
}
