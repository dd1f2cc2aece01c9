package io.cinder.protocol.metadata;

import java.util.List;
import java.util.Optional;

/// Divides the deltas of one value of a view's hash columns among several tablets of a partition, by transaction. So
/// each of those has about the same share of every group, and a query reads them all.
///
/// The bucket of a row depends only on its hash and its transaction's ID, so the deltas of one tablet can be computed
/// again from the base rows.
///
/// @param firstTransactionId it applies from this ID on, unless a later spread of the hash does
/// @param buckets include the bucket of the hash, and those of its earlier spreads
public record ViewSpread(long hash, long firstTransactionId, List<Integer> buckets) {
    /// Returns the first elements of `spreads`, which are in the order of their creation, that apply to a
    /// transaction.
    public static List<ViewSpread> selectForTransaction(List<ViewSpread> spreads, long transactionId) {
        int count = spreads.size();
        while (count > 0 && spreads.get(count - 1).firstTransactionId > transactionId) {
            count--;
        }
        return spreads.subList(0, count);
    }

    /// Returns the last of `spreads` with `hash`.
    public static Optional<ViewSpread> findLast(List<ViewSpread> spreads, long hash) {
        for (int index = spreads.size() - 1; index >= 0; index--) {
            if (spreads.get(index).hash == hash) {
                return Optional.of(spreads.get(index));
            }
        }
        return Optional.empty();
    }

    public int selectBucket(long transactionId) {
        // Transaction IDs can advance in steps.
        return buckets.get((int) Math.unsignedMultiplyHigh(transactionId * 0x9E3779B97F4A7C15L, buckets.size()));
    }
}
