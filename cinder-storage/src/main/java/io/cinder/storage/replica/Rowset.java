package io.cinder.storage.replica;

import static com.google.common.base.Preconditions.checkArgument;

import io.cinder.core.id.TransactionId;
import io.cinder.storage.file.SegmentHolder;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.SegmentVersion;
import io.cinder.storage.segment.VersionSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/// Segments that together hold every row of some versions of one tablet. Immutable and thread-safe.
///
/// It is the unit that a replica gains, merges and loses, so a replica never holds part of a version. The segments
/// may hold rows of further versions, which are not visible through this rowset.
public final class Rowset implements SegmentHolder {
    private final VersionSet versions;
    private final @Nullable TransactionId loadTransactionId;
    private final List<StoredSegment> segments;
    private final long sizeBytes;
    private final boolean predatesPurge;
    private final boolean isUnmergeable;
    private final boolean isCombined;

    /// @param loadTransactionId the transaction of unmerged segments, which hold one version; null for merged ones
    public Rowset(VersionSet versions, @Nullable TransactionId loadTransactionId, List<StoredSegment> segments) {
        this(
                versions,
                loadTransactionId,
                segments,
                /* predatesPurge= */ false,
                /* isUnmergeable= */ false,
                /* isCombined= */ false);
    }

    private Rowset(
            VersionSet versions,
            @Nullable TransactionId loadTransactionId,
            List<StoredSegment> segments,
            boolean predatesPurge,
            boolean isUnmergeable,
            boolean isCombined) {

        checkArgument(!versions.isEmpty() && !segments.isEmpty(), "Empty rowset with versions=%s", versions);
        this.versions = versions;
        this.loadTransactionId = loadTransactionId;
        this.segments = List.copyOf(segments);
        long totalBytes = 0;
        for (StoredSegment segment : segments) {
            totalBytes += segment.getSizeBytes();
        }
        this.sizeBytes = totalBytes;
        this.predatesPurge = predatesPurge;
        this.isUnmergeable = isUnmergeable;
        this.isCombined = isCombined;
    }

    public static long sumSizeBytes(Collection<Rowset> rowsets) {
        return rowsets.stream().mapToLong(Rowset::getSizeBytes).sum();
    }

    public VersionSet getVersions() {
        return versions;
    }

    public @Nullable TransactionId getLoadTransactionId() {
        return loadTransactionId;
    }

    @Override
    public List<StoredSegment> getSegments() {
        return segments;
    }

    public int getSegmentCount() {
        return segments.size();
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    public long getMeanSegmentBytes() {
        return sizeBytes / segments.size();
    }

    /// Returns the visible rows of each segment. It blocks to read the footers that are not cached.
    public List<SegmentSelection> openSegments() {
        return openSegments(_ -> {});
    }

    /// Opens one of [#getSegments]. It blocks unless the footer is cached.
    public SegmentSelection openSegment(int index) {
        return new SegmentSelection(segments.get(index).openCached(this::readFooter, _ -> {}), versions);
    }

    /// See [TabletSnapshot#openSegments(LongConsumer)].
    List<SegmentSelection> openSegments(LongConsumer addBytes) {
        List<SegmentSelection> opened = new ArrayList<>(segments.size());
        for (StoredSegment segment : segments) {
            opened.add(new SegmentSelection(segment.openCached(this::readFooter, addBytes), versions));
        }
        return opened;
    }

    /// Returns the transaction and the total row count of each visible version, ascending. It blocks.
    public List<SegmentVersion> readVersions() {
        return SegmentSelection.readVersions(openSegments());
    }

    /// Returns whether it may hold rows that no removal hides any longer. Such a rowset stays masked.
    public boolean predatesPurge() {
        return predatesPurge;
    }

    public Rowset markPredatingPurge() {
        return new Rowset(versions, loadTransactionId, segments, /* predatesPurge= */ true, isUnmergeable, isCombined);
    }

    /// Returns whether merging its segments would fail or multiply their size, so that compaction skips them.
    public boolean isUnmergeable() {
        return isUnmergeable;
    }

    public Rowset withUnmergeable(boolean unmergeable) {
        return new Rowset(versions, loadTransactionId, segments, predatesPurge, unmergeable, isCombined);
    }

    /// Returns whether its segments are [combined][Segment#isCombined], so that it is visible for all its versions or
    /// for none.
    public boolean isCombined() {
        return isCombined;
    }

    public Rowset withCombined(boolean combined) {
        return new Rowset(versions, loadTransactionId, segments, predatesPurge, isUnmergeable, combined);
    }

    public Rowset withSegments(List<StoredSegment> copies) {
        return new Rowset(versions, loadTransactionId, copies, predatesPurge, isUnmergeable, isCombined);
    }

    public Rowset withVersions(VersionSet visibleVersions) {
        checkArgument(
                !isCombined || visibleVersions.equals(versions), "Cannot divide the combined versions=%s", versions);
        return visibleVersions.equals(versions)
                ? this
                : new Rowset(visibleVersions, loadTransactionId, segments, predatesPurge, isUnmergeable, isCombined);
    }

    private Segment readFooter(StoredSegment stored) {
        Segment segment = Segment.open(stored);
        return loadTransactionId == null ? segment : segment.bindVersion(versions.getMinVersion(), loadTransactionId);
    }
}
