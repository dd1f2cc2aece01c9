package io.cinder.storage.remote;

import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.tiering.RemoteTask;
import io.cinder.storage.purge.RemovedRowFinder;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.storage.segment.DeleteVector;
import io.cinder.storage.segment.MergeGrowthException;
import io.cinder.storage.segment.MergePlanner;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentEraser;
import io.cinder.storage.segment.SegmentMerger;
import io.cinder.storage.segment.SegmentOutput;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.SegmentSource;
import io.cinder.storage.segment.SegmentVersion;
import io.cinder.storage.segment.SnapshotPositions;
import io.cinder.storage.segment.StreamVerifier;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Writes the segments and the index of one remote file. It blocks, and is used once.
///
/// Encoding rows again would cost almost half as much as their load. So it copies a segment unchanged, unless that is
/// tiny or has values that the file must not have.
public final class RemoteFileWriter {
    /// The most that it reads or writes at once.
    public static final int PIECE_BYTES = 4 << 20;

    /// Each segment costs a scan its own requests, so those below this size are merged.
    private static final int MIN_SEGMENT_BYTES = 64 << 10;

    private static final int MAX_FAN_IN = 64;
    private static final long MAX_MERGE_BYTES = 8 << 20;

    private final RemoteTask.WriteFile task;
    private final TabletSnapshot snapshot;
    private final RemovedRowFinder.SegmentCheck removals;
    private final MemoryPool memoryPool;
    private final Runnable onStep;
    private final List<RemoteFileIndex.Entry> entries = new ArrayList<>();

    /// @param snapshot has the versions of the file
    /// @param onStep runs between pieces of work, and may block or throw
    public RemoteFileWriter(
            RemoteTask.WriteFile task,
            TabletSnapshot snapshot,
            RemovedRowFinder.SegmentCheck removals,
            MemoryPool memoryPool,
            Runnable onStep) {
        this.task = task;
        this.snapshot = snapshot;
        this.removals = removals;
        this.memoryPool = memoryPool;
        this.onStep = onStep;
    }

    /// Returns false if the only replaced range has exactly the values that the file would have.
    public boolean isFileNeeded() {
        List<RemoteRange> replaced = task.replacedRanges();
        return task.isRecovery()
                || replaced.size() != 1
                || replaced.getFirst().lastVersion() < task.file().lastVersion()
                || snapshot.openSegments().stream()
                        .map(SegmentSelection::segment)
                        .anyMatch(segment -> segment.hasDroppedColumn(task.schema())
                                || !findRemovedRows(segment).isEmpty());
    }

    /// Returns the file with its sizes.
    public RemoteRange writeFile(SegmentOutput output) throws IOException {
        List<SegmentSelection> smallInputs = new ArrayList<>();
        for (SegmentSelection input : snapshot.openSegments()) {
            try {
                addInput(input, smallInputs, output);
            } catch (CinderException failure) {
                throw reportFailure(failure, List.of(input));
            }
        }
        for (List<SegmentSelection> group : Lists.partition(smallInputs, MAX_FAN_IN)) {
            for (List<SegmentSelection> inputs : MergePlanner.partitionInputs(
                    group, MergePlanner.createInputSizer(task.schema(), group), MAX_MERGE_BYTES)) {
                try {
                    mergeSegments(inputs, output);
                } catch (CinderException failure) {
                    throw reportFailure(failure, inputs);
                }
            }
        }
        ByteBuffer index = new RemoteFileIndex(task.file().fileId(), entries).encodeIndex();
        int indexBytes = index.remaining();
        output.write(index);
        return task.file()
                .withSizes(
                        entries.stream()
                                        .mapToLong(RemoteFileIndex.Entry::sizeBytes)
                                        .sum()
                                + indexBytes,
                        indexBytes);
    }

    private void addInput(SegmentSelection input, List<SegmentSelection> smallInputs, SegmentOutput output)
            throws IOException {
        Segment segment = input.segment();
        boolean hasOtherRows = false;
        if (!input.coversAllRows()) {
            List<SegmentVersion> versions = segment.readVersions();
            if (versions.stream().noneMatch(entry -> input.versions().contains(entry.version()))) {
                return;
            }
            hasOtherRows = versions.stream()
                    .anyMatch(entry -> entry.rowCount() > 0 && !input.versions().contains(entry.version()));
        }
        Map<Integer, DeleteVector> removedRows = findRemovedRows(segment);
        if (removedRows.isEmpty() && segment.getSizeBytes() < MIN_SEGMENT_BYTES) {
            smallInputs.add(input);
        } else if (hasOtherRows || !removedRows.isEmpty() || segment.hasDroppedColumn(task.schema())) {
            eraseRows(input, removedRows, output);
        } else {
            copySegment(segment, output);
        }
    }

    private Map<Integer, DeleteVector> findRemovedRows(Segment segment) {
        onStep.run();
        return removals.findRemovedRows(segment, onStep);
    }

    private void copySegment(Segment segment, SegmentOutput output) throws IOException {
        long sizeBytes = segment.getSizeBytes();
        SegmentSource source = sizeBytes <= PIECE_BYTES ? segment.getSource().slice(0, sizeBytes) : segment.getSource();
        var verifier = new StreamVerifier();
        for (long offset = 0; offset < sizeBytes; offset += PIECE_BYTES) {
            ByteBuffer piece = source.readRange(offset, (int) Math.min(PIECE_BYTES, sizeBytes - offset));
            verifier.addBytes(piece);
            output.write(piece);
        }
        verifier.verifySegment(source);
        addEntry(sizeBytes, source, segment.getBinding());
    }

    private void eraseRows(SegmentSelection input, Map<Integer, DeleteVector> removedRows, SegmentOutput output)
            throws IOException {
        long minSnapshot = removedRows.isEmpty()
                ? 0
                : SnapshotPositions.computePosition(task.file().epoch(), task.minSnapshotIndex());
        var written = new Object() {
            long sizeBytes;
            byte[] lastPiece = {};
        };
        try (MemoryReservation _ = reserveMemory(List.of(input))) {
            new SegmentEraser(task.schema(), input.segment())
                    .writeSegment(
                            input.versions(),
                            rowGroup -> removedRows.getOrDefault(rowGroup, DeleteVector.EMPTY),
                            minSnapshot,
                            piece -> {
                                written.sizeBytes += piece.remaining();
                                written.lastPiece = new byte[piece.remaining()];
                                piece.duplicate().get(written.lastPiece);
                                output.write(piece);
                            });
        }
        addEntry(written.sizeBytes, SegmentSource.of(ByteBuffer.wrap(written.lastPiece)), null);
    }

    private void mergeSegments(List<SegmentSelection> inputs, SegmentOutput output) throws IOException {
        var merged = new ByteArrayOutputStream();
        try (MemoryReservation _ = reserveMemory(inputs)) {
            new SegmentMerger()
                    .mergeSegments(
                            task.schema(),
                            inputs,
                            piece -> merged.write(
                                    piece.array(), piece.arrayOffset() + piece.position(), piece.remaining()));
        } catch (MergeGrowthException _) {
            for (List<SegmentSelection> half : MergePlanner.halveInputs(inputs)) {
                mergeSegments(half, output);
            }
            return;
        }
        copySegment(Segment.open(SegmentSource.of(ByteBuffer.wrap(merged.toByteArray()))), output);
    }

    private MemoryReservation reserveMemory(List<SegmentSelection> inputs) {
        MemoryReservation memory = memoryPool.openReservation("a remote file");
        memory.forceAddBytes(MergePlanner.INPUT_COPY_COUNT
                * MergePlanner.sumRowGroupBytes(Lists.transform(inputs, SegmentSelection::segment)));
        return memory;
    }

    /// @param tail ends with the segment's footer
    private void addEntry(long sizeBytes, SegmentSource tail, @Nullable SegmentVersion binding) {
        byte[] footer = Segment.readFooterBytes(tail);
        // A replica's footer is read again here, and a damaged copy would make the whole file unreadable.
        var _ = Segment.openWithFooter(tail, ByteBuffer.wrap(footer));
        entries.add(new RemoteFileIndex.Entry(sizeBytes, footer, binding));
    }

    private CinderException reportFailure(CinderException failure, List<SegmentSelection> inputs) {
        if (TabletSnapshot.isDamage(failure)) {
            inputs.forEach(snapshot::reportCorruption);
        }
        return failure;
    }
}
