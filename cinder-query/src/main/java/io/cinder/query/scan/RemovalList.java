package io.cinder.query.scan;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.base.Suppliers;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.primitives.Ints;
import io.cinder.core.schema.Column;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/// The first `size` of some removals, with the indexes that all their prefixes share. Immutable.
///
/// @param prefixHashes element `n` identifies the first `n` removals
/// @param unkeyedIndexes the removals that no key index has
/// @param keyIndexes built by the first scan that has no cached result
record RemovalList(
        List<ParsedRemoval> removals,
        int size,
        long[] prefixHashes,
        int[] unkeyedIndexes,
        Supplier<List<DeleteKeyIndex>> keyIndexes) {
    static final RemovalList EMPTY = of(List.of());

    static RemovalList of(List<ParsedRemoval> removals) {
        long[] prefixHashes = new long[removals.size() + 1];
        for (int index = 0; index < removals.size(); index++) {
            prefixHashes[index + 1] = Hashing.xxh3_64()
                    .hashLongLongToLong(prefixHashes[index], removals.get(index).hash());
        }
        return new RemovalList(
                removals,
                removals.size(),
                prefixHashes,
                IntStream.range(0, removals.size())
                        .filter(index -> removals.get(index).keys() == null)
                        .toArray(),
                Suppliers.memoize(() -> createKeyIndexes(removals)));
    }

    RemovalList selectPrefix(int prefixSize) {
        return new RemovalList(removals, prefixSize, prefixHashes, unkeyedIndexes, keyIndexes);
    }

    long sumMemoryBytes() {
        return removals.stream().mapToLong(ParsedRemoval::memoryBytes).sum();
    }

    private static List<DeleteKeyIndex> createKeyIndexes(List<ParsedRemoval> removals) {
        ListMultimap<List<Column>, Integer> indexesByColumns =
                MultimapBuilder.linkedHashKeys().arrayListValues().build();
        for (int index = 0; index < removals.size(); index++) {
            DeleteKeys keys = removals.get(index).keys();
            if (keys != null) {
                indexesByColumns.put(keys.getColumns(), index);
            }
        }
        return indexesByColumns.asMap().values().stream()
                .map(indexes -> new DeleteKeyIndex(removals, Ints.toArray(indexes)))
                .toList();
    }
}
