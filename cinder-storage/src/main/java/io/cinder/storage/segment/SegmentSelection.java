package io.cinder.storage.segment;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/// The rows of `segment` whose version is in `versions`.
public record SegmentSelection(Segment segment, VersionSet versions) {
    /// Returns the selected versions in ascending order, each with its row count in all of `selections`. It blocks.
    public static List<SegmentVersion> readVersions(List<SegmentSelection> selections) {
        Map<Long, SegmentVersion> totals = new TreeMap<>();
        for (SegmentSelection selection : selections) {
            for (SegmentVersion entry : selection.segment.readVersions()) {
                if (selection.versions.contains(entry.version())) {
                    totals.merge(entry.version(), entry, SegmentVersion::addRows);
                }
            }
        }
        return List.copyOf(totals.values());
    }

    /// Returns true if a reader need not look at the version of each row.
    public boolean coversAllRows() {
        return versions.containsRange(segment.getMinVersion(), segment.getMaxVersion());
    }
}
