package io.cinder.query.scan;

import static com.google.common.base.Preconditions.checkArgument;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.cinder.core.schema.Column;
import io.cinder.protocol.metadata.RowPredicate;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.query.plan.RowPredicates;
import io.cinder.sql.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A revert or delete in the form in which scans evaluate it. Immutable.
///
/// A row is removed if it is in `scope`, has one of `keys`, and satisfies all of `conjuncts`.
///
/// @param scope the loads and tablets, without the predicate
/// @param columns those that `conjuncts` refer to
/// @param keys null if any row may match
record ParsedRemoval(
        RowRemoval scope,
        List<Column> columns,
        @Nullable DeleteKeys keys,
        List<Expression> conjuncts,
        long hash,
        long memoryBytes) {
    private static final int OVERHEAD_BYTES = 512;

    /// An expression's objects, apart from its text.
    private static final int EXPRESSION_BYTES = 96;

    static ParsedRemoval parseRemoval(RowRemoval removal) {
        checkArgument(removal.storedDeletes() == null, "Unresolved storedDeletes=%s", removal.storedDeletes());
        var scope = new RowRemoval(removal.transactions(), null, removal.excludedTablets(), null);
        long scopeBytes =
                OVERHEAD_BYTES + (long) Long.BYTES * removal.transactions().bounds().length;
        RowPredicate predicate = removal.predicate();
        if (predicate == null) {
            return new ParsedRemoval(scope, List.of(), null, List.of(), computeHash(removal), scopeBytes);
        }
        List<Expression> conjuncts = RowPredicates.decodeCondition(predicate).splitConjuncts();
        DeleteKeys keys = DeleteKeys.findKeys(predicate.columns(), conjuncts).orElse(null);
        List<Expression> remaining = keys == null ? conjuncts : keys.removeImpliedConjunct(conjuncts);
        return new ParsedRemoval(
                scope,
                predicate.columns(),
                keys,
                remaining,
                computeHash(removal),
                scopeBytes + (keys == null ? 0 : keys.getMemoryBytes()) + estimateBytes(remaining));
    }

    private static long estimateBytes(List<Expression> expressions) {
        long sizeBytes = 0;
        for (Expression expression : expressions) {
            sizeBytes += EXPRESSION_BYTES
                    + switch (expression) {
                        case Expression.Call call -> estimateBytes(call.arguments());
                        case Expression.Constant constant ->
                            2L * String.valueOf(constant.text()).length();
                        case Expression.Reference _ -> 0;
                    };
        }
        return sizeBytes;
    }

    private static long computeHash(RowRemoval removal) {
        HashStream64 hash = Hashing.xxh3_64()
                .hashStream()
                .putLongArray(removal.transactions().bounds());
        RowPredicate predicate = removal.predicate();
        if (predicate != null) {
            hash.putByteArray(predicate.expression());
            predicate.columns().forEach(column -> hash.putInt(column.id()));
        }
        removal.excludedTablets().forEach(range -> hash.putLong(range.startId()).putLong(range.endId()));
        return hash.putInt(removal.excludedTablets().size()).getAsLong();
    }
}
