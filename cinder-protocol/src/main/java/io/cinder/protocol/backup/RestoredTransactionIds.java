package io.cinder.protocol.backup;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.LongMath;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.metadata.TransactionSet;
import java.util.Arrays;

/// Gives the transactions in a backup negative IDs, which no cluster allocates. Rows and labels get the same ones, so a
/// restored load can still be reverted.
public final class RestoredTransactionIds {
    /// Exceeds the IDs of 256 cluster epochs, and lets 128 generations of restored tables follow each other.
    private static final long OFFSET = 1L << 56;

    private RestoredTransactionIds() {}

    /// Returns the ID under which the transaction first committed, before any number of restores.
    public static TransactionId getOriginalId(TransactionId id) {
        return new TransactionId(Math.floorMod(id.value(), OFFSET));
    }

    /// An ID from an earlier restore moves too, so the IDs of a table stay distinct.
    public static TransactionId mapId(TransactionId id) {
        checkArgument(id.value() < OFFSET, "transactionId=%s is not below offset=%s", id, OFFSET);
        return new TransactionId(Math.subtractExact(id.value(), OFFSET));
    }

    /// Maps each ID as [#mapId] does. A range from the lowest ID keeps its start.
    public static TransactionSet mapIds(TransactionSet ids) {
        return new TransactionSet(Arrays.stream(ids.bounds())
                .map(bound -> LongMath.saturatedSubtract(bound, OFFSET))
                .toArray());
    }
}
