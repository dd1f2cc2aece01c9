package io.cinder.protocol.membership;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.coordinator.LeaderRequest;
import java.util.List;

/// Counts the tablets of the named nodes that would lack a majority of complete, responsive replicas without them.
@TypeId(721)
public record CountTabletsAtRisk(List<String> nodeNames) implements LeaderRequest<CountTabletsAtRisk.Response> {
    /// @param tableIds the tables of those tablets; empty from release 0.1.0
    public record Response(long tabletCount, List<TableId> tableIds) {}
}
