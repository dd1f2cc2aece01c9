package io.cinder.core.schema;

import com.google.common.collect.ImmutableSortedMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Decides which rows of a table survive a merge. The key of a row is its sort columns.
///
/// @param functionsByColumnId for [Kind#AGGREGATE], one for each column outside the key
/// @param replaceColumns null unless the kind is [Kind#REPLACE]
public record MergeRule(
        Kind kind,
        Map<Integer, MergeFunction> functionsByColumnId,
        @Nullable ReplaceColumns replaceColumns) {
    public static final MergeRule APPEND = new MergeRule(Kind.APPEND, Map.of(), null);

    /// The names are stored.
    public enum Kind {
        /// Every row stays.
        APPEND,

        /// Merges may combine rows with equal keys, once no current snapshot lies between their versions. A scan
        /// returns partly combined rows, which its reader must group again.
        AGGREGATE,

        /// A key table. The row of a key at a snapshot is its highest by sequence, version and position, among the
        /// loads that are not reverted. A NULL sequence ranks lowest, and a winning tombstone means no row. The
        /// segments of a load are sorted by key, and may repeat a key.
        ///
        /// The key includes the partition column and the hash columns, and each [KeyBucket] has one tablet. See
        /// [ReplaceColumns].
        REPLACE
    }

    public MergeRule {
        functionsByColumnId = ImmutableSortedMap.copyOf(functionsByColumnId);
    }

    public static MergeRule aggregate(Map<Integer, MergeFunction> functionsByColumnId) {
        return new MergeRule(Kind.AGGREGATE, functionsByColumnId, null);
    }

    public static MergeRule replace(ReplaceColumns replaceColumns) {
        return new MergeRule(Kind.REPLACE, Map.of(), replaceColumns);
    }
}
