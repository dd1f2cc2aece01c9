package io.cinder.storage.replica;

import io.cinder.protocol.publish.VersionBinding;
import io.cinder.protocol.replica.PartId;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.storage.file.LiveList;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.log.LoggedSegment;
import io.cinder.storage.segment.VersionSet;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/// The durable segments that a node holds of one unbound part. It belongs to the event loop.
///
/// If the tablet changes disks during the load, each disk has its own *copy*, which may be incomplete.

public final class PendingPart {
    private final PartId id;
    private final long creationNanos;
    private final LiveList<LoggedSegment> segments;

    /// The segments in missing files. They belong to no copy, but stay in checkpoints, so the files can be put back.
    private final LiveList<LoggedSegment> maskedSegments;

    private int confirmedSegmentCount;

    PendingPart(PartId id, long creationNanos) {
        this.id = id;
        this.creationNanos = creationNanos;
        this.segments = new LiveList<>(id.tabletId());
        this.maskedSegments = new LiveList<>(id.tabletId());
    }

    public PartId getId() {
        return id;
    }

    public long getCreationNanos() {
        return creationNanos;
    }

    int getConfirmedSegmentCount() {
        return confirmedSegmentCount;
    }

    void recordConfirmation(int segmentCount) {
        confirmedSegmentCount = Math.max(confirmedSegmentCount, segmentCount);
    }

    /// Returns the segments of all copies.
    List<LoggedSegment> getSegments() {
        return segments.getEntries();
    }

    List<LoggedSegment> getMaskedSegments() {
        return maskedSegments.getEntries();
    }

    /// Returns the copy on one disk, by segment index.
    NavigableMap<Integer, LoggedSegment> getCopy(int diskIndex) {
        NavigableMap<Integer, LoggedSegment> copy = new TreeMap<>();
        for (LoggedSegment segment : getSegments()) {
            if (segment.getDiskIndex() == diskIndex) {
                copy.put(segment.segmentIndex(), segment);
            }
        }
        return copy;
    }

    boolean holdsSegment(int diskIndex, int segmentIndex) {
        for (LoggedSegment segment : getSegments()) {
            if (segment.segmentIndex() == segmentIndex && segment.getDiskIndex() == diskIndex) {
                return true;
            }
        }
        return false;
    }

    /// Returns whether a copy has exactly the segments and the row count of `manifest`.
    boolean matchesManifest(int diskIndex, TabletManifest manifest) {
        int segmentCount = 0;
        int maxIndex = -1;
        long rowCount = 0;
        for (LoggedSegment segment : getSegments()) {
            if (segment.getDiskIndex() == diskIndex) {
                segmentCount++;
                maxIndex = Math.max(maxIndex, segment.segmentIndex());
                rowCount += segment.rowCount();
            }
        }
        return segmentCount > 0
                && segmentCount == manifest.segmentCount()
                && maxIndex == segmentCount - 1
                && rowCount == manifest.rowCount();
    }

    /// Returns false if the copy already has a segment with the same index, or if the segment starts masked.
    boolean addSegment(LoggedSegment segment) {
        if (segment.stored().getFile().isMissing()) {
            maskedSegments.addEntry(segment);
            return false;
        }
        boolean isNew = !holdsSegment(segment.getDiskIndex(), segment.segmentIndex());
        if (isNew) {
            segments.addEntry(segment);
        }
        return isNew;
    }

    /// Returns whether any segment satisfied `filter`.
    boolean removeSegments(Predicate<LoggedSegment> filter) {
        return !segments.removeEntries(filter).isEmpty();
    }

    /// Returns whether any segment satisfied `filter`.
    boolean maskSegments(Predicate<LoggedSegment> filter) {
        List<LoggedSegment> removed = segments.removeEntries(filter);
        removed.forEach(maskedSegments::addEntry);
        return !removed.isEmpty();
    }

    void removeAllSegments() {
        segments.removeEntries(_ -> true);
        maskedSegments.removeEntries(_ -> true);
    }

    Rowset toRowset(int diskIndex, VersionBinding binding) {
        List<StoredSegment> stored = new ArrayList<>();
        getCopy(diskIndex).forEach((_, segment) -> stored.add(segment.stored()));
        return binding.manifest().restoredVersion() > 0
                ? new Rowset(VersionSet.ofRange(binding.manifest().baseVersion() + 1, binding.version()), null, stored)
                : new Rowset(VersionSet.of(binding.version()), id.transactionId(), stored);
    }
}
