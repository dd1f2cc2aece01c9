package io.cinder.storage.key;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.cinder.storage.key.SegmentHandle.KeyRowset;
import io.cinder.storage.segment.KeyIndex;
import io.cinder.storage.segment.ResolutionStamp.Kind;
import io.cinder.storage.segment.RowBitmap;
import io.cinder.storage.segment.RowMask;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.SegmentVersion;
import io.cinder.storage.segment.VersionSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/// The ways in which rowsets of a key tablet are replaced. All of them block.
final class KeyRewrites {
    /// Nothing reads history segments in the ordinary course, so they merge only to bound their number.
    private static final int HISTORY_FAN_IN = 10;

    /// Fewer cost a scan less than a further segment costs each lookup.
    private static final int MIN_SEPARATE_TOMBSTONE_COUNT = 8_192;

    private KeyRewrites() {}

    /// The history of a table, for one tablet.
    ///
    /// @param startView the tablet at the start of the history, with the reverts of that time
    /// @param currentView the same version with all reverts, to which none can be added
    /// @param startPosition see [io.cinder.storage.segment.SnapshotPositions]
    record History(KeyView startView, KeyView currentView, long startPosition) {
        /// Returns false while a row that remains may still have to inherit from one that is superseded.
        boolean allowsErasure() {
            return !startView.getCompleter().hasIncompleteRows()
                    && !currentView.getCompleter().hasIncompleteRows();
        }
    }

    /// The rows of a merge, of which it knows the winners. Unless they are incomplete, it needs no other segment.
    record SplitRows(
            KeyView view, List<SegmentSelection> winners, List<SegmentSelection> losers, List<SegmentHandle> inactive) {
        /// @param view covers all versions of `inputs`
        static SplitRows read(List<KeyRowset> inputs, KeyView view) {
            var rows = new SplitRows(view, new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
            inputs.forEach(input -> input.handles().forEach(rows::addSegment));
            return rows;
        }

        /// Writes the winners to a current segment, and the other rows to a history segment.
        ///
        /// @param finalHistoryBytes history segments of this size are never merged
        void write(KeyRowsetWriter output, long finalHistoryBytes) throws IOException {
            for (List<SegmentSelection> rows : separateTombstones()) {
                output.mergeRows(rows, view.createStamp(Kind.CURRENT, view.getVersion()));
            }
            output.mergeRows(losers, view.createStamp(Kind.HISTORY, view.getVersion()));
            List<SegmentHandle> merged = selectHistoryToMerge(inactive, finalHistoryBytes);
            if (!merged.isEmpty()) {
                List<KeySegment> segments = Lists.transform(merged, SegmentHandle::openSegment);
                long version = segments.stream()
                        .mapToLong(view::getStampedVersion)
                        .max()
                        .orElseThrow();
                output.mergeRows(
                        segments.stream().map(KeyRewrites::selectAllRows).toList(),
                        view.createStamp(Kind.HISTORY, version));
            }
            for (SegmentHandle handle : inactive) {
                if (!merged.contains(handle)) {
                    output.keepSegment(handle);
                }
            }
        }

        /// Winning tombstones stay for good, and their filler values widen the bounds of their blocks. So many of
        /// them get a segment of their own, which scans skip.
        private List<List<SegmentSelection>> separateTombstones() {
            List<SegmentSelection> upserts = new ArrayList<>();
            List<SegmentSelection> tombstones = new ArrayList<>();
            long tombstoneCount = 0;
            for (SegmentSelection selection : winners) {
                Segment segment = selection.segment();
                KeyIndex index = segment.openKeyIndex();
                RowMask withoutTombstones = segment.convertMask(index::readRowsWithoutTombstones);
                List<RowBitmap> upsertRows = new ArrayList<>();
                List<RowBitmap> tombstoneRows = new ArrayList<>();
                for (int rowGroupIndex = 0; rowGroupIndex < segment.getRowGroupCount(); rowGroupIndex++) {
                    int rowCount = segment.getRowCount(rowGroupIndex);
                    RowBitmap flags = RowBitmap.copyOf(withoutTombstones.openRowGroup(rowGroupIndex), rowCount);
                    RowBitmap rows =
                            RowBitmap.copyOf(requireNonNull(selection.mask()).openRowGroup(rowGroupIndex), rowCount);
                    upsertRows.add(rows.intersect(flags));
                    tombstoneRows.add(rows.intersect(flags.invert()));
                    tombstoneCount += rowCount - tombstoneRows.getLast().countHiddenRows(0, rowCount);
                }
                if (index.countTombstones() < segment.getRowCount()) {
                    upserts.add(new SegmentSelection(segment, selection.versions(), upsertRows::get));
                }
                if (index.countTombstones() > 0) {
                    tombstones.add(new SegmentSelection(segment, selection.versions(), tombstoneRows::get));
                }
            }
            return tombstoneCount >= MIN_SEPARATE_TOMBSTONE_COUNT ? List.of(upserts, tombstones) : List.of(winners);
        }

        private void addSegment(SegmentHandle handle) {
            KeySegment segment = handle.openSegment();
            if (!segment.hasRows() || view.isHistory(segment)) {
                inactive.add(handle);
                return;
            }
            view.splitRows(segment, winners, losers);
        }
    }

    /// Merges all rows but those of history segments, while the winners are unknown.
    static void mergeUnresolved(List<KeyRowset> inputs, KeyRowsetWriter output) throws IOException {
        List<SegmentSelection> selections = new ArrayList<>();
        for (KeyRowset input : inputs) {
            for (SegmentHandle handle : input.handles()) {
                KeySegment segment = handle.openSegment();
                // Without its stamp, a segment would lose the values that its partial rows have inherited.
                if (!segment.hasRows()
                        || segment.hasStamp(Kind.HISTORY)
                        || (segment.getStamp() != null && segment.getIndex().hasPartialRows())) {
                    output.keepSegment(handle);
                } else {
                    selections.add(selectAllRows(segment));
                }
            }
        }
        output.mergeRows(selections, null);
    }

    /// Drops the history segments that no snapshot and no revert needs. It returns false, and writes nothing, if
    /// there are none.
    static boolean expireHistory(KeyRowset input, History history, KeyRowsetWriter output) throws IOException {
        if (!history.allowsErasure()) {
            return false;
        }
        List<SegmentHandle> kept = new ArrayList<>();
        for (SegmentHandle handle : input.handles()) {
            KeySegment segment = handle.openSegment();
            if (history.startView().isHistory(segment) && history.currentView().isHistory(segment)) {
                output.recordErasure(
                        segment.getVersions().intersect(history.startView().getRevertedVersions()),
                        history.startPosition(),
                        history.startView().getVersion(),
                        history.startView().getBucket().count());
            } else {
                kept.add(handle);
            }
        }
        if (kept.size() == input.handles().size()) {
            return false;
        }
        for (SegmentHandle handle : kept) {
            output.keepSegment(handle);
        }
        return true;
    }

    /// Erases every row that no snapshot and no revert needs, and the values of dropped columns. It returns false,
    /// and writes nothing, if there are none. Requires [History#allowsErasure].
    static boolean purgeRows(KeyRowset input, History history, KeyRowsetWriter output, Runnable checkActive)
            throws IOException {
        // A load that was reverted since the start keeps all its rows, and supersedes none.
        KeyView view = history.currentView();
        VersionSet reverted = history.startView().getRevertedVersions();
        List<SegmentHandle> unchanged = new ArrayList<>();
        for (SegmentHandle handle : input.handles()) {
            KeySegment segment = handle.openSegment();
            if (segment.getRowCount() == 0) {
                unchanged.add(handle);
                continue;
            }
            VersionSet decided = view.getEffectiveVersions(segment);
            VersionSet undecided = segment.getVersions().subtract(decided).subtract(reverted);
            List<SegmentSelection> retained = new ArrayList<>();
            if (!decided.isEmpty()) {
                retained.add(new SegmentSelection(
                        segment.getSegment(), decided, view.readWinners(segment, checkActive)::get));
            }
            if (!undecided.isEmpty()) {
                retained.add(new SegmentSelection(segment.getSegment(), undecided));
            }
            if (SegmentVersion.sumRowCounts(SegmentSelection.readVersions(retained)) == segment.getRowCount()
                    && !segment.getSegment().hasDroppedColumn(output.getSchema())) {
                unchanged.add(handle);
            } else {
                output.recordErasure(
                        segment.getVersions().intersect(reverted),
                        history.startPosition(),
                        history.startView().getVersion(),
                        history.startView().getBucket().count());
                output.mergeRows(retained, segment.getStamp());
            }
        }
        if (unchanged.size() == input.handles().size()) {
            return false;
        }
        for (SegmentHandle handle : unchanged) {
            // The segments of a merged rowset need version tables.
            if (input.rowset().getLoadTransactionId() == null) {
                output.keepSegment(handle);
            } else {
                output.mergeRows(List.of(selectAllRows(handle.openSegment())), null);
            }
        }
        return true;
    }

    private static SegmentSelection selectAllRows(KeySegment segment) {
        return new SegmentSelection(segment.getSegment(), segment.getVersions());
    }

    /// Returns the most of the smallest history segments that are [#HISTORY_FAN_IN] times as large as their largest.
    private static List<SegmentHandle> selectHistoryToMerge(List<SegmentHandle> inactive, long finalBytes) {
        List<SegmentHandle> candidates = inactive.stream()
                .filter(handle ->
                        handle.openSegment().hasRows() && handle.getStored().getSizeBytes() < finalBytes)
                .sorted(Comparator.comparingLong(handle -> handle.getStored().getSizeBytes()))
                .toList();
        long totalBytes = 0;
        long versionTableBytes = 0;
        int count = 0;
        for (int index = 0; index < candidates.size(); index++) {
            versionTableBytes +=
                    candidates.get(index).openSegment().getSegment().getVersionTableBytes();
            if (versionTableBytes > KeyCompactionPolicy.MAX_VERSION_TABLE_BYTES) {
                break;
            }
            long sizeBytes = candidates.get(index).getStored().getSizeBytes();
            totalBytes += sizeBytes;
            count = totalBytes >= HISTORY_FAN_IN * sizeBytes ? index + 1 : count;
        }
        return candidates.subList(0, count);
    }
}
