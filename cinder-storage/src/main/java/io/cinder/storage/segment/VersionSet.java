package io.cinder.storage.segment;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/// An immutable set of tablet versions, held as ranges. Versions start at 1.
public final class VersionSet {
    public static final VersionSet EMPTY = new VersionSet(new long[0]);
    public static final VersionSet ALL = new VersionSet(new long[] {1, Long.MAX_VALUE});

    /// Strictly ascending: the inclusive start, then the exclusive end of each range.
    private final long[] bounds;

    private VersionSet(long[] bounds) {
        this.bounds = bounds;
    }

    public static VersionSet of(long version) {
        return ofRange(version, version);
    }

    /// Returns the versions from `first` through `last`; none if `last` is lower.
    public static VersionSet ofRange(long first, long last) {
        return last < first ? EMPTY : new VersionSet(new long[] {first, Math.min(last, Long.MAX_VALUE - 1) + 1});
    }

    /// The inverse of [#toArray].
    public static VersionSet fromArray(long[] bounds) {
        checkArgument(bounds.length % 2 == 0, "Odd number of range bounds: %s", bounds.length);
        for (int index = 1; index < bounds.length; index++) {
            checkArgument(bounds[index - 1] < bounds[index], "Range bounds do not ascend at index=%s", index);
        }
        return new VersionSet(bounds.clone());
    }

    /// Returns the inclusive start and the exclusive end of each range, ascending.
    public long[] toArray() {
        return bounds.clone();
    }

    public boolean isEmpty() {
        return bounds.length == 0;
    }

    public boolean contains(long version) {
        return containsRange(version, version);
    }

    public boolean containsRange(long first, long last) {
        if (last < first) {
            return true;
        }
        int index = Arrays.binarySearch(bounds, first);
        int nextBoundIndex = index >= 0 ? index + 1 : -index - 1;
        return nextBoundIndex % 2 == 1 && last < bounds[nextBoundIndex];
    }

    public boolean intersects(VersionSet other) {
        return !isEmpty()
                && !other.isEmpty()
                && getMinVersion() <= other.getMaxVersion()
                && other.getMinVersion() <= getMaxVersion()
                && !intersect(other).isEmpty();
    }

    public boolean containsAll(VersionSet other) {
        for (int index = 0; index < other.bounds.length; index += 2) {
            if (!containsRange(other.bounds[index], other.bounds[index + 1] - 1)) {
                return false;
            }
        }
        return true;
    }

    public long countVersions() {
        long count = 0;
        for (int index = 0; index < bounds.length; index += 2) {
            count += bounds[index + 1] - bounds[index];
        }
        return count;
    }

    /// Returns the largest V for which the set holds 1 through V, or 0.
    public long getContiguousVersion() {
        return contains(1) ? bounds[1] - 1 : 0;
    }

    /// Returns the lowest version of a set that is not empty.
    public long getMinVersion() {
        return bounds[0];
    }

    /// Returns the highest version of a set that is not empty.
    public long getMaxVersion() {
        return bounds[bounds.length - 1] - 1;
    }

    public static VersionSet unionOf(List<VersionSet> sets) {
        VersionSet union = EMPTY;
        for (VersionSet set : sets) {
            union = union.union(set);
        }
        return union;
    }

    public VersionSet union(VersionSet other) {
        // Each publish continues the last range.
        if (!isEmpty() && other.bounds.length == 2 && other.bounds[0] == bounds[bounds.length - 1]) {
            long[] extended = bounds.clone();
            extended[extended.length - 1] = other.bounds[1];
            return new VersionSet(extended);
        }
        return combine(other, (inThis, inOther) -> inThis || inOther);
    }

    public VersionSet intersect(VersionSet other) {
        return combine(other, (inThis, inOther) -> inThis && inOther);
    }

    public VersionSet subtract(VersionSet other) {
        return combine(other, (inThis, inOther) -> inThis && !inOther);
    }

    /// Sweeps over the bounds of both sets. A version is in a set if an odd number of its bounds lie at or below it.
    private VersionSet combine(VersionSet other, Membership membership) {
        long[] result = new long[bounds.length + other.bounds.length];
        int resultCount = 0;
        int index = 0;
        int otherIndex = 0;
        while (index < bounds.length || otherIndex < other.bounds.length) {
            long bound = Math.min(getBound(index), other.getBound(otherIndex));
            if (index < bounds.length && bounds[index] == bound) {
                index++;
            }
            if (otherIndex < other.bounds.length && other.bounds[otherIndex] == bound) {
                otherIndex++;
            }
            if (membership.includes(index % 2 == 1, otherIndex % 2 == 1) != (resultCount % 2 == 1)) {
                result[resultCount++] = bound;
            }
        }
        return resultCount == 0 ? EMPTY : new VersionSet(Arrays.copyOf(result, resultCount));
    }

    private long getBound(int index) {
        return index < bounds.length ? bounds[index] : Long.MAX_VALUE;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof VersionSet set && Arrays.equals(bounds, set.bounds);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bounds);
    }

    @Override
    public String toString() {
        StringJoiner ranges = new StringJoiner(", ", "[", "]");
        for (int index = 0; index < bounds.length; index += 2) {
            ranges.add(bounds[index] + ".." + (bounds[index + 1] - 1));
        }
        return ranges.toString();
    }

    private interface Membership {
        boolean includes(boolean inThis, boolean inOther);
    }
}
