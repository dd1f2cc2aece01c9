package io.cinder.storage.key;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/// Brings the delete vectors of a tablet to the version of a view, after loads, merges, repairs, reverts or a restart.
/// It blocks; one thread at a time, and one pass of a tablet at a time.
///
/// A first join lets the vectors of new merged or repaired segments catch up with the others. A second one applies the
/// new loads, and stops each lookup at the previous winner.
final class ResolutionPass {
    /// A few milliseconds, unless the pages are on disk.
    private static final int KEYS_PER_STEP = 4_096;

    private final List<KeyJoin.Segment> segments = new ArrayList<>();
    private final Queue<Long> targetVersions = new ArrayDeque<>();
    private @Nullable KeyJoin join;

    /// @param allSegments those of `view`
    ResolutionPass(KeyView view, List<KeySegment> allSegments) {
        long stampedVersion =
                allSegments.stream().mapToLong(view::getStampedVersion).max().orElse(0);
        allSegments.stream()
                .filter(segment -> segment.getVector() != null
                        && (view.isHistory(segment)
                                || view.getEffectiveVersions(segment).isEmpty()))
                .forEach(segment -> segment.setVector(null));
        long resolvedVersion = 0;
        for (KeyView.Source source : view.getSources()) {
            KeySegment segment = source.segment();
            SupersededRows vector = segment.getVector();
            if (vector != null
                    && vector.getRevertedVersions().equals(view.getRevertedVersions())
                    && vector.getCheckedVersion() <= view.getVersion()) {
                resolvedVersion = Math.max(resolvedVersion, vector.getCheckedVersion());
            } else {
                vector = new SupersededRows(
                        segment.getSegment(), view.getRevertedVersions(), view.getStampedVersion(segment));
            }
            // The first row that supersedes another may be in a history segment, which no join reads.
            if (vector.getCheckedVersion() < stampedVersion) {
                vector.raiseMinVersion(stampedVersion);
            }
            segment.setVector(vector);
            segments.add(new KeyJoin.Segment(source, vector));
        }
        // Without any vector, one join compares everything.
        if (resolvedVersion > 0) {
            targetVersions.add(Math.max(resolvedVersion, stampedVersion));
        } else {
            segments.forEach(segment -> segment.vector().raiseMinVersion(view.getVersion()));
        }
        targetVersions.add(view.getVersion());
    }

    /// Does a bounded amount of work, and returns whether the pass has finished.
    boolean runStep() {
        while (!targetVersions.isEmpty()) {
            if (join == null) {
                join = new KeyJoin(segments, targetVersions.element());
            }
            if (!join.resolveKeys(KEYS_PER_STEP)) {
                break;
            }
            join = null;
            targetVersions.remove();
        }
        segments.forEach(segment -> segment.source().segment().updateVectorMemory());
        return targetVersions.isEmpty();
    }
}
