package io.cinder.query.plan;

import static java.util.Objects.requireNonNull;

import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.TableSnapshot;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleBinaryOperator;

/// Estimates result sizes from the row counts of partitions. There are no column statistics.
///
/// @param tables by qualified name
public record RowEstimator(Map<String, TableSnapshot> tables) {
    /// For all conditions of a step together, because an underestimate puts a large input in memory.
    private static final double FILTER_SELECTIVITY = 0.25;

    /// Hash columns are chosen for their many distinct values.
    private static final double HASH_KEY_SELECTIVITY = 0.001;

    /// Groups are in memory already, so a larger table is the better input to stream.
    private static final double MAX_GROUP_COUNT = 100_000;

    /// The lines of a typical receipt.
    private static final double ARRAY_LENGTH = 10;

    private static final Estimate SINGLE_ROW = new Estimate(1, 1);
    private static final Estimate SYSTEM_TABLE = new Estimate(1_000, 1_000);

    record Estimate(double rowCount, double unfilteredRowCount) {
        Estimate limitRows(double maxRowCount) {
            return new Estimate(Math.min(rowCount, maxRowCount), unfilteredRowCount);
        }
    }

    /// Returns false if a loaded partition has no count, as in a snapshot from a coordinator of 0.1.0.
    boolean hasRowCounts() {
        return tables.values().stream()
                .flatMap(table -> table.partitions().values().stream())
                .allMatch(partition -> partition.rowCount() > 0
                        || Arrays.stream(partition.tabletVersions()).sum() == 0);
    }

    Estimate estimateRows(PlanNode node) {
        return estimateStep(node, SINGLE_ROW);
    }

    /// @param scan the size of the scan of the enclosing [PlanNode.Gather], if there is one
    private Estimate estimateStep(PlanNode node, Estimate scan) {
        return switch (node) {
            case PlanNode.TabletScan _ -> scan;
            case PlanNode.SingleRow _ -> SINGLE_ROW;
            case PlanNode.SystemScan _ -> SYSTEM_TABLE;
            case PlanNode.Gather gather -> estimateStep(gather.fragment(), estimateScan(gather));
            case PlanNode.EncodedRows rows -> new Estimate((double) rows.rowCount(), (double) rows.rowCount());
            case PlanNode.Project _,
                    PlanNode.Window _,
                    PlanNode.Broadcast _,
                    PlanNode.TopGroups _,
                    PlanNode.CachedTopGroups _,
                    PlanNode.Shared _,
                    PlanNode.SelectPartition _,
                    PlanNode.SelectViewBucket _,
                    PlanNode.Exchange _,
                    PlanNode.TruncateGroups _,
                    PlanNode.TopRows _ -> estimateStep(node.getInputs().getFirst(), scan);
            case PlanNode.Unnest step -> {
                Estimate input = estimateStep(step.input(), scan);
                yield new Estimate(ARRAY_LENGTH * input.rowCount(), ARRAY_LENGTH * input.unfilteredRowCount());
            }
            case PlanNode.Sort sort -> estimateStep(sort.input(), scan).limitRows((double) sort.limit());
            case PlanNode.Limit limit -> estimateStep(limit.input(), scan).limitRows((double) limit.end());
            case PlanNode.Filter filter -> applyFilter(estimateStep(filter.input(), scan));
            case PlanNode.Aggregate step when step.keys().isEmpty() -> SINGLE_ROW;
            case PlanNode.Aggregate step when step.partial() -> estimateStep(step.input(), scan);
            case PlanNode.Aggregate step ->
                applyFilter(estimateStep(step.input(), scan)).limitRows(MAX_GROUP_COUNT);
            case PlanNode.Join join ->
                combineInputs(
                        join.getInputs(),
                        join.keys().isEmpty() ? (left, right) -> Math.max(1, left) * Math.max(1, right) : Math::max);
            case PlanNode.UnionAll union -> combineInputs(union.inputs(), Double::sum);
        };
    }

    private static Estimate applyFilter(Estimate input) {
        return input.limitRows(input.rowCount() * FILTER_SELECTIVITY);
    }

    private Estimate combineInputs(List<PlanNode> inputs, DoubleBinaryOperator operator) {
        return inputs.stream()
                .map(this::estimateRows)
                .reduce((first, second) -> new Estimate(
                        operator.applyAsDouble(first.rowCount(), second.rowCount()),
                        operator.applyAsDouble(first.unfilteredRowCount(), second.unfilteredRowCount())))
                .orElse(SINGLE_ROW);
    }

    private Estimate estimateScan(PlanNode.Gather gather) {
        TableSnapshot table = requireNonNull(tables.get(gather.tableName()));
        PlanNode.TabletScan scan = gather.getScan();
        double selectivity = HashKeys.computeHashes(
                        scan, table.descriptor().getSchema().hashColumnIds())
                .map(hashes -> Math.min(FILTER_SELECTIVITY, hashes.length * HASH_KEY_SELECTIVITY))
                .orElse(scan.conditions().isEmpty() ? 1 : FILTER_SELECTIVITY);
        return new Estimate(
                selectivity * sumRowCounts(PartitionKeys.selectPartitions(table, scan)),
                sumRowCounts(table.partitions().values()));
    }

    private static double sumRowCounts(Collection<PartitionSnapshot> partitions) {
        return (double)
                partitions.stream().mapToLong(PartitionSnapshot::rowCount).sum();
    }
}
