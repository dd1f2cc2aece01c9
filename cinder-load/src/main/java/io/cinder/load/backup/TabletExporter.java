package io.cinder.load.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.cinder.core.batch.LongVector;
import io.cinder.core.codec.RecordCodec;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.load.backup.RepositoryFiles.DataFile;
import io.cinder.load.file.SourceOutageException;
import io.cinder.protocol.backup.BackupTask;
import io.cinder.protocol.backup.RestoredTransactionIds;
import io.cinder.protocol.fileload.FileTaskResult.FilesCopied;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.storage.purge.RemovedRowFinder;
import io.cinder.storage.replica.ErasedSnapshotException;
import io.cinder.storage.replica.SnapshotScope;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.storage.segment.DeleteVector;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentEraser;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.SegmentSource;
import io.cinder.storage.segment.SnapshotPositions;
import io.cinder.storage.segment.VersionSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// Writes the rows of a tablet that its earlier backups lack. It blocks, and is used once.
///
/// The unit of reuse is a set of versions and not a file, because compaction replaces files, and differently on each
/// replica. A version only ever loses rows, so an earlier part is still right if its versions have as many rows now.
///
/// Most rows of a table with a storage policy are remote, so a backup must not read them again: it counts them only
/// after a removal or a purge, and trusts the sizes and versions of their files in the repository.
final class TabletExporter {
    /// A file is the unit of a request to the object store, and of a prepare in a restore.
    private static final int TARGET_FILE_BYTES = 4 << 20;

    private static final RecordCodec<RowRemoval> REMOVAL_CODEC = RecordCodec.of(RowRemoval.class);

    private final RepositoryFiles files;
    private final BackupTask.BackUpTablet task;
    private final TabletSnapshot snapshot;
    private final RemovedRowFinder.SegmentCheck removals;
    private final VerifiedFiles verifiedFiles;
    private final Runnable onStep;
    private final List<ByteBuffer> bufferedSegments = new ArrayList<>();
    private final List<String> writtenPaths = new ArrayList<>();
    private long writtenRowCount;

    /// @param onStep runs between pieces of work, and may block or throw
    TabletExporter(
            RepositoryFiles files,
            BackupTask.BackUpTablet task,
            TabletSnapshot snapshot,
            RemovedRowFinder.SegmentCheck removals,
            VerifiedFiles verifiedFiles,
            Runnable onStep) {
        this.verifiedFiles = verifiedFiles;
        this.files = files;
        this.task = task;
        this.snapshot = snapshot;
        this.removals = removals;
        this.onStep = onStep;
    }

    /// Returns the index that the last backup of the tablet wrote in this cluster epoch, unless it is unreadable.
    ///
    /// A later snapshot does not count: its segments can have column IDs that a restored table assigns again.
    static Optional<TabletIndex> findLatestIndex(RepositoryFiles files, BackupTask.BackUpTablet task) {
        try {
            return files.findRecord(getLatestPath(task), TabletIndex.CODEC)
                    .filter(index ->
                            index.snapshot().cluster().equals(task.snapshot().cluster())
                                    && index.snapshot().logIndex()
                                            <= task.snapshot().logIndex());
        } catch (CinderException failure) {
            if (isUnreadable(failure)) {
                return Optional.empty();
            }
            throw failure;
        }
    }

    FilesCopied exportTablet(Optional<TabletIndex> earlier) {
        List<TabletIndex.Part> earlierParts = earlier.map(TabletIndex::parts).orElse(List.of());
        long removalDigest = computeRemovalDigest();
        boolean hasSameRemovals = earlier.filter(index -> index.removalDigest() == removalDigest && removalDigest != 0)
                .isPresent();
        long winnerDigest = task.schema().isKeyTable() ? computeWinnerDigest() : 0;
        Set<TabletIndex.FileEntry> storedFiles =
                earlierParts.isEmpty() ? Set.of() : Set.copyOf(listFiles().values());
        List<TabletIndex.Part> intactParts = earlierParts.stream()
                .filter(part -> listVersions().containsAll(getVersions(part)) && storedFiles.containsAll(part.files()))
                .filter(part -> part.winnerDigest() == winnerDigest)
                .toList();
        Map<Boolean, List<TabletIndex.Part>> partsByTrust =
                intactParts.stream().collect(Collectors.partitioningBy(part -> hasSameRemovals && isRemote(part)));
        List<TabletIndex.Part> parts = new ArrayList<>(requireNonNull(partsByTrust.get(true)));
        parts.addAll(selectUnchangedParts(requireNonNull(partsByTrust.get(false))));
        parts.removeIf(part -> !isRemote(part)
                && !part.files().stream()
                        .allMatch(file -> verifiedFiles.verifyOnce(files, task, file, () -> isRestorable(file))));
        long reusedBytes = new TabletIndex(task.snapshot(), parts, removalDigest).getSizeBytes();
        VersionSet missingVersions =
                listVersions().subtract(VersionSet.unionOf(Lists.transform(parts, TabletExporter::getVersions)));
        if (!missingVersions.isEmpty()) {
            parts.add(writePart(missingVersions, winnerDigest));
        }
        var index = new TabletIndex(task.snapshot(), parts, removalDigest);
        if (!missingVersions.isEmpty()
                || (!hasSameRemovals && !task.remoteRanges().isEmpty())) {
            files.writeRecord(getLatestPath(task), TabletIndex.CODEC, index);
        }
        return index.getRowCount() == 0
                ? FilesCopied.NONE
                : new FilesCopied(
                        List.of(files.addRecord(getDirectory(task), TabletIndex.CODEC, index)),
                        index.getRowCount(),
                        index.getSizeBytes(),
                        index.getSizeBytes() - reusedBytes);
    }

    private boolean isRemote(TabletIndex.Part part) {
        List<RemoteRange> ranges = task.remoteRanges();
        return !ranges.isEmpty()
                && VersionSet.ofRange(ranges.getFirst().firstVersion(), RemoteRange.getLastVersion(ranges))
                        .containsAll(getVersions(part));
    }

    /// Only a purge releases the removals that apply to a tablet. One that follows the snapshot may erase further rows.
    private long computeRemovalDigest() {
        Hasher hasher = Hashing.murmur3_128().newHasher().putLong(task.purgeIndex());
        task.removals().forEach(removal -> hasher.putBytes(REMOVAL_CODEC.encode(removal)));
        return task.purgeIndex() > task.snapshot().logIndex()
                ? 0
                : hasher.hash().asLong();
    }

    /// In a key table, a version loses rows to later loads and regains others by their reverts, so only a whole tablet
    /// is reused. At one tablet version, a revert that matters changes the row count of some version, or the values
    /// that a partial row inherits.
    private long computeWinnerDigest() {
        var digest = new AtomicLong(task.version());
        var hasPartialRows = new AtomicBoolean();
        readSegments(listVersions(), selection -> {
            hasPartialRows.compareAndSet(
                    false, selection.segment().openKeyIndex().hasPartialRows());
            SegmentSelection.readVersions(List.of(selection))
                    .forEach(entry -> digest.addAndGet(entry.rowCount()
                            * Hashing.murmur3_128().hashLong(entry.version()).asLong()));
        });
        if (!hasPartialRows.get()) {
            return digest.get();
        }
        // A purge makes the coordinators forget a revert, so their list does not identify those of the snapshot.
        return digest.get()
                + Hashing.murmur3_128().hashLong(task.snapshot().logIndex()).asLong();
    }

    /// Reads `file` as a restore does, because corruption changes neither its size nor its version.
    private boolean isRestorable(TabletIndex.FileEntry file) {
        onStep.run();
        try {
            files.readRecord(file.path(), DataFile.CODEC);
            return true;
        } catch (CinderException failure) {
            if (isUnreadable(failure)) {
                return false;
            }
            throw failure;
        }
    }

    /// An I/O error may be permanent for one file. If the whole repository fails, so does the write that replaces it.
    /// An
    /// outage, such as throttling, says nothing about the file, and the job waits for its end.
    private static boolean isUnreadable(CinderException failure) {
        return failure.getCode() == ErrorCode.MALFORMED_INPUT
                || (failure.getCode() == ErrorCode.SOURCE_UNAVAILABLE
                        && !(failure.getCause() instanceof SourceOutageException));
    }

    private List<TabletIndex.Part> selectUnchangedParts(List<TabletIndex.Part> parts) {
        if (parts.isEmpty()) {
            return parts;
        }
        RangeMap<Long, Integer> partIndexesByVersion = TreeRangeMap.create();
        for (int partIndex = 0; partIndex < parts.size(); partIndex++) {
            long[] bounds = parts.get(partIndex).versionRanges();
            for (int index = 0; index < bounds.length; index += 2) {
                partIndexesByVersion.put(Range.closedOpen(bounds[index], bounds[index + 1]), partIndex);
            }
        }
        long[] rowCounts = new long[parts.size()];
        readSegments(
                VersionSet.unionOf(Lists.transform(parts, TabletExporter::getVersions)),
                selection -> countRowsByVersion(selection)
                        .forEach((version, rowCount) ->
                                rowCounts[requireNonNull(partIndexesByVersion.get(version))] += rowCount));
        return IntStream.range(0, parts.size())
                .filter(index -> rowCounts[index] == parts.get(index).rowCount())
                .mapToObj(parts::get)
                .toList();
    }

    private Map<Long, Long> countRowsByVersion(SegmentSelection selection) {
        Segment segment = selection.segment();
        Map<Long, Long> rowCounts = new HashMap<>();
        SegmentSelection.readVersions(List.of(selection))
                .forEach(entry -> rowCounts.put(entry.version(), entry.rowCount()));
        var versions = new LongVector(Segment.VERSION_COLUMN.type(), 0);
        findRemovedRows(segment).forEach((rowGroupIndex, rows) -> {
            segment.readChunk(rowGroupIndex, Segment.VERSION_COLUMN)
                    .decodeRows(0, segment.getRowCount(rowGroupIndex), versions);
            rows.stream()
                    .forEach(row -> rowCounts.computeIfPresent(versions.getValues()[row], (_, count) -> count - 1));
        });
        return rowCounts;
    }

    private TabletIndex.Part writePart(VersionSet versions, long winnerDigest) {
        readSegments(versions, selection -> {
            Map<Integer, DeleteVector> removedRows = findRemovedRows(selection.segment());
            var eraser = new SegmentEraser(task.schema(), selection.segment());
            while (eraser.hasMoreRowGroups()) {
                eraser.exportSegment(
                                selection.versions(),
                                index -> removedRows
                                        .getOrDefault(index, DeleteVector.EMPTY)
                                        .addRows(selection.readHiddenRows(index)),
                                RestoredTransactionIds::mapId,
                                TARGET_FILE_BYTES)
                        .ifPresent(this::addSegment);
                onStep.run();
            }
        });
        flushSegments();
        Map<String, TabletIndex.FileEntry> storedFiles = listFiles();
        return new TabletIndex.Part(
                versions.toArray(),
                writtenRowCount,
                writtenPaths.stream()
                        .map(path -> Optional.ofNullable(storedFiles.get(path))
                                .orElseThrow(() -> files.createLostWriteError(path)))
                        .toList(),
                winnerDigest);
    }

    private void addSegment(ByteBuffer segment) {
        writtenRowCount += Segment.open(SegmentSource.of(segment)).getRowCount();
        bufferedSegments.add(segment);
        if (bufferedSegments.stream().mapToLong(ByteBuffer::remaining).sum() >= TARGET_FILE_BYTES) {
            flushSegments();
        }
    }

    private void flushSegments() {
        if (!bufferedSegments.isEmpty()) {
            writtenPaths.add(files.addRecord(
                    getDirectory(task), DataFile.CODEC, new DataFile(bufferedSegments, files.dropCount())));
            bufferedSegments.clear();
        }
    }

    private void readSegments(VersionSet versions, Consumer<SegmentSelection> reader) {
        long snapshotPosition = SnapshotPositions.computePosition(
                task.snapshot().cluster().epoch(), task.snapshot().logIndex());
        for (SegmentSelection selection : openSegments(snapshotPosition)) {
            if (selection.segment().getMinSnapshot() > snapshotPosition) {
                throw new CinderException(
                        ErrorCode.QUERY_CANCELLED,
                        "A purge has erased rows of snapshot=%d from tabletId=%s"
                                .formatted(task.snapshot().logIndex(), task.tabletId()));
            }
            VersionSet selected = selection.versions().intersect(versions);
            try {
                if (!selected.isEmpty()) {
                    reader.accept(new SegmentSelection(selection.segment(), selected, selection.mask()));
                    onStep.run();
                }
            } catch (CinderException failure) {
                if (TabletSnapshot.isDamage(failure)) {
                    snapshot.reportCorruption(selection);
                }
                throw failure;
            }
        }
    }

    private List<SegmentSelection> openSegments(long snapshotPosition) {
        // A late change with a lower sequence must not bring a deleted key back after a restore either.
        boolean includesTombstones =
                task.schema().isKeyTable() && task.schema().getReplaceColumns().sequenceColumnId() != null;
        try {
            return snapshot.openVisibleSegments(
                    new SnapshotScope(task.removals(), snapshotPosition, includesTombstones, task.keyBucket()),
                    List.of(),
                    _ -> {});
        } catch (ErasedSnapshotException failure) {
            throw new CinderException(ErrorCode.QUERY_CANCELLED, failure.getMessage());
        }
    }

    private Map<Integer, DeleteVector> findRemovedRows(Segment segment) {
        // The selections of a key table lack the reverted versions.
        return segment.hasKeyIndex() ? Map.of() : removals.findRemovedRows(segment, onStep);
    }

    private VersionSet listVersions() {
        return VersionSet.ofRange(task.rewrittenVersion() + 1, task.version());
    }

    private Map<String, TabletIndex.FileEntry> listFiles() {
        return Maps.transformEntries(
                files.listFiles(getDirectory(task) + "/*"),
                (path, file) -> new TabletIndex.FileEntry(path, file.sizeBytes(), file.version()));
    }

    private static VersionSet getVersions(TabletIndex.Part part) {
        return VersionSet.fromArray(part.versionRanges());
    }

    private static String getDirectory(BackupTask.BackUpTablet task) {
        return "tablets/" + task.tabletId();
    }

    private static String getLatestPath(BackupTask.BackUpTablet task) {
        return getDirectory(task) + "/latest-" + task.snapshot().cluster().clusterId();
    }
}
