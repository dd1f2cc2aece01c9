package io.cinder.protocol.transaction;

import java.util.List;

/// Makes a transaction replace partitions in its commit. It needs feature level 2.
///
/// @param partitionKeys for `LISTED_PARTITIONS`
/// @param unchangedSinceIndex the transaction aborts if the replaced rows change after this snapshot
public record Overwrite(Scope scope, List<Long> partitionKeys, long unchangedSinceIndex) {
    public enum Scope {
        TABLE,
        LISTED_PARTITIONS,

        /// The partitions for which the transaction has rows.
        WRITTEN_PARTITIONS
    }
}
