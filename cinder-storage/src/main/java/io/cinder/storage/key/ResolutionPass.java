package io.cinder.storage.key;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/// Brings the delete vectors of a tablet to the version of a view, after loads, merges, repairs, reverts or a
/// restart. It blocks; one thread at a time, and one pass of a tablet at a time.
///
/// A first join lets the vectors of new merged or repaired segments catch up with the others. A second one applies
/// the new loads, and stops each lookup at the previous winner.
final class ResolutionPass {
    private final List<JoinPlan.Member> segments = new ArrayList<>();
    private final Queue<Long> targetVersions = new ArrayDeque<>();
    private @Nullable JoinPlan plan;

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
                    && vector.getBucketCount() <= view.getBucket().count()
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
            vector.raiseBucketCount(view.getBucket().count());
            segment.setVector(vector);
            segments.add(new JoinPlan.Member(source, vector));
        }
        // Without any vector, one join compares everything.
        if (resolvedVersion > 0) {
            targetVersions.add(Math.max(resolvedVersion, stampedVersion));
        } else {
            segments.forEach(segment -> segment.vector().raiseMinVersion(view.getVersion()));
        }
        targetVersions.add(view.getVersion());
    }

    /// Returns the next joins, or none at the end of the pass. All earlier ones must have finished.
    List<KeyJoin> startNextJoins() {
        while (true) {
            if (plan != null) {
                plan.commitVersion();
                plan.updateMemory();
            }
            if (targetVersions.isEmpty()) {
                return List.of();
            }
            plan = new JoinPlan(segments, targetVersions.remove());
            List<KeyJoin> joins = plan.createJoins();
            if (!joins.isEmpty()) {
                return joins;
            }
        }
    }
}
