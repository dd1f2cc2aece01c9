package io.cinder.core.schema;

/// The keys of one tablet of a key table: those whose key hash leaves the remainder `index` when divided by `count`.
///
/// So doubling `count` divides a bucket into itself and the bucket `index + count`.
public record KeyBucket(int index, int count) {
    public static final KeyBucket ALL = new KeyBucket(0, 1);

    /// Returns the key hash of a row with `hash` in its hash columns.
    public static long toKeyHash(long hash) {
        return hash >>> Integer.SIZE;
    }

    public static int computeIndex(long hash, int count) {
        return Integer.remainderUnsigned((int) toKeyHash(hash), count);
    }

    public boolean containsHash(long hash) {
        return computeIndex(hash, count) == index;
    }
}
