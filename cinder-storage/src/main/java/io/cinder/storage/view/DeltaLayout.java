package io.cinder.storage.view;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.MergeFunction;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.PhysicalType;
import io.cinder.core.schema.TableSchema;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/// Divides the columns of a materialized view for its deltas, which are never stored. Immutable.
///
///     Delta := Block*                                         (so deltas can be concatenated; see [DeltaBlock])
///     Key   := Value*
///     Value := isNull:int8? (zigzag varint | high:varint low:varint | length:varint byte*)
///
/// A block has *runs* of rows. The key of a run has the *prefix columns*: those of the hash and of the partition. Its
/// rows form part of a *slice*. The words of a row are its counts and sums. A wide sum has three words of [#LIMB_BITS]
/// bits, which need no carry.
///
/// The key of a row has all other columns. Those include minima, maxima and sketches, so rows that differ in them stay
/// apart, and adding a delta can always be undone.
final class DeltaLayout {
    static final int LIMB_BITS = 44;
    static final int LIMB_COUNT = 3;

    /// Kernels read and write whole words this far past the end of a delta.
    static final int PADDING_BYTES = 32;

    /// Below 10^18, and a sum of eight such words fits a `long`.
    static final long MAX_WORD = 1L << 59;

    /// Keeps a wide sum below 10^38.
    private static final long MAX_HIGHEST_LIMB = 1L << 37;

    final TableSchema schema;
    final int[] prefixColumns;
    final int[] keyColumns;
    final int[] sumColumns;
    final int wordCount;

    /// By word, the magnitude that it must stay below.
    final long[] wordLimits;

    /// Likewise, but 1 for the upper limbs of a wide sum.
    final long[] narrowLimits;

    private final int[] firstWords;

    DeltaLayout(TableSchema schema) {
        this.schema = schema;
        List<Column> columns = schema.columns();
        Partitioning partitioning = schema.partitioning();
        IntPredicate isPrefix =
                index -> schema.hashColumnIds().contains(columns.get(index).id())
                        || (partitioning != null
                                && partitioning.columnId() == columns.get(index).id());
        IntPredicate isSum = index -> schema.getMergeRule()
                        .functionsByColumnId()
                        .get(columns.get(index).id())
                == MergeFunction.SUM;
        prefixColumns = IntStream.range(0, columns.size()).filter(isPrefix).toArray();
        keyColumns = IntStream.range(0, columns.size())
                .filter(isPrefix.or(isSum).negate())
                .toArray();
        sumColumns = IntStream.range(0, columns.size()).filter(isSum).toArray();
        firstWords = new int[columns.size()];
        int count = 0;
        for (int column : sumColumns) {
            firstWords[column] = count;
            count += isWide(column) ? LIMB_COUNT : 1;
        }
        wordCount = count;
        wordLimits = new long[wordCount];
        Arrays.fill(wordLimits, MAX_WORD);
        narrowLimits = wordLimits.clone();
        for (int column : sumColumns) {
            if (isWide(column)) {
                wordLimits[firstWords[column] + LIMB_COUNT - 1] = MAX_HIGHEST_LIMB;
                Arrays.fill(narrowLimits, firstWords[column] + 1, firstWords[column] + LIMB_COUNT, 1);
            }
        }
    }

    /// Returns the index of the first word of a count or a sum.
    int getFirstWord(int column) {
        return firstWords[column];
    }

    /// Returns whether the view has only counts and sums, so that a slice has one row per group.
    boolean isAdditive() {
        return sumColumns.length == schema.getMergeRule().functionsByColumnId().size();
    }

    static CinderException createOverflow() {
        return new CinderException(
                ErrorCode.LIMIT_EXCEEDED, "A sum of a materialized view is too large for its buffer");
    }

    private boolean isWide(int column) {
        return schema.columns().get(column).type().getPhysicalType() == PhysicalType.INT128;
    }
}
