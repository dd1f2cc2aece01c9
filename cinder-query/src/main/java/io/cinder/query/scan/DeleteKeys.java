package io.cinder.query.scan;

import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.schema.Column;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.plan.ColumnRange;
import io.cinder.sql.expression.Expression;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/// The values to which a delete restricts some columns, as with `store_id = 7 AND receipt_id IN (...)`. Immutable.
///
/// The first column may have many values, and the others have one.
final class DeleteKeys {
    /// A digest here, and an entry and some filter bits in the [DeleteKeyIndex].
    private static final int INDEX_BYTES_PER_KEY = 20;

    private static final long DIGEST_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    private final List<Column> columns;
    private final ColumnVector firstValues;
    private final long[] digests;
    private final int listConjunctIndex;

    /// @param conjunctIndex the conjunct that has `values`
    private record Restriction(Column column, int conjunctIndex, List<Object> values) {
        ColumnVector createVector() {
            ColumnVector vector = ColumnVector.create(column.type(), values.size());
            for (int index = 0; index < values.size(); index++) {
                vector.setObject(index, values.get(index));
            }
            return vector;
        }
    }

    private DeleteKeys(List<Restriction> restrictions) {
        columns = restrictions.stream().map(Restriction::column).toList();
        listConjunctIndex = restrictions.getFirst().conjunctIndex();
        List<ColumnVector> vectors =
                restrictions.stream().map(Restriction::createVector).toList();
        firstValues = vectors.getFirst();
        digests = new long[restrictions.getFirst().values().size()];
        for (int index = 0; index < digests.length; index++) {
            for (int columnIndex = 0; columnIndex < vectors.size(); columnIndex++) {
                digests[index] = extendDigest(digests[index], vectors.get(columnIndex), columnIndex == 0 ? index : 0);
            }
        }
    }

    /// Returns empty unless one of `conjuncts` lists the values of a column.
    static Optional<DeleteKeys> findKeys(List<Column> columns, List<Expression> conjuncts) {
        List<Restriction> restrictions = new ArrayList<>();
        for (int conjunctIndex = 0; conjunctIndex < conjuncts.size(); conjunctIndex++) {
            Expression conjunct = conjuncts.get(conjunctIndex);
            for (int columnIndex : conjunct.streamColumnIndexes().distinct().toArray()) {
                List<Object> values = ColumnRange.deriveRange(List.of(conjunct), columnIndex)
                        .map(ColumnRange::points)
                        .orElse(List.of());
                if (!values.isEmpty()) {
                    restrictions.add(new Restriction(columns.get(columnIndex), conjunctIndex, values));
                }
            }
        }
        if (restrictions.isEmpty()) {
            return Optional.empty();
        }
        // The column with the most values is usually the most selective.
        restrictions.sort(Comparator.<Restriction>comparingInt(
                        restriction -> -restriction.values().size())
                .thenComparingInt(restriction -> restriction.column().id()));
        restrictions
                .subList(1, restrictions.size())
                .removeIf(other -> other.values().size() > 1);
        return Optional.of(new DeleteKeys(restrictions));
    }

    /// Returns the digest of a key that continues with the value in `row`, starting from 0.
    static long extendDigest(long digest, ColumnVector values, int row) {
        long mixed = (digest ^ (values.isNull(row) ? 0 : values.getValueDigest(row))) * DIGEST_MULTIPLIER;
        return (mixed ^ (mixed >>> Integer.SIZE)) * DIGEST_MULTIPLIER;
    }

    List<Column> getColumns() {
        return columns;
    }

    int getKeyCount() {
        return digests.length;
    }

    long getDigest(int keyIndex) {
        return digests[keyIndex];
    }

    /// Compares only the first column. The conjuncts of the others remain part of the condition.
    boolean matchesRow(int keyIndex, ColumnVector values, int row) {
        if (values.isNull(row)) {
            return false;
        }
        return values instanceof LongVector
                ? values.getValueDigest(row) == firstValues.getValueDigest(keyIndex)
                : Objects.equals(values.getObject(row), firstValues.getObject(keyIndex));
    }

    /// Returns `conjuncts` without the list of the first column, if [#matchesRow] implies it. So no scan compiles a
    /// list of thousands of keys.
    List<Expression> removeImpliedConjunct(List<Expression> conjuncts) {
        List<Expression> remaining = new ArrayList<>(conjuncts);
        if (hasOnlyEqualities(conjuncts.get(listConjunctIndex))) {
            remaining.remove(listConjunctIndex);
        }
        return List.copyOf(remaining);
    }

    long getMemoryBytes() {
        long sizeBytes = MemoryAccount.getVectorBytes(firstValues.getType(), digests.length);
        for (int index = 0; index < digests.length; index++) {
            // A dictionary grows by doubling.
            sizeBytes += INDEX_BYTES_PER_KEY + 2L * firstValues.getStringLength(index);
        }
        return sizeBytes;
    }

    private static boolean hasOnlyEqualities(Expression condition) {
        return ColumnRange.isAlwaysNull(condition)
                || (condition instanceof Expression.Call call
                        && (call.function().equals("or")
                                ? call.arguments().stream().allMatch(DeleteKeys::hasOnlyEqualities)
                                : call.function().equals("=")));
    }
}
