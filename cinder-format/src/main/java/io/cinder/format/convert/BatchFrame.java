package io.cinder.format.convert;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.collect.Iterators;
import io.cinder.core.batch.BatchCodec;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.codec.RecordCodec;
import io.cinder.core.schema.DataType;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/// One fragment of an input of format `BATCHES`. It never leaves its process.
///
///     Frame := rowDigest:int64 columnCount:int32 Type{columnCount} Batch
///     Type  := lengthBytes:int32 byte{lengthBytes}                (a `DataType` of the record codec)
///
/// `rowDigest` is the sum of a hash of each row, so the sum over all frames depends neither on the order of the rows
/// nor on how they are divided. Stored fingerprints cover that sum, so the hash must not change.
public final class BatchFrame {
    private static final Hasher64 HASHER = Hashing.xxh3_64();
    private static final RecordCodec<DataType> TYPE_CODEC = RecordCodec.of(DataType.class);

    private BatchFrame() {}

    /// Returns frames with the rows of `batch`, each of about `maxFrameBytes` at most, or of one row.
    public static Iterator<ByteBuffer> encodeFrames(ColumnBatch batch, int maxFrameBytes) {
        return Iterators.transform(BatchCodec.splitBatch(batch, maxFrameBytes), BatchFrame::encodeFrame);
    }

    public static long getRowDigest(ByteBuffer frame) {
        return frame.getLong(0);
    }

    public static ColumnBatch decodeFrame(ByteBuffer frame) {
        ByteBuffer input = frame.duplicate().position(Long.BYTES);
        var types = new DataType[input.getInt()];
        Arrays.setAll(types, _ -> {
            byte[] encoded = new byte[input.getInt()];
            input.get(encoded);
            return TYPE_CODEC.decode(encoded);
        });
        return BatchCodec.decodeBatch(input, List.of(types));
    }

    private static ByteBuffer encodeFrame(BatchCodec.Part part) {
        List<byte[]> types = part.batch().getVectors().stream()
                .map(vector -> TYPE_CODEC.encode(vector.getType()))
                .toList();
        long typeBytes =
                types.stream().mapToLong(type -> Integer.BYTES + type.length).sum();
        ByteBuffer frame = ByteBuffer.allocate(
                        Math.toIntExact(Long.BYTES + Integer.BYTES + typeBytes + part.sizeBytes()))
                .putLong(computeRowDigest(part))
                .putInt(types.size());
        types.forEach(type -> frame.putInt(type.length).put(type));
        BatchCodec.encodePart(part, frame.slice());
        return frame.clear();
    }

    private static long computeRowDigest(BatchCodec.Part part) {
        long[] hashes = new long[part.endRow() - part.startRow()];
        for (ColumnVector vector : part.batch().getVectors()) {
            // The kind and the scale tell what a stored integer means.
            long typeHash = HASHER.hashCharsToLong(vector.getType().kind().name())
                    + vector.getType().scale();
            for (int index = 0, row = part.startRow(); index < hashes.length; index++, row++) {
                hashes[index] = HASHER.hashLongLongToLong(
                        hashes[index], vector.isNull(row) ? 0 : typeHash + vector.getValueDigest(row));
            }
        }
        return Arrays.stream(hashes).sum();
    }
}
