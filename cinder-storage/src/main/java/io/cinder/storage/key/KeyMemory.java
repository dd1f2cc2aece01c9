package io.cinder.storage.key;

import io.cinder.core.memory.MemoryPool;

/// The memory of all key tablets of a node. Without any of it, answers are the same and cost more reads.
///
/// @param vectors for [SupersededRows]
/// @param indexes for the footers, directories and filters of key indexes
/// @param completions for the values that incomplete rows inherit
record KeyMemory(MemoryPool vectors, MemoryPool indexes, MemoryPool completions) {
    static KeyMemory of(MemoryPool pool) {
        long halfBytes = pool.getLimitBytes() / 2;
        return new KeyMemory(
                pool.createChild("delete vectors", 0, halfBytes),
                pool.createChild("key indexes", 0, halfBytes),
                pool.createChild("completed columns", 0, halfBytes));
    }

    /// Vectors do not give way to the momentary use of other pools, because recomputing them takes long.
    long getFreeVectorBytes() {
        return vectors.getLimitBytes() - vectors.getUsedBytes();
    }
}
