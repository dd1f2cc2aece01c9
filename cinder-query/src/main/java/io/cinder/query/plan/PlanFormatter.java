package io.cinder.query.plan;

import io.cinder.core.schema.Column;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/// Formats a plan for `EXPLAIN`: one line per step, above its indented inputs.
public final class PlanFormatter {
    private PlanFormatter() {}

    public static List<String> formatPlan(PlanNode node, ToIntFunction<PlanNode.Gather> countTablets) {
        Stream<String> inputLines = node.getInputs().stream()
                .flatMap(input -> formatPlan(input, countTablets).stream())
                .map(line -> "  " + line);
        return Stream.concat(Stream.of(formatStep(node, countTablets)), inputLines)
                .toList();
    }

    public static String formatStep(PlanNode node, ToIntFunction<PlanNode.Gather> countTablets) {
        return switch (node) {
            case PlanNode.TabletScan scan ->
                "TabletScan columns=%s conditions=%s"
                        .formatted(scan.columns().stream().map(Column::name).toList(), scan.conditions());
            case PlanNode.Gather gather ->
                "Gather table=%s tablets=%d".formatted(gather.tableName(), countTablets.applyAsInt(gather));
            case PlanNode.SystemScan scan -> "SystemScan table=" + scan.tableName();
            case PlanNode.SingleRow _ -> "SingleRow";
            case PlanNode.Filter filter -> "Filter " + filter.conditions();
            case PlanNode.Project project -> "Project " + project.expressions();
            case PlanNode.Aggregate aggregate ->
                "%s keys=%s calls=%s"
                        .formatted(
                                aggregate.partial() ? "PartialAggregate" : "Aggregate",
                                aggregate.keys(),
                                aggregate.aggregations());
            case PlanNode.Sort sort ->
                "Sort " + sort.keys() + (sort.limit() == PlanNode.NO_LIMIT ? "" : " limit=" + sort.limit());
            case PlanNode.Limit limit -> "Limit start=%d end=%d".formatted(limit.start(), limit.end());
            case PlanNode.Join join ->
                "Join keys=%s conditions=%s keepsLeft=%b keepsRight=%b"
                        .formatted(join.keys(), join.conditions(), join.keepsLeft(), join.keepsRight());
            case PlanNode.Unnest step -> "Unnest %s keepsEmpty=%b".formatted(step.arrays(), step.keepsEmpty());
            case PlanNode.Shared shared -> "Shared id=" + shared.sharingId();
            case PlanNode.UnionAll _ -> "UnionAll";
            case PlanNode.SelectPartition step ->
                "SelectPartition keys=%s partition=%d/%d".formatted(step.keys(), step.index(), step.count());
            case PlanNode.SelectViewBucket step ->
                "SelectViewBucket bucket=%d/%d".formatted(step.bucket(), step.bucketCount());
            case PlanNode.Exchange exchange ->
                "Exchange tablets=" + exchange.targets().size();
            case PlanNode.Broadcast broadcast -> "Broadcast maxRows=" + broadcast.maxRowCount();
            case PlanNode.EncodedRows rows -> "BroadcastRows bytes=" + rows.getSizeBytes();
            case PlanNode.TopGroups top -> "TopGroups column=#%d limit=%d".formatted(top.columnIndex(), top.limit());
            case PlanNode.CachedTopGroups top ->
                "CachedTopGroups column=#%d limit=%d".formatted(top.columnIndex(), top.limit());
            case PlanNode.TruncateGroups step ->
                "TruncateGroups column=#%d kept=%d".formatted(step.columnIndex(), step.keptCount());
            case PlanNode.TopRows top ->
                "%s partition=%s order=%s limit=%d"
                        .formatted(
                                top.partial() ? "PartialTopRows" : "TopRows",
                                top.partitionKeys(),
                                top.orderKeys(),
                                top.limit());
            case PlanNode.Window(PlanNode _, WindowCall call) ->
                "Window %s[%s] partition=%s order=%s"
                        .formatted(call.kind(), call.argument(), call.partitionKeys(), call.orderKeys());
        };
    }
}
