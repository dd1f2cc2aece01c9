package io.cinder.cli.command;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/// Hashes records independently of their order. A label derives from the result, so it must never change.
final class RecordMultiset {
    private final int minDistinctCount;
    private final Set<Long> firstDistinctHashes = new HashSet<>();
    private long recordCount;
    private long hashSum;

    /// @param minDistinctCount unrelated files that repeat fewer distinct records can have equal counts by chance
    RecordMultiset(int minDistinctCount) {
        this.minDistinctCount = minDistinctCount;
    }

    void addRecord(long recordHash) {
        if (firstDistinctHashes.size() < minDistinctCount) {
            firstDistinctHashes.add(recordHash);
        }
        recordCount++;
        // FNV is almost linear in the last byte, so sums of its hashes collide.
        hashSum += Hashing.murmur3_128().hashLong(recordHash).asLong();
    }

    /// Returns empty if the records have no other order, or do not identify a file.
    Optional<HashCode> computeHash(Hasher hasher) {
        return recordCount > 1 && firstDistinctHashes.size() == Math.min(recordCount, minDistinctCount)
                ? Optional.of(hasher.putLong(recordCount).putLong(hashSum).hash())
                : Optional.empty();
    }
}
