package io.cinder.storage.view;

import io.cinder.core.id.TransactionId;
import io.cinder.storage.segment.BucketFunction;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/// Routes the deltas of one transaction for one view partition. Immutable.
///
/// The rows of a *spread* value of the hash columns go to one of [#MAX_TABLET_COUNT] tablets, which the transaction's
/// ID selects. So each of those has about the same share of every group, and a query reads them all.
///
/// @param hashes the first of those that the partition lists, as far as the loader knew them
public record KeySpreading(List<Long> hashes, int bucketCount, TransactionId transactionId) {
    private static final int MAX_TABLET_COUNT = 8;

    /// Returns the buckets that may have rows of a spread value.
    public static IntStream streamBuckets(long hash, int bucketCount) {
        return IntStream.range(0, Math.min(MAX_TABLET_COUNT, bucketCount))
                .map(index -> getBucket(hash, bucketCount, index));
    }

    /// Passes the parts of the delta of `bucket` to `consumer`, with their new buckets.
    public void routeDelta(ByteBuffer delta, int bucket, ObjIntConsumer<ByteBuffer> consumer) {
        List<Long> present = hashes.stream()
                .filter(hash -> BucketFunction.scaleHash(hash, bucketCount) == bucket)
                .toList();
        if (present.isEmpty()) {
            consumer.accept(delta, bucket);
            return;
        }
        // Transaction IDs can advance in steps.
        int index = BucketFunction.scaleHash(
                transactionId.value() * 0x9E3779B97F4A7C15L, Math.min(MAX_TABLET_COUNT, bucketCount));
        for (ByteBuffer run : SliceMap.selectRuns(delta, _ -> true)) {
            long hash = SliceMap.readHash(run);
            consumer.accept(run, present.contains(hash) ? getBucket(hash, bucketCount, index) : bucket);
        }
    }

    private static int getBucket(long hash, int bucketCount, int index) {
        return (BucketFunction.scaleHash(hash, bucketCount) + index * Math.max(1, bucketCount / MAX_TABLET_COUNT))
                % bucketCount;
    }
}
