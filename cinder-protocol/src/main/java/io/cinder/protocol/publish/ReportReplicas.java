package io.cinder.protocol.publish;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.rpc.Empty;
import java.util.List;

/// Names the tablets on a disk from an earlier cluster epoch, before its node reads its assignments.
///
/// A recovery may have lost the moves that brought them there, and their former holders have deleted them. So the node
/// becomes an outgoing holder of each one that it is not assigned, until the current replicas have every version.
@TypeId(183)
public record ReportReplicas(NodeIncarnation incarnation, List<TabletId> tabletIds) implements Command<Empty> {}
