package io.cinder.storage.replica;

import static com.google.common.base.Preconditions.checkArgument;

import io.cinder.core.id.TransactionId;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.SegmentVersion;
import io.cinder.storage.segment.VersionSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Segments that together hold every row of some versions of one tablet. Immutable and thread-safe.
///
/// It is the unit that a replica gains, merges and loses, so a replica never holds part of a version. The segments
/// may hold rows of further versions, which are not visible through this rowset.
public final class Rowset {
    private final VersionSet versions;
    private final @Nullable TransactionId loadTransactionId;
    private final List<StoredSegment> segments;
    private final long sizeBytes;
    private volatile @Nullable List<SegmentSelection> selections;

    /// @param loadTransactionId the transaction of unmerged segments, which hold one version; null for merged ones
    public Rowset(VersionSet versions, @Nullable TransactionId loadTransactionId, List<StoredSegment> segments) {
        checkArgument(!versions.isEmpty() && !segments.isEmpty(), "Empty rowset with versions=%s", versions);
        this.versions = versions;
        this.loadTransactionId = loadTransactionId;
        this.segments = List.copyOf(segments);
        long totalBytes = 0;
        for (StoredSegment segment : segments) {
            totalBytes += segment.sizeBytes();
        }
        this.sizeBytes = totalBytes;
    }

    public VersionSet getVersions() {
        return versions;
    }

    public @Nullable TransactionId getLoadTransactionId() {
        return loadTransactionId;
    }

    public List<StoredSegment> getSegments() {
        return segments;
    }

    public int getSegmentCount() {
        return segments.size();
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    /// Returns the visible rows of each segment. The first call blocks to read the footers.
    public List<SegmentSelection> openSegments() {
        List<SegmentSelection> opened = selections;
        if (opened == null) {
            opened = readFooters();
            selections = opened;
        }
        return opened;
    }

    /// Reads every byte again, footers included. It blocks.
    ///
    /// @throws CinderException with `CORRUPT_DATA` if a checksum does not match
    public void verifyChecksums() {
        readFooters().forEach(selection -> selection.segment().verifyChecksums());
    }

    /// Returns the transaction and the total row count of each visible version, ascending. It blocks.
    public List<SegmentVersion> readVersions() {
        return SegmentSelection.readVersions(openSegments());
    }

    /// Keeps the segments readable until [#unpin]. The rowset must be installed or pinned already.
    public void pin() {
        segments.forEach(StoredSegment::pin);
    }

    public void unpin() {
        segments.forEach(StoredSegment::unpin);
    }

    Rowset withVersions(VersionSet visibleVersions) {
        return visibleVersions.equals(versions) ? this : new Rowset(visibleVersions, loadTransactionId, segments);
    }

    private List<SegmentSelection> readFooters() {
        var opened = new SegmentSelection[segments.size()];
        for (int index = 0; index < opened.length; index++) {
            Segment segment = Segment.open(segments.get(index));
            if (loadTransactionId != null) {
                segment = segment.bindVersion(versions.getMinVersion(), loadTransactionId);
            }
            opened[index] = new SegmentSelection(segment, versions);
        }
        return List.of(opened);
    }
}
