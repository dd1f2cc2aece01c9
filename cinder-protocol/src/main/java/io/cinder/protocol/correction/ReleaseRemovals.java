package io.cinder.protocol.correction;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.NodeIncarnation;
import java.util.List;

/// Deletes a table's removals through `throughIndex`, whose rows no replica holds any longer.
///
/// @param barrierIndex follows the erasure. Each disk has a checkpoint from this index on, so one with an earlier
///     checkpoint is an old copy, and its node does not serve the table's rows on it.
/// @param nodes all nodes, in the incarnations for which their checks hold
@TypeId(885)
public record ReleaseRemovals(TableId tableId, long throughIndex, long barrierIndex, List<NodeIncarnation> nodes)
        implements Command<ReleaseRemovals.Response> {
    public enum Outcome {
        RELEASED,
        /// A node has started since, possibly with an old disk.
        NODES_CHANGED,
        /// A binding record could still turn a pending part on an old disk into rows.
        BINDINGS_RETAINED
    }

    public record Response(Outcome outcome, long logIndex) {}
}
