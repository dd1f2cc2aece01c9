package io.cinder.storage.segment;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.TableSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/// The row work of the prototype of ingest tablets. Holds scratch memory; not thread-safe.
public final class BucketShuffler {
    private static final int BATCH_ROW_COUNT = 512 << 10;

    private final BatchEncoder encoder = new BatchEncoder();
    private final long[] scratch = PackedIntegers.allocateBlock();
    private final TableSchema schema;
    private final ColumnBatch batch;

    public BucketShuffler(TableSchema schema) {
        this.schema = schema.withSharedTablets(false);
        batch = ColumnBatch.create(schema.getColumnTypes(), 0);
    }

    /// Returns the rows of load segments as segments of single buckets.
    public List<EncodedSegment> shuffleRows(List<SegmentSelection> inputs) {
        List<EncodedSegment> segments = new ArrayList<>();
        for (int inputIndex = 0; inputIndex < inputs.size(); inputIndex++) {
            Segment segment = inputs.get(inputIndex).segment();
            for (int index = 0; index < segment.getRowGroupCount(); index++) {
                appendRows(segment.readRowGroup(index, schema.columns()));
            }
            if (batch.getRowCount() >= BATCH_ROW_COUNT || inputIndex == inputs.size() - 1) {
                segments.addAll(encoder.encodeBatch(schema, batch));
                batch.clear();
            }
        }
        return segments;
    }

    /// Writes a segment that has the versions of `inputs`, without their rows.
    public static void writeEmptySegment(TableSchema schema, List<SegmentSelection> inputs, SegmentOutput output)
            throws IOException {
        var encoded = new ByteWriter();
        var writer = new SegmentWriter(encoded);
        writer.startSegment();
        writer.finishSegment(
                schema,
                Stream.concat(schema.columns().stream(), Stream.of(Segment.VERSION_COLUMN))
                        .toList(),
                SegmentSelection.readVersions(inputs).stream()
                        .map(entry -> new SegmentVersion(entry.version(), entry.transactionId(), 0))
                        .toList(),
                /* minSnapshot= */ 1);
        output.write(encoded.getContents());
    }

    private void appendRows(List<ColumnChunk> chunks) {
        int offset = batch.getRowCount();
        batch.setRowCount(offset + chunks.getFirst().getRowCount());
        batch.ensureCapacity(batch.getRowCount());
        for (int index = 0; index < chunks.size(); index++) {
            ColumnChunk chunk = chunks.get(index);
            ColumnVector vector = batch.getVector(index);
            int firstCode = vector instanceof StringVector strings
                    ? chunk.appendDictionary(strings.getDictionary(), scratch)
                    : 0;
            for (int blockIndex = 0; blockIndex < chunk.getBlockCount(); blockIndex++) {
                chunk.decodeBlock(
                        blockIndex, vector, offset + blockIndex * Segment.BLOCK_ROW_COUNT, firstCode, scratch);
            }
        }
    }
}
