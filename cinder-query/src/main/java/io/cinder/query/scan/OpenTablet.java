package io.cinder.query.scan;

import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.VersionSet;
import io.cinder.storage.view.BufferSnapshot;
import org.jspecify.annotations.Nullable;

/// A tablet of a scan, at the requested version.
///
/// @param buffer null unless the tablet belongs to a materialized view
record OpenTablet(
        ScanRequest.TabletVersion request,
        TabletSnapshot snapshot,
        @Nullable BufferSnapshot buffer) {
    OpenTablet(ScanRequest.TabletVersion request, TabletSnapshot snapshot) {
        this(request, snapshot, null);
    }

    /// Returns whether the request includes any version of `selection`.
    boolean isRequested(SegmentSelection selection) {
        return request.versionBounds().length == 0
                || selection.versions().intersects(VersionSet.fromArray(request.versionBounds()));
    }

    /// Narrows a selection that [#isRequested], and leaves any other unchanged.
    SegmentSelection selectRequestedVersions(SegmentSelection selection) {
        return request.versionBounds().length == 0 || !isRequested(selection)
                ? selection
                : new SegmentSelection(
                        selection.segment(),
                        selection.versions().intersect(VersionSet.fromArray(request.versionBounds())),
                        selection.mask());
    }
}
