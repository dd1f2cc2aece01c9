package io.cinder.storage.replica;

import java.util.Collection;
import java.util.function.Function;

/// The number and the size of the segments of each [SizeClass] in some rowsets. Not thread-safe.
@SuppressWarnings("EnumOrdinal") // The arrays are private.
public final class SegmentCounts {
    private static final int CLASS_COUNT = SizeClass.values().length;

    private final Function<Rowset, SizeClass> classifier;
    private final int[] counts = new int[CLASS_COUNT];
    private final long[] sizesBytes = new long[CLASS_COUNT];

    public SegmentCounts(Function<Rowset, SizeClass> classifier, Collection<Rowset> rowsets) {
        this.classifier = classifier;
        rowsets.forEach(this::addRowset);
    }

    public int getCount(SizeClass sizeClass) {
        return counts[sizeClass.ordinal()];
    }

    public long getSizeBytes(SizeClass sizeClass) {
        return sizesBytes[sizeClass.ordinal()];
    }

    void addRowset(Rowset rowset) {
        addSegments(rowset, 1);
    }

    void removeRowset(Rowset rowset) {
        addSegments(rowset, -1);
    }

    private void addSegments(Rowset rowset, int sign) {
        int index = classifier.apply(rowset).ordinal();
        counts[index] += sign * (rowset.isDeferred() ? rowset.getDeferredSegmentCount() : rowset.getSegmentCount());
        sizesBytes[index] += sign * rowset.getSizeBytes();
    }
}
