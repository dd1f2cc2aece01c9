package io.cinder.load.pipeline;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.ChunkParser;
import io.cinder.format.InputChunk;
import io.cinder.format.ParseResult;
import io.cinder.storage.segment.BatchEncoder;
import io.cinder.storage.segment.EncodedSegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// The scratch memory of one task, reused across loads and tables. One thread uses it at a time.
///
/// A task copies its input here and parses it at once. So the bytes are still in the CPU cache, and loads that wait
/// for their clients or replicas hold no scratch memory.
final class TaskWorkspace {
    /// The offset of the input in the buffer.
    static final int INPUT_OFFSET = InputChunk.PADDING_BYTES;

    private final ChunkParser parser = new ChunkParser();
    private final BatchEncoder encoder = new BatchEncoder();
    private byte[] buffer = new byte[0];
    private List<DataType> batchTypes = List.of();
    private ColumnBatch batch = ColumnBatch.create(batchTypes, 0);

    byte[] getBuffer() {
        return buffer;
    }

    /// Returns the buffer, with its contents, and with room for `inputBytes` and the parser's padding.
    byte[] ensureCapacity(int inputBytes) {
        int sizeBytes = INPUT_OFFSET + inputBytes + InputChunk.PADDING_BYTES;
        if (sizeBytes > buffer.length) {
            buffer = Arrays.copyOf(buffer, sizeBytes + sizeBytes / 8);
        }
        return buffer;
    }

    /// @param maxValueCount bounds the batch, because a few bytes of input can stand for a row with hundreds of columns
    EncodedChunk encodeChunk(InputChunk chunk, TableSchema schema, int maxValueCount) {
        List<DataType> types = schema.getColumnTypes();
        if (!types.equals(batchTypes)) {
            batchTypes = types;
            batch = ColumnBatch.create(types, 0);
        }
        List<EncodedSegment> segments = new ArrayList<>();
        Runnable encodeBatch = () -> {
            if (batch.getRowCount() > 0) {
                segments.addAll(encoder.encodeBatch(schema, batch));
            }
        };
        ParseResult parseResult =
                parser.parseChunk(chunk, batch, Math.ceilDiv(maxValueCount, types.size()), encodeBatch);
        encodeBatch.run();
        return new EncodedChunk(parseResult, segments);
    }
}
