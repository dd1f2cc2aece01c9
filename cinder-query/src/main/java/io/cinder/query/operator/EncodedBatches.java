package io.cinder.query.operator;

import io.cinder.core.batch.BatchCodec;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.schema.DataType;
import io.cinder.query.memory.MemoryAccount;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
/// Batches in the form of [BatchCodec], which are decoded as they are read.

public final class EncodedBatches implements Operator {
    private final Iterator<ByteBuffer> batches;
    private final List<DataType> types;
    private final MemoryAccount batchMemory;

    /// @param batchMemory an account for nothing but the current batch
    public EncodedBatches(List<ByteBuffer> batches, List<DataType> types, MemoryAccount batchMemory) {
        this.batches = batches.iterator();
        this.types = types;
        this.batchMemory = batchMemory;
    }

    /// Encodes `part`, and charges it to `memory`.
    public static ByteBuffer encodePart(BatchCodec.Part part, MemoryAccount memory) {
        memory.addBytes(part.sizeBytes());
        ByteBuffer output = ByteBuffer.allocate(Math.toIntExact(part.sizeBytes()));
        BatchCodec.encodePart(part, output);
        return output.flip();
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        if (!batches.hasNext()) {
            return null;
        }
        ByteBuffer encoded = batches.next();
        // Decoding adds NULL flags and string codes.
        batchMemory.ensureSizeBytes(2L * encoded.remaining());
        return BatchCodec.decodeBatch(encoded, types);
    }
}
