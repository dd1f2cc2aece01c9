package io.cinder.protocol.coordinator;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.transport.Address;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// Returns the committed members that any one coordinator knows, which may be out of date.
@TypeId(13)
public record GetCoordinatorAddresses() implements Request<GetCoordinatorAddresses.Response> {
    /// @param logIndex the index of the last change to the members
    /// @param clusterId null if the coordinator does not state one
    public record Response(
            long logIndex,
            List<Address> addresses,
            @Nullable UUID clusterId) {}
}
