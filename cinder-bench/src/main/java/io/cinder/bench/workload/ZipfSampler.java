package io.cinder.bench.workload;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/// Draws rank `r`, from 0, with a probability proportional to `1 / (r + 1)`. Immutable.
///
/// Walker's alias method takes one random number and one memory access per draw.
final class ZipfSampler {
    private static final long LOW_BITS = 0xFFFF_FFFFL;

    /// For each rank: its alias in the high half, and in the low half the probability of keeping the rank, times 2^32.
    private final long[] entries;

    ZipfSampler(int rankCount) {
        double totalWeight = IntStream.rangeClosed(1, rankCount)
                .mapToDouble(rank -> 1.0 / rank)
                .sum();
        double[] shares = IntStream.rangeClosed(1, rankCount)
                .mapToDouble(rank -> rankCount / totalWeight / rank)
                .toArray();
        Deque<Integer> smallRanks = new ArrayDeque<>();
        Deque<Integer> largeRanks = new ArrayDeque<>();
        entries = new long[rankCount];
        for (int rank = 0; rank < rankCount; rank++) {
            entries[rank] = (long) rank << Integer.SIZE;
            (shares[rank] < 1 ? smallRanks : largeRanks).push(rank);
        }
        while (!smallRanks.isEmpty() && !largeRanks.isEmpty()) {
            int smallRank = smallRanks.pop();
            int largeRank = largeRanks.pop();
            entries[smallRank] = ((long) largeRank << Integer.SIZE) | (long) (shares[smallRank] * LOW_BITS);
            shares[largeRank] -= 1 - shares[smallRank];
            (shares[largeRank] < 1 ? smallRanks : largeRanks).push(largeRank);
        }
    }

    int drawRank(SplittableRandom random) {
        long bits = random.nextLong();
        int rank = (int) (((bits >>> Integer.SIZE) * entries.length) >>> Integer.SIZE);
        long entry = entries[rank];
        return (bits & LOW_BITS) < (entry & LOW_BITS) ? rank : (int) (entry >>> Integer.SIZE);
    }
}
