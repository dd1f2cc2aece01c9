package io.cinder.load.standby;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.standby.LocateRows;
import io.cinder.storage.replica.ErasedSnapshotException;
import io.cinder.storage.replica.SnapshotScope;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.storage.segment.DeleteVector;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentEraser;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.SegmentVersion;
import io.cinder.storage.segment.SnapshotPositions;
import io.cinder.storage.segment.VersionSet;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Reads some versions of one replica for a standby, a page at a time. It blocks.
///
/// A segment that mostly has those versions is sent as it is stored, so the source decodes no recent load. Of a
/// key tablet, it sends the rows and tombstones that win their keys at the snapshot, each as a whole row.
final class SourceRowReader {
    static final int TARGET_PAGE_BYTES = 4 << 20;

    /// Covers the segment of a large push, and the first merges of small ones.
    private static final int MAX_STORED_SEGMENT_BYTES = 8 << 20;

    /// A stored segment may have this many rows for each one that the standby needs.
    private static final int MAX_SENT_ROWS_PER_ROW = 4;

    private static final int PROMPT_PAGE_COUNT = 32;

    private final FetchRows request;
    private final TabletSnapshot snapshot;

    private @Nullable Deque<SegmentSelection> remaining;
    private @Nullable SegmentEraser eraser;

    SourceRowReader(FetchRows request, TabletSnapshot snapshot) {
        this.request = request;
        this.snapshot = snapshot;
    }

    /// The few pages of an ordinary round must not wait behind large merges. A long copy yields to loads, and a read of
    /// an object store may hang.
    boolean isBulkPage(int pageIndex) {
        LocateRows.Rows rows = request.rows();
        return pageIndex >= PROMPT_PAGE_COUNT
                || rows.versionRanges()[0] <= RemoteRange.getLastVersion(rows.remoteRanges());
    }

    boolean hasMorePages() {
        return remaining == null || !remaining.isEmpty();
    }

    List<FetchRows.Part> readPage() {
        if (remaining == null) {
            remaining = selectSegments();
        }
        List<FetchRows.Part> parts = new ArrayList<>();
        long sizeBytes = 0;

        while (sizeBytes < TARGET_PAGE_BYTES && !remaining.isEmpty()) {
            SegmentSelection selection = remaining.element();
            try {
                Optional<FetchRows.Part> part = readPart(selection);
                part.ifPresent(parts::add);
                sizeBytes += part.map(read -> read.segment().remaining()).orElse(0);
            } catch (CinderException failure) {
                if (TabletSnapshot.isDamage(failure)) {
                    snapshot.reportCorruption(selection);
                }
                throw failure;
            }
            if (eraser == null || !eraser.hasMoreRowGroups()) {
                eraser = null;
                remaining.remove();
            }
        }
        return parts;
    }

    private Deque<SegmentSelection> selectSegments() {
        VersionSet versions = VersionSet.fromArray(request.rows().versionRanges());
        long snapshotPosition = SnapshotPositions.computePosition(
                request.position().cluster().epoch(), request.position().logIndex());
        Deque<SegmentSelection> selected = new ArrayDeque<>();
        for (SegmentSelection selection : openSegments(snapshotPosition)) {
            if (selection.segment().getMinSnapshot() > snapshotPosition) {
                throw new CinderException(
                        ErrorCode.TRANSACTION_ABORTED, "The source has purged a table during the round");
            }
            if (selection.versions().intersects(versions)) {
                selected.add(new SegmentSelection(
                        selection.segment(), selection.versions().intersect(versions), selection.mask()));
            }
        }
        return selected;
    }

    private List<SegmentSelection> openSegments(long snapshotPosition) {
        LocateRows.KeyScope scope = request.rows().keyScope();
        try {
            return scope == null
                    ? snapshot.openSegments()
                    : snapshot.openVisibleSegments(
                            new SnapshotScope(
                                    scope.reverts(), snapshotPosition, /* includesTombstones= */ true, scope.bucket()),
                            List.of(),
                            _ -> {});
        } catch (ErasedSnapshotException failure) {
            throw new CinderException(
                    ErrorCode.TRANSACTION_ABORTED, "The round has outlasted the source's history", failure);
        }
    }

    private Optional<FetchRows.Part> readPart(SegmentSelection selection) {
        Segment segment = selection.segment();
        long[] versionRanges = selection.versions().toArray();
        if (eraser == null && !request.schema().isKeyTable()) {
            long rowCount = SegmentVersion.sumRowCounts(SegmentSelection.readVersions(List.of(selection)));
            if (rowCount == 0) {
                return Optional.empty();
            }
            if (segment.getSizeBytes() <= MAX_STORED_SEGMENT_BYTES
                    && segment.getRowCount() <= MAX_SENT_ROWS_PER_ROW * rowCount) {
                ByteBuffer bytes = segment.getSource().readRange(0, (int) segment.getSizeBytes());
                return Optional.of(new FetchRows.Part(bytes, segment.getBinding(), versionRanges));
            }
        }
        if (eraser == null) {
            eraser = new SegmentEraser(request.schema(), segment);
        }
        Optional<ByteBuffer> exported = eraser.exportSegment(
                selection.versions(),
                index -> DeleteVector.EMPTY.addRows(selection.readHiddenRows(index)),
                id -> id,
                TARGET_PAGE_BYTES);

        return exported.map(bytes -> new FetchRows.Part(bytes, null, versionRanges));
    }
}
