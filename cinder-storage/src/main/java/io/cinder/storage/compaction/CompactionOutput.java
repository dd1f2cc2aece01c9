package io.cinder.storage.compaction;

import io.cinder.core.schema.TableSchema;
import io.cinder.storage.file.SegmentFileWriter;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.segment.MergeGrowthException;
import io.cinder.storage.segment.MergePlanner;
import io.cinder.storage.segment.SegmentOutput;
import io.cinder.storage.segment.SegmentSelection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Writes the segments of one compaction. It blocks, and one thread uses it.
final class CompactionOutput {
    private final TableSchema schema;
    private final MergerPool mergers;
    private final SegmentFileWriter writer;
    private final MergeSelection selection;
    private final SegmentOutput output;
    private final Map<SegmentSelection, StoredSegment> copyableInputs = new HashMap<>();
    private final List<StoredSegment> segments = new ArrayList<>();
    private long rowCount;
    private boolean isUnmergeable;

    /// @param afterWrite runs after each merged row group
    CompactionOutput(
            TableSchema schema,
            MergerPool mergers,
            SegmentFileWriter writer,
            MergeSelection selection,
            Runnable afterWrite) {
        this.output = bytes -> {
            writer.write(bytes);
            afterWrite.run();
        };
        this.selection = selection;
        this.schema = schema;
        this.mergers = mergers;
        this.writer = writer;
    }

    List<SegmentSelection> openInputs() {
        List<SegmentSelection> inputs = new ArrayList<>();
        for (Rowset rowset : selection.inputs()) {
            List<SegmentSelection> opened = rowset.withVersions(
                            rowset.getVersions().intersect(selection.versions()))
                    .openSegments();
            inputs.addAll(opened);
            for (int index = 0; index < opened.size(); index++) {
                if (!selection.combinesRows()
                        && rowset.getLoadTransactionId() == null
                        && !rowset.isPack()
                        && opened.get(index).coversAllRows()) {
                    copyableInputs.put(opened.get(index), rowset.getSegments().get(index));
                }
            }
        }
        return inputs;
    }

    /// Writes one segment, or several to avoid a [MergeGrowthException].
    void mergeInputs(List<SegmentSelection> inputs) throws IOException {
        StoredSegment unchanged = inputs.size() == 1 ? copyableInputs.get(inputs.getFirst()) : null;
        if (unchanged != null) {
            segments.add(writer.copySegment(unchanged));
            return;
        }
        try {
            rowCount += selection.combinesRows()
                    ? mergers.combineSegments(schema, inputs, selection.versions(), output)
                    : mergers.mergeSegments(schema, inputs, output);
            segments.add(writer.finishSegment());
        } catch (MergeGrowthException _) {
            writer.discardSegment();
            isUnmergeable = true;
            for (List<SegmentSelection> half : MergePlanner.halveInputs(inputs)) {
                mergeInputs(half);
            }
        }
    }

    long getRowCount() {
        return rowCount;
    }

    Rowset finishRowset() throws IOException {
        writer.syncSegments();
        return new Rowset(selection.versions(), null, segments)
                .withUnmergeable(isUnmergeable)
                .withCombined(selection.combinesRows());
    }
}
