package io.cinder.query;

import io.cinder.core.id.NodeId;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.ScanTarget;
import java.util.List;

/// A result that consists of the rows of each target, in any order. So any node can compute any subset of them.
public record DivisibleResult(List<ResultColumn> columns, PlanNode.Gather gather, List<ScanTarget> targets) {
    /// Returns the rows of some of the targets, as the replicas on one node give them.
    public DivisibleResult selectTargets(List<ScanTarget> selected, NodeId nodeId) {
        return new DivisibleResult(
                columns,
                gather,
                selected.stream().map(target -> target.withNode(nodeId)).toList());
    }
}
