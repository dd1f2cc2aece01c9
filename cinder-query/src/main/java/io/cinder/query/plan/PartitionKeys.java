package io.cinder.query.plan;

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
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/// Derives the keys of the partitions that a scan can match. Unlike a [ColumnRange], the result keeps the gaps between
/// the operands of an OR.
public final class PartitionKeys {
    /// Both bounds are inclusive.
    private record KeyRange(long lower, long upper) {}

    private static final List<KeyRange> ALL_KEYS = List.of(new KeyRange(Long.MIN_VALUE, Long.MAX_VALUE));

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
        List<PartitionSnapshot> partitions = new ArrayList<>();
        for (KeyRange keys : new PartitionKeys(partitioning, scan.findColumnIndex(partitioning.columnId()))
                .intersectKeys(scan.conditions())) {
            partitions.addAll(table.partitions()
                    .subMap(keys.lower(), true, keys.upper(), true)
                    .values());
        }
        return partitions;
    }

    /// Like the other methods, it returns ascending ranges that do not overlap.
    private List<KeyRange> intersectKeys(List<Expression> conditions) {
        List<KeyRange> keys = ALL_KEYS;
        for (Expression condition : conditions) {
            keys = intersectRanges(keys, deriveFromCondition(condition));
        }
        return keys;
    }

    private static List<KeyRange> intersectRanges(List<KeyRange> first, List<KeyRange> second) {
        List<KeyRange> common = new ArrayList<>();
        for (int firstIndex = 0, secondIndex = 0; firstIndex < first.size() && secondIndex < second.size(); ) {
            KeyRange left = first.get(firstIndex);
            KeyRange right = second.get(secondIndex);
            var overlap = new KeyRange(Math.max(left.lower(), right.lower()), Math.min(left.upper(), right.upper()));
            if (overlap.lower() <= overlap.upper()) {
                common.add(overlap);
            }
            firstIndex += left.upper() == overlap.upper() ? 1 : 0;
            secondIndex += right.upper() == overlap.upper() ? 1 : 0;
        }
        return common;
    }

    private List<KeyRange> uniteKeys(List<Expression> conditions) {
        RangeSet<Long> keys = TreeRangeSet.create();
        for (Expression condition : conditions) {
            deriveFromCondition(condition).forEach(range -> keys.add(Range.closed(range.lower(), range.upper())));
        }
        return keys.asRanges().stream()
                .map(range -> new KeyRange(range.lowerEndpoint(), range.upperEndpoint()))
                .toList();
    }

    private List<KeyRange> deriveFromCondition(Expression condition) {
        if (!(condition instanceof Expression.Call call)) {
            return ALL_KEYS;
        }
        return switch (call.function()) {
            case "and" -> intersectKeys(call.arguments());
            case "or" -> uniteKeys(call.arguments());
            default -> deriveFromComparison(call);
        };
    }

    private List<KeyRange> deriveFromComparison(Expression.Call call) {
        ColumnRange range = ColumnRange.deriveRange(List.of(call), columnIndex).orElse(null);
        if (range == null) {
            return ALL_KEYS;
        }
        boolean excludesUpper =
                call.function().equals("<") && call.arguments().getFirst() instanceof Expression.Reference;
        return List.of(new KeyRange(
                range.lower() == null ? Long.MIN_VALUE : computeKey(range.lower(), 0),
                range.upper() == null ? Long.MAX_VALUE : computeKey(range.upper(), excludesUpper ? -1 : 0)));
    }

    private long computeKey(Object value, long offsetNanos) {
        var time = (LocalDateTime) Casts.castValue(value, DataType.DATETIME);
        return Values.encodeDateTime(partitioning.unit().getPeriodStart(time.plusNanos(offsetNanos)));
    }
}
