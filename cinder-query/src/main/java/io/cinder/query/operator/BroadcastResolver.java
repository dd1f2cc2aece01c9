package io.cinder.query.operator;

import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.PlanNode.Gather;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
/// Reads the [PlanNode.Broadcast] inputs of one fragment, and decides by their actual sizes where their joins run.

final class BroadcastResolver {
    /// Each hedge and each repeated request sends the rows again.
    static final long MAX_ENCODED_BYTES = 8 << 20;

    private final Gather gather;
    private final Function<PlanNode.Broadcast, BroadcastInput> startInput;
    private long remainingEncodedBytes = MAX_ENCODED_BYTES;
    private long remainingJoinBytes;

    /// @param maxScanBytes the memory limit of a scan, of which one task's hash tables may take a quarter
    BroadcastResolver(Gather gather, long maxScanBytes, Function<PlanNode.Broadcast, BroadcastInput> startInput) {
        this.gather = gather;
        this.startInput = startInput;
        remainingJoinBytes = maxScanBytes / 4;
    }

    /// Returns an equivalent plan, whose fragment ends below the first join with too large an input. Blocks.
    PlanNode resolvePlan() {
        return resolveStep(gather.fragment());
    }

    private PlanNode resolveStep(PlanNode step) {
        if (step instanceof PlanNode.TabletScan) {
            return gather.withFragment(step);
        }
        if (step instanceof PlanNode.Join join && join.right() instanceof PlanNode.Broadcast broadcast) {
            return resolveJoin(join, broadcast);
        }
        List<PlanNode> inputs = new ArrayList<>(step.getInputs());
        PlanNode input = resolveStep(inputs.getFirst());
        inputs.set(0, input instanceof Gather remote ? remote.fragment() : input);
        return input instanceof Gather ? gather.withFragment(step.withInputs(inputs)) : step.withInputs(inputs);
    }

    private PlanNode resolveJoin(PlanNode.Join join, PlanNode.Broadcast broadcast) {
        // All inputs start before the first is read, so their scans overlap.
        BroadcastInput right = startInput.apply(broadcast);
        PlanNode left = resolveStep(join.left());
        if (left instanceof Gather remote) {
            PlanNode.EncodedRows rows = right.tryEncodeRows(read -> read.rowCount() <= broadcast.maxRowCount()
                    && read.getSizeBytes() <= remainingEncodedBytes
                    && read.estimateJoinBytes() <= remainingJoinBytes);
            if (rows != null) {
                remainingEncodedBytes -= rows.getSizeBytes();
                remainingJoinBytes -= rows.estimateJoinBytes();
                return gather.withFragment(join.withInputs(List.of(remote.fragment(), rows)));
            }
        }
        return join.withInputs(List.of(left, broadcast));
    }
}
