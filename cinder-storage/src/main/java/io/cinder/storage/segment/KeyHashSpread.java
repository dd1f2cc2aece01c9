package io.cinder.storage.segment;

import com.google.common.math.LongMath;
import io.cinder.core.schema.KeyBucket;
import java.util.stream.IntStream;

/// The buckets in which a segment of a key table has rows, for any bucket count.
///
/// @param first the key hash of one row; see [KeyBucket]
/// @param step the greatest common divisor of its differences from the others, or 0 if all are equal
public record KeyHashSpread(long first, long step) {
    /// Returns a number of buckets among `bucketCount` that may have rows. They are equally spaced.
    public int countBuckets(int bucketCount) {
        return bucketCount / (int) LongMath.gcd(step, bucketCount);
    }

    /// Returns the indexes of those buckets.
    public IntStream streamBuckets(int bucketCount) {
        int distance = bucketCount / countBuckets(bucketCount);
        return IntStream.iterate((int) (first % distance), index -> index < bucketCount, index -> index + distance);
    }

    public boolean isWithin(KeyBucket bucket) {
        return step % bucket.count() == 0 && first % bucket.count() == bucket.index();
    }

    /// Returns the spread with the further rows whose hash columns have `hashes`.
    KeyHashSpread addHashes(long[] hashes) {
        long divisor = step;
        for (long hash : hashes) {
            long difference = Math.abs(KeyBucket.toKeyHash(hash) - first);
            if (divisor == 0 || difference % divisor != 0) {
                divisor = LongMath.gcd(divisor, difference);
            }
        }
        return new KeyHashSpread(first, divisor);
    }
}
