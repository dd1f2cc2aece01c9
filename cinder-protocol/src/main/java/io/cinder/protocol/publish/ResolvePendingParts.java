package io.cinder.protocol.publish;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.LinearizableRead;
import io.cinder.protocol.replica.PartId;
import java.util.List;

/// Asks which old pending parts belong to closed transactions.
@TypeId(182)
public record ResolvePendingParts(List<PartId> parts) implements LinearizableRead<ResolvePendingParts.Response> {
    public record Response(List<ClosedPart> closedParts) {}

    /// The part may be deleted if it is still unbound once the replica holds versions 1 to `tabletVersion`.
    ///
    /// @param tabletVersion 0 if the tablet no longer exists, or the transaction is recorded as aborted
    public record ClosedPart(PartId part, long tabletVersion) {}
}
