package io.cinder.storage.replica;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import io.cinder.core.id.TransactionId;
import io.cinder.storage.file.SegmentHolder;
import io.cinder.storage.file.StoredPack;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.segment.KeyRange;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.SegmentVersion;
import io.cinder.storage.segment.VersionSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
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
    private final int deferredSegmentCount;

    /// @param loadTransactionId the transaction of unmerged segments, which hold one version; null for merged ones
    public Rowset(VersionSet versions, @Nullable TransactionId loadTransactionId, List<StoredSegment> segments) {
        this(
                versions,
                loadTransactionId,
                segments,
                /* predatesPurge= */ false,
                /* isUnmergeable= */ false,
                /* isCombined= */ false,
                /* deferredSegmentCount= */ 0);
    }

    private Rowset(
            VersionSet versions,
            @Nullable TransactionId loadTransactionId,
            List<StoredSegment> segments,
            boolean predatesPurge,
            boolean isUnmergeable,
            boolean isCombined,
            int deferredSegmentCount) {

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
        this.deferredSegmentCount = deferredSegmentCount;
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

    /// Returns the visible rows of each segment, or of each member of a pack. It blocks to read the footers that are
    /// not cached.
    public List<SegmentSelection> openSegments() {
        return openSegments(List.of(), _ -> {});
    }

    /// Opens one of [#getSegments], which must not be a pack. It blocks unless the footer is cached.
    public SegmentSelection openSegment(int index) {
        return new SegmentSelection(segments.get(index).openCached(this::readFooter, _ -> {}), versions);
    }

    /// See [TabletSnapshot#openSegments(List, LongConsumer)].
    List<SegmentSelection> openSegments(List<KeyRange> ranges, LongConsumer addBytes) {
        if (isPack()) {
            return openMembers(ranges, addBytes);
        }
        List<SegmentSelection> opened = new ArrayList<>(segments.size());
        for (StoredSegment segment : segments) {
            opened.add(new SegmentSelection(segment.openCached(this::readFooter, addBytes), versions));
        }
        return opened;
    }

    private List<SegmentSelection> openMembers(List<KeyRange> ranges, LongConsumer addBytes) {
        List<SegmentSelection> opened = new ArrayList<>();
        for (StoredPack.Page page : segments.getFirst().openPack(addBytes).selectPages(ranges)) {
            if (versions.contains(page.version())) {
                Segment member = page.segment()
                        .openCached(
                                stored -> Segment.open(stored).bindVersion(page.version(), page.transactionId()),
                                addBytes);
                opened.add(new SegmentSelection(member, VersionSet.of(page.version())));
            }
        }
        return opened;
    }

    /// Returns a rowset for each visible version of a pack that is in `selected`, ascending. It may block.
    ///
    /// Their segments have no fingerprints, so they must not be installed.
    public List<Rowset> listPackedLoads(VersionSet selected) {
        ListMultimap<Long, StoredPack.Page> pagesByVersion =
                MultimapBuilder.treeKeys().arrayListValues().build();
        for (StoredPack.Page page : segments.getFirst().openPack(_ -> {}).getPages()) {
            if (versions.contains(page.version()) && selected.contains(page.version())) {
                pagesByVersion.put(page.version(), page);
            }
        }
        List<Rowset> loads = new ArrayList<>();
        Multimaps.asMap(pagesByVersion)
                .forEach((version, pages) -> loads.add(new Rowset(
                        VersionSet.of(version),
                        pages.getFirst().transactionId(),
                        Lists.transform(pages, StoredPack.Page::segment))));
        return loads;
    }

    /// Returns whether this is a pack with a page that is not visible, of a load that satisfies `filter`. It may block.
    public boolean hasHiddenPage(Predicate<TransactionId> filter) {
        return isPack()
                && Iterables.any(
                        segments.getFirst().openPack(_ -> {}).getPages(),
                        page -> !versions.contains(page.version()) && filter.test(page.transactionId()));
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
        return new Rowset(
                versions,
                loadTransactionId,
                segments,
                /* predatesPurge= */ true,
                isUnmergeable,
                isCombined,
                deferredSegmentCount);
    }

    /// Returns whether merging its segments would fail or multiply their size, so that compaction skips them.
    public boolean isUnmergeable() {
        return isUnmergeable;
    }

    public Rowset withUnmergeable(boolean unmergeable) {
        return new Rowset(
                versions, loadTransactionId, segments, predatesPurge, unmergeable, isCombined, deferredSegmentCount);
    }

    /// Returns whether its segments are [combined][Segment#isCombined], so that it is visible for all its versions or
    /// for none.
    public boolean isCombined() {
        return isCombined;
    }

    public Rowset withCombined(boolean combined) {
        return new Rowset(
                versions, loadTransactionId, segments, predatesPurge, isUnmergeable, combined, deferredSegmentCount);
    }

    /// Returns whether it holds large loads whose merge waits, because a rewrite may make it unnecessary.
    public boolean isDeferred() {
        return deferredSegmentCount > 0;
    }

    /// Returns whether its one segment is a [pack][PackDirectory], whose members are those of several loads.
    public boolean isPack() {
        return isDeferred() && loadTransactionId == null;
    }

    /// Returns the number of load segments if it [#isDeferred], and otherwise 0.
    public int getDeferredSegmentCount() {
        return deferredSegmentCount;
    }

    public Rowset withDeferredSegmentCount(int count) {
        return new Rowset(versions, loadTransactionId, segments, predatesPurge, isUnmergeable, isCombined, count);
    }

    public Rowset withSegments(List<StoredSegment> copies) {
        return new Rowset(
                versions, loadTransactionId, copies, predatesPurge, isUnmergeable, isCombined, deferredSegmentCount);
    }

    public Rowset withVersions(VersionSet visibleVersions) {
        checkArgument(
                !isCombined || visibleVersions.equals(versions), "Cannot divide the combined versions=%s", versions);
        return visibleVersions.equals(versions)
                ? this
                : new Rowset(
                        visibleVersions,
                        loadTransactionId,
                        segments,
                        predatesPurge,
                        isUnmergeable,
                        isCombined,
                        deferredSegmentCount);
    }

    private Segment readFooter(StoredSegment stored) {
        Segment segment = Segment.open(stored);
        return loadTransactionId == null ? segment : segment.bindVersion(versions.getMinVersion(), loadTransactionId);
    }
}
