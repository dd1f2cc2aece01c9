package io.cinder.storage.checkpoint;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.cinder.core.codec.RecordCodec;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Disk;
import io.cinder.protocol.replica.PartId;
import io.cinder.storage.file.FileTable;
import io.cinder.storage.file.MirroredFile;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.log.LogPosition;
import io.cinder.storage.log.LogRange;
import io.cinder.storage.log.LoggedSegment;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.Rowset;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The location of every live segment of one disk at one instant. It is the record of a [MirroredFile].
///
/// @param epoch the cluster epoch to which the versions belong
/// @param nextFileNumber exceeds the number of every file that this checkpoint refers to
/// @param logPosition the segment log continues here
/// @param lastOrphanedFileNumber the files through this number are [OrphanedFiles]
/// @param appliedIndex the node had applied the coordinators' log through this index
/// @param roundNumber orders the checkpoints of a node's disks that have the same `appliedIndex`
/// @param incarnationNumber that of the writer; 0 before release 0.3.0
/// @param finishedPasses see [FinishedPasses]
/// @param unreadLogRanges ascending, and before `logPosition`; see [RecoveredLog]
/// @param packPositions the pack files that were open continue here
record Checkpoint(
        int epoch,
        long nextFileNumber,
        LogPosition logPosition,
        List<ReplicaEntry> replicas,
        List<PendingEntry> pendingSegments,
        long lastOrphanedFileNumber,
        long appliedIndex,
        long roundNumber,
        long incarnationNumber,
        List<PassEntry> finishedPasses,
        List<LogRange> unreadLogRanges,
        List<LogPosition> packPositions) {
    static final Comparator<Checkpoint> NEWEST_FIRST = Comparator.comparingInt(Checkpoint::epoch)
            .thenComparingLong(Checkpoint::appliedIndex)
            .thenComparingLong(Checkpoint::roundNumber)
            .reversed();

    private static final RecordCodec<Checkpoint> CODEC = RecordCodec.of(Checkpoint.class);

    /// Holds all `unreadLogRanges`, which grow at each start, even on a full disk.
    private static final int SPARE_BYTES = 2 << 10;

    static MirroredFile<Checkpoint> getFile(Disk disk) {
        return new MirroredFile<>(disk, "checkpoint", CODEC, SPARE_BYTES);
    }

    /// Returns the numbers of the files that hold its segments.
    Set<Long> collectFileNumbers() {
        Set<Long> fileNumbers = new HashSet<>();
        for (ReplicaEntry replica : replicas) {
            for (RowsetEntry rowset : Iterables.concat(replica.rowsets(), replica.rowsetsBeforePurge())) {
                rowset.segments().forEach(segment -> fileNumbers.add(segment.fileNumber()));
            }
        }
        pendingSegments.forEach(entry -> fileNumbers.add(entry.location().fileNumber()));
        return fileNumbers;
    }

    /// @param fingerprint 0 for a segment that a release before 0.3.0 has recorded
    record SegmentEntry(long fileNumber, long fileOffset, long sizeBytes, long fingerprint) {
        static SegmentEntry of(StoredSegment segment) {
            return new SegmentEntry(
                    segment.getFile().getNumber(),
                    segment.getFileOffset(),
                    segment.getSizeBytes(),
                    segment.getFingerprint());
        }

        Optional<StoredSegment> findSegment(FileTable files) {
            return files.findSegment(fileNumber, fileOffset, sizeBytes, fingerprint);
        }
    }

    /// @param rowsetsBeforePurge separate from `rowsets`, so that release 0.2.0 does not serve them after a rollback
    record ReplicaEntry(
            TabletId tabletId, TableId tableId, List<RowsetEntry> rowsets, List<RowsetEntry> rowsetsBeforePurge) {
        /// Returns lazy views of `rowsets`, which must be immutable.
        static ReplicaEntry of(Replica replica, List<Rowset> rowsets) {
            List<Rowset> current = rowsets;
            List<Rowset> beforePurge = List.of();
            if (replica.hasRowsetsBeforePurge()) {
                current = rowsets.stream()
                        .filter(rowset -> !rowset.predatesPurge())
                        .toList();
                beforePurge = rowsets.stream().filter(Rowset::predatesPurge).toList();
            }
            return new ReplicaEntry(
                    replica.getTabletId(),
                    replica.getTableId(),
                    Lists.transform(current, RowsetEntry::of),
                    Lists.transform(beforePurge, RowsetEntry::of));
        }
    }

    record RowsetEntry(
            long[] versionRanges,
            @Nullable TransactionId loadTransactionId,
            List<SegmentEntry> segments,
            boolean isUnmergeable,
            boolean isCombined,
            int deferredSegmentCount) {
        static RowsetEntry of(Rowset rowset) {
            return new RowsetEntry(
                    rowset.getVersions().toArray(),
                    rowset.getLoadTransactionId(),
                    Lists.transform(rowset.getSegments(), SegmentEntry::of),
                    rowset.isUnmergeable(),
                    rowset.isCombined(),
                    rowset.getDeferredSegmentCount());
        }
    }

    record PassEntry(TableId tableId, long passId) {}

    record PendingEntry(PartId part, int segmentIndex, int rowCount, SegmentEntry location) {
        static PendingEntry of(LoggedSegment segment) {
            return new PendingEntry(
                    segment.part(), segment.segmentIndex(), segment.rowCount(), SegmentEntry.of(segment.stored()));
        }
    }
}
