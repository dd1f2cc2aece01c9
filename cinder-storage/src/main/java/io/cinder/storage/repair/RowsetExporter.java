package io.cinder.storage.repair;

import com.google.common.collect.Iterables;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.replica.FetchVersions.InlineSegment;
import io.cinder.protocol.replica.FetchVersions.RemoteRowset;
import io.cinder.protocol.replica.FetchVersions.RemoteSegment;
import io.cinder.storage.compaction.MergerPool;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.segment.SegmentMerger;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.SegmentVersion;
import io.cinder.storage.segment.VersionSet;
import java.io.IOException;
import java.nio.BufferOverflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// Builds one response to [FetchVersions] within the message size. It blocks, and is used once.
///
/// A rowset is sent unchanged, which costs no row work, unless the peer lacks only a small part of it and there
/// is memory to extract that. A large rowset is only located, not read.
final class RowsetExporter {
    /// Bounds the segments that one response adds to the peer's compaction debt.
    static final int MAX_ROWSET_COUNT = 48;
    /// Rewriting a row costs several times as much CPU as sending it unchanged.
    private static final double MAX_EXTRACTED_ROW_FRACTION = 0.125;

    private final TableSchema schema;
    private final VersionSet requestedVersions;

    private final MergerPool mergers;
    private final ExtractionMemory memory;
    private final List<RemoteRowset> exported = new ArrayList<>();
    private long remainingBytes;

    RowsetExporter(
            TableSchema schema,
            VersionSet requestedVersions,
            int maxMessageBytes,
            MergerPool mergers,
            ExtractionMemory memory) {
        this.schema = schema;
        this.requestedVersions = requestedVersions;

        this.mergers = mergers;
        this.memory = memory;
        this.remainingBytes = maxMessageBytes;
    }

    /// Exports at least the first of `rowsets`.
    List<RemoteRowset> exportRowsets(List<Rowset> rowsets) throws IOException {
        for (Rowset rowset : Iterables.concat(Iterables.transform(rowsets, this::divideIfPack))) {
            boolean fits = rowset.getSizeBytes() <= remainingBytes;
            if (exported.size() == MAX_ROWSET_COUNT || (!fits && !exported.isEmpty())) {
                break;
            }
            if (!extractRequestedVersions(rowset)) {
                exportWholeRowset(rowset, fits);
            }
        }
        return exported;
    }

    /// The members of a pack need no extraction.
    private List<Rowset> divideIfPack(Rowset rowset) {
        return rowset.isPack() && !requestedVersions.containsAll(rowset.getVersions())
                ? rowset.listPackedLoads(requestedVersions)
                : List.of(rowset);
    }

    private void exportWholeRowset(Rowset rowset, boolean inline) {
        List<RemoteSegment> segments = new ArrayList<>();
        for (StoredSegment segment : rowset.getSegments()) {
            segments.add(
                    inline ? new InlineSegment(segment.readVerifiedBytes()) : SegmentLocations.locateSegment(segment));
        }
        exported.add(new RemoteRowset(rowset.getVersions().toArray(), rowset.getLoadTransactionId(), segments));
        remainingBytes -= rowset.getSizeBytes();
    }

    /// Exports only the requested rows if they are a small part of `rowset` and fit. Otherwise it returns false.
    private boolean extractRequestedVersions(Rowset rowset) throws IOException {
        VersionSet versions = rowset.getVersions().intersect(requestedVersions);
        if (versions.equals(rowset.getVersions()) || rowset.isCombined() || schema.isKeyTable()) {
            return false;
        }
        double rowFraction = computeRequestedRowFraction(rowset);
        if (rowFraction > MAX_EXTRACTED_ROW_FRACTION || rowFraction * rowset.getSizeBytes() > remainingBytes) {
            return false;
        }
        List<SegmentSelection> inputs = rowset.openSegments().stream()
                .map(selection -> new SegmentSelection(selection.segment(), versions))
                .filter(selection ->
                        !SegmentSelection.readVersions(List.of(selection)).isEmpty())
                .toList();
        // A restored or rewritten segment lists only the versions of its rows.
        if (inputs.isEmpty()) {
            return false;
        }
        // The output is copied once.
        long memoryBytes = 2 * remainingBytes
                + inputs.stream()
                        .mapToLong(input -> SegmentMerger.estimateMemoryBytes(schema, input.segment()))
                        .max()
                        .orElse(0);
        if (!memory.tryReserveBytes(memoryBytes)) {
            return false;
        }
        try {
            return mergeInputs(inputs, versions);
        } finally {
            memory.releaseBytes(memoryBytes);
        }
    }

    /// Returns false if the output does not fit.
    private boolean mergeInputs(List<SegmentSelection> inputs, VersionSet versions) throws IOException {
        ByteBuffer output = ByteBuffer.allocate((int) remainingBytes);
        List<RemoteSegment> segments = new ArrayList<>();
        try {
            // One input at a time bounds the memory.
            for (SegmentSelection input : inputs) {
                int start = output.position();
                mergers.mergeSegments(schema, List.of(input), output::put);
                segments.add(new InlineSegment(
                        ByteBuffer.wrap(Arrays.copyOfRange(output.array(), start, output.position()))));
            }
        } catch (BufferOverflowException _) {
            // The requested rows are wider than the rowset's mean.
            return false;
        }
        exported.add(new RemoteRowset(versions.toArray(), null, segments));
        remainingBytes -= output.position();
        return true;
    }

    private double computeRequestedRowFraction(Rowset rowset) {
        long totalRowCount = 0;
        long requestedRowCount = 0;
        for (SegmentVersion entry : rowset.readVersions()) {
            totalRowCount += entry.rowCount();
            requestedRowCount += requestedVersions.contains(entry.version()) ? entry.rowCount() : 0;
        }
        return (double) requestedRowCount / totalRowCount;
    }
}
