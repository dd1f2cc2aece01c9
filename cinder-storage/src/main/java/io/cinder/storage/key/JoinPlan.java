package io.cinder.storage.key;

import io.cinder.storage.segment.EncodedKey;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.VersionSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// What it takes to raise the delete vectors of a tablet to one checked version. Thread-safe.
///
/// The *driving* segments are those with rows that some vector has not seen. The others are only probed.
final class JoinPlan {
    /// Loads accumulate while lookups wait for the disk, so a tablet that falls behind gets more concurrent reads.
    private static final int ROWS_PER_RANGE = 2_048;

    private static final int MAX_RANGE_COUNT = 8;

    /// A lookup in all segments costs about as much as reading this many driving rows.
    private static final int PROBE_COST_RATIO = 8;

    private final List<Member> members;
    private final long targetVersion;
    private final List<Input> drivers = new ArrayList<>();
    private final List<Input> probed = new ArrayList<>();
    private final boolean stopsAtUnmarkedRow;

    record Member(KeyView.Source source, SupersededRows vector) {}

    /// @param versions its effective ones up to the target
    /// @param checkedVersion that of `vector` before the join, or 0 to compare all its rows again
    record Input(KeyView.Source source, VersionSet versions, SupersededRows vector, long checkedVersion) {
        KeySegment getSegment() {
            return source.segment();
        }
        /// Returns whether it has rows that were not compared with the earlier ones.
        boolean hasUncheckedRows() {
            return versions.getMaxVersion() > checkedVersion;
        }

        KeyCursor openCursor() {
            return new KeyCursor(source.segment(), versions, source.completer());
        }
    }

    /// @param members no vector is checked beyond `targetVersion`
    JoinPlan(List<Member> members, long targetVersion) {
        this.members = members;
        this.targetVersion = targetVersion;
        List<Input> inputs = new ArrayList<>();
        for (Member member : members) {
            VersionSet versions = KeyView.limitVersions(member.source().versions(), targetVersion);
            if (!versions.isEmpty()) {
                SupersededRows vector = member.vector();
                inputs.add(new Input(member.source(), versions, vector, vector.getCheckedVersion()));
            }
        }
        inputs.sort(Comparator.comparingLong(input -> -input.versions().getMaxVersion()));
        long maxCheckedVersion =
                inputs.stream().mapToLong(Input::checkedVersion).max().orElse(0);
        // A small segment with an old stamp, as after a move to another file, would make all newer ones drive.
        long newerRowCount = 0;
        for (int index = 0; index < inputs.size(); index++) {
            Input input = inputs.get(index);
            if (input.checkedVersion() < maxCheckedVersion
                    && input.getSegment().getRowCount() * PROBE_COST_RATIO < newerRowCount) {
                inputs.set(index, new Input(input.source(), input.versions(), input.vector(), /* checkedVersion= */ 0));
            }
            newerRowCount += input.getSegment().getRowCount();
        }
        stopsAtUnmarkedRow = inputs.stream()
                .allMatch(input -> input.checkedVersion() == inputs.getFirst().checkedVersion());
        long seenVersion = inputs.stream()
                .filter(input -> !input.hasUncheckedRows())
                .mapToLong(Input::checkedVersion)
                .min()
                .orElse(targetVersion);
        for (Input input : inputs) {
            (input.hasUncheckedRows() || input.versions().getMaxVersion() > seenVersion ? drivers : probed).add(input);
        }
    }

    long getTargetVersion() {
        return targetVersion;
    }

    List<Input> getDrivers() {
        return drivers;
    }

    /// Returns the newest first.
    List<Input> getProbed() {
        return probed;
    }

    /// If all vectors start at one version, the unmarked row of a key outranks its other rows in the probed segments.
    boolean stopsAtUnmarkedRow() {
        return stopsAtUnmarkedRow;
    }

    /// Returns joins of disjoint ranges, which may run concurrently. It blocks.
    List<KeyJoin> createJoins() {
        if (drivers.isEmpty()) {
            return List.of();
        }
        Input largest = drivers.stream()
                .max(Comparator.comparingLong(input -> input.getSegment().getRowCount()))
                .orElseThrow();
        long rowCount = drivers.stream()
                .mapToLong(input -> input.getSegment().getRowCount())
                .sum();
        int rangeCount = Math.clamp(rowCount / ROWS_PER_RANGE, 1, MAX_RANGE_COUNT);
        List<KeyJoin> joins = new ArrayList<>();
        @Nullable EncodedKey startKey = null;
        for (int index = 1; index <= rangeCount; index++) {
            EncodedKey endKey = index == rangeCount
                    ? null
                    : readKey(largest, largest.getSegment().getRowCount() * index / rangeCount);
            joins.add(new KeyJoin(this, startKey, endKey));
            startKey = endKey;
        }
        return joins;
    }

    /// Call this once all joins have finished.
    void commitVersion() {
        members.forEach(member -> member.vector().setCheckedVersion(targetVersion));
    }

    void updateMemory() {
        members.forEach(member -> member.source().segment().updateVectorMemory());
    }

    private static EncodedKey readKey(Input input, long rowNumber) {
        Segment segment = input.getSegment().getSegment();
        int rowGroupIndex = 0;
        long row = rowNumber;
        while (row >= segment.getRowCount(rowGroupIndex)) {
            row -= segment.getRowCount(rowGroupIndex++);
        }
        KeyCursor cursor = input.openCursor();
        cursor.moveToRow(rowGroupIndex, (int) row);
        var key = new EncodedKey();
        cursor.copyKey(key);
        return key;
    }
}
