package io.cinder.protocol.membership;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.LinearizableRead;

/// Reads the number of the newest incarnation of the node called `name`, which is 0 if it has never registered.
@TypeId(139)
public record GetIncarnationNumber(String name) implements LinearizableRead<GetIncarnationNumber.Response> {
    public record Response(long incarnationNumber) {}
}
