package io.cinder.protocol.coordinator;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.rpc.Request;

/// An operator's assertion that a waiting coordinator's disk holds everything that this coordinator ever wrote.
///
/// The coordinator joins at once if a majority of the voters, itself included, has intact disks, and otherwise fails
/// the request. It keeps no record of the assertion, which therefore cannot admit a later start on an old disk.
@TypeId(20)
public record JoinWithCurrentDisk() implements Request<Empty> {}
