package io.cinder.storage.segment;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.KeyBucket;
import io.cinder.core.schema.TableSchema;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Maps the hash columns of a row to a bucket. Stored data depends on the mapping, so it never changes.
///
/// The hash starts at 0 and absorbs one word per column with the SplitMix64 step: a long's physical value; XXH3 of a
/// string, or of a wide decimal's low and high words; 0 for NULL. The bucket is `hash * bucketCount / 2^64`,
/// or in a key table that of [KeyBucket].
public final class BucketFunction {
    private static final Hasher64 XXH3 = Hashing.xxh3_64();

    private BucketFunction() {}

    /// Returns the hash of the rows whose hash columns have these types and values.
    public static long computeHash(List<DataType> types, List<? extends @Nullable Object> values) {
        ColumnBatch row = ColumnBatch.create(types, 1);
        row.addRow(values);
        return computeHashes(row.getVectors(), 1)[0];
    }

    /// Returns the hash of each row, given the vectors of the hash columns.
    public static long[] computeHashes(List<ColumnVector> vectors, int rowCount) {
        long[] hashes = new long[rowCount];
        vectors.forEach(vector -> absorbColumn(vector, rowCount, hashes));
        return hashes;
    }

    /// Maps `hash` to a number below `count`, such as its bucket.
    public static int scaleHash(long hash, int count) {
        return (int) Math.unsignedMultiplyHigh(hash, count);
    }

    /// Returns the bucket of `hash` after a rewrite. It is independent of [#scaleHash], so that the keys of one bucket
    /// still spread over the words of a [HashKeyIndex].
    public static int computeRewriteBucket(long hash, int bucketCount) {
        return scaleHash(absorbWord(hash, 0), bucketCount);
    }

    public static void computeHashes(TableSchema schema, ColumnBatch batch, long[] hashes) {
        Arrays.fill(hashes, 0, batch.getRowCount(), 0);
        for (int columnId : schema.hashColumnIds()) {
            absorbColumn(batch.getVector(schema.getColumnIndex(columnId)), batch.getRowCount(), hashes);
        }
    }

    static void computeBuckets(TableSchema schema, ColumnBatch batch, long[] buckets) {
        computeHashes(schema, batch, buckets);
        boolean isKeyTable = schema.isKeyTable();
        for (int row = 0; row < batch.getRowCount(); row++) {
            buckets[row] = isKeyTable
                    ? KeyBucket.computeIndex(buckets[row], schema.bucketCount())
                    : scaleHash(buckets[row], schema.bucketCount());
        }
    }

    private static void absorbColumn(ColumnVector vector, int rowCount, long[] hashes) {
        if (vector instanceof LongVector longs && !longs.mayHaveNulls()) {
            long[] values = longs.getValues();
            for (int row = 0; row < rowCount; row++) {
                hashes[row] = absorbWord(hashes[row], values[row]);
            }
            return;
        }
        if (vector instanceof StringVector strings && strings.getDictionary().getEntryCount() <= rowCount / 2) {
            long[] words = new long[strings.getDictionary().getEntryCount()];
            Arrays.setAll(words, code -> hashEntry(strings.getDictionary(), code));
            for (int row = 0; row < rowCount; row++) {
                hashes[row] = absorbWord(hashes[row], strings.isNull(row) ? 0 : words[strings.getCodes()[row]]);
            }
            return;
        }
        for (int row = 0; row < rowCount; row++) {
            hashes[row] = absorbWord(hashes[row], vector.isNull(row) ? 0 : getWord(vector, row));
        }
    }

    private static long getWord(ColumnVector vector, int row) {
        return switch (vector) {
            case LongVector longs -> longs.getValues()[row];
            case Int128Vector decimals ->
                XXH3.hashLongLongToLong(decimals.getLowWords()[row], decimals.getHighWords()[row]);
            case StringVector strings -> hashEntry(strings.getDictionary(), strings.getCodes()[row]);
        };
    }

    private static long hashEntry(StringDictionary dictionary, int code) {
        return XXH3.hashBytesToLong(dictionary.getBytes(), dictionary.getOffsets()[code], dictionary.getLength(code));
    }

    private static long absorbWord(long hash, long word) {
        long mixed = hash + word + 0x9E3779B97F4A7C15L;
        mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }
}
