package io.cinder.query.plan;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.Values;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.sql.expression.Casts;
import io.cinder.sql.expression.Expression;
import java.time.LocalDateTime;
import java.util.Collection;
import java.util.List;

/// Derives the keys of the partitions that a scan can match. Unlike a [ColumnRange], the result keeps the gaps between
/// the operands of an OR.
public final class PartitionKeys {
    private static final Range<Long> ALL_KEYS = Range.closed(Long.MIN_VALUE, Long.MAX_VALUE);

    private final Partitioning partitioning;
    private final int columnIndex;

    private PartitionKeys(Partitioning partitioning, int columnIndex) {
        this.partitioning = partitioning;
        this.columnIndex = columnIndex;
    }

    public static Collection<PartitionSnapshot> selectPartitions(TableSnapshot table, PlanNode.TabletScan scan) {
        Partitioning partitioning = table.descriptor().getSchema().partitioning();
        if (partitioning == null) {
            return table.partitions().values();
        }
        return deriveKeys(scan, partitioning).asRanges().stream()
                .flatMap(keys ->
                        table
                                .partitions()
                                .subMap(keys.lowerEndpoint(), true, keys.upperEndpoint(), true)
                                .values()
                                .stream())
                .toList();
    }

    /// Returns closed ranges.
    private static RangeSet<Long> deriveKeys(PlanNode.TabletScan scan, Partitioning partitioning) {
        return new PartitionKeys(partitioning, scan.findColumnIndex(partitioning.columnId()))
                .intersectKeys(scan.conditions());
    }

    private RangeSet<Long> intersectKeys(List<Expression> conditions) {
        RangeSet<Long> keys = TreeRangeSet.create(List.of(ALL_KEYS));
        conditions.forEach(
                condition -> keys.removeAll(deriveFromCondition(condition).complement()));
        return keys;
    }

    private RangeSet<Long> deriveFromCondition(Expression condition) {
        if (!(condition instanceof Expression.Call call)) {
            return ImmutableRangeSet.of(ALL_KEYS);
        }
        return switch (call.function()) {
            case "and" -> intersectKeys(call.arguments());
            case "or" -> {
                RangeSet<Long> keys = TreeRangeSet.create();
                call.arguments().forEach(argument -> keys.addAll(deriveFromCondition(argument)));
                yield keys;
            }
            default -> ImmutableRangeSet.of(deriveFromComparison(call));
        };
    }

    private Range<Long> deriveFromComparison(Expression.Call call) {
        ColumnRange range = ColumnRange.deriveRange(List.of(call), columnIndex).orElse(null);
        if (range == null) {
            return ALL_KEYS;
        }
        boolean excludesUpper =
                call.function().equals("<") && call.arguments().getFirst() instanceof Expression.Reference;
        return Range.closed(
                range.lower() == null ? Long.MIN_VALUE : computeKey(range.lower(), 0),
                range.upper() == null ? Long.MAX_VALUE : computeKey(range.upper(), excludesUpper ? -1 : 0));
    }

    private long computeKey(Object value, long offsetNanos) {
        var time = (LocalDateTime) Casts.castValue(value, DataType.DATETIME);
        return Values.encodeDateTime(partitioning.unit().getPeriodStart(time.plusNanos(offsetNanos)));
    }
}
