package io.cinder.query.operator;

import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.ScanTarget;
import java.util.List;

/// Returns the rows that other nodes compute for a [PlanNode.Gather].
public interface RemoteOperator extends Operator {
    PlanNode.Gather getPlan();

    List<ScanTarget> getTargets();

    /// Returns how many nodes can run [PlanNode.Exchange] now, which is 0 during an upgrade.
    int countReducers();

    /// Starts `fragment`, which has an exchange, on any node. It ends with this operator's query at the latest.
    ///
    /// @param slotIndex fragments that run at once should have different ones, from 0
    /// @param slotCount how many run at once
    RemoteOperator startReducer(PlanNode.Gather fragment, int slotIndex, int slotCount, ExecutionContext context);

    /// Ends the scans of this operator, but not its reducers.
    void cancelScan();
}
