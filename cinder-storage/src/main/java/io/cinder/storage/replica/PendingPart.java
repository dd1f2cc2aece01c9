package io.cinder.storage.replica;

import io.cinder.protocol.replica.PartId;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.log.LoggedSegment;
import io.cinder.storage.segment.VersionSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/// The durable segments that a node holds of one unbound part. It belongs to the event loop.
public final class PendingPart {
    private final PartId id;
    private final long creationNanos;
    private final NavigableMap<Integer, LoggedSegment> segmentsByIndex = new TreeMap<>();

    PendingPart(PartId id, long creationNanos) {
        this.id = id;
        this.creationNanos = creationNanos;
    }

    public PartId getId() {
        return id;
    }

    public long getCreationNanos() {
        return creationNanos;
    }

    /// Returns a view, by ascending segment index.
    public Collection<LoggedSegment> getSegments() {
        return Collections.unmodifiableCollection(segmentsByIndex.values());
    }

    /// Returns whether the part has exactly the segments and the row count of `manifest`.
    boolean matchesManifest(TabletManifest manifest) {
        if (segmentsByIndex.size() != manifest.segmentCount()
                || segmentsByIndex.lastKey() != manifest.segmentCount() - 1) {
            return false;
        }
        long rowCount = 0;
        for (LoggedSegment segment : segmentsByIndex.values()) {
            rowCount += segment.rowCount();
        }
        return rowCount == manifest.rowCount();
    }

    /// Returns false if the part already has a segment with the same index.
    boolean addSegment(LoggedSegment segment) {
        return segmentsByIndex.putIfAbsent(segment.segmentIndex(), segment) == null;
    }

    boolean removeSegment(LoggedSegment segment) {
        return segmentsByIndex.remove(segment.segmentIndex(), segment);
    }

    Rowset toRowset(long version) {
        List<StoredSegment> segments = new ArrayList<>(segmentsByIndex.size());
        segmentsByIndex.forEach((_, segment) -> segments.add(segment.stored()));
        return new Rowset(VersionSet.of(version), id.transactionId(), segments);
    }
}
