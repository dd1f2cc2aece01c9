package io.cinder.storage.view;

import io.cinder.protocol.metadata.ViewSpread;
import io.cinder.storage.segment.BucketFunction;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;

/// Routes the deltas of one transaction for one view partition; see [ViewSpread]. Immutable.
public final class KeySpreading {
    private final int spreadCount;
    private final Map<Long, Integer> bucketsByHash = new HashMap<>();

    /// The buckets with a hash whose rows go to another.
    private final BitSet sourceBuckets = new BitSet();

    /// @param spreads those of the partition
    public KeySpreading(List<ViewSpread> spreads, int bucketCount, long transactionId) {
        List<ViewSpread> applied = ViewSpread.selectForTransaction(spreads, transactionId);
        spreadCount = applied.size();
        for (ViewSpread spread : applied) {
            bucketsByHash.put(spread.hash(), spread.selectBucket(transactionId));
            sourceBuckets.set(BucketFunction.scaleHash(spread.hash(), bucketCount));
        }
    }

    /// Returns how many of the spreads apply to the transaction.
    public int getSpreadCount() {
        return spreadCount;
    }

    /// Passes the parts of the delta of `bucket` to `consumer`, with their new buckets.
    public void routeDelta(ByteBuffer delta, int bucket, ObjIntConsumer<ByteBuffer> consumer) {
        if (!sourceBuckets.get(bucket)) {
            consumer.accept(delta, bucket);
            return;
        }
        for (DeltaBlock block : DeltaBlock.listBlocks(delta)) {
            var targets = new BitSet();
            for (int run = 0; run < block.getRunCount(); run++) {
                targets.set(bucketsByHash.getOrDefault(block.getHash(run), bucket));
            }
            for (int next = targets.nextSetBit(0); next >= 0; next = targets.nextSetBit(next + 1)) {
                int target = next;
                consumer.accept(
                        targets.cardinality() == 1
                                ? block.toDelta()
                                : block.copyRuns(hash -> bucketsByHash.getOrDefault(hash, bucket) == target),
                        target);
            }
        }
    }
}
