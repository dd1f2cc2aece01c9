package io.cinder.protocol.user;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.LinearizableRead;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Reads all accounts, unless the caller's copy is current.
///
/// @param knownVersion the `version` of an earlier response, or 0
@TypeId(704)
public record ReadUsers(long knownVersion) implements LinearizableRead<ReadUsers.Response> {
    /// @param version the log index of the last change; 0 if there has been none
    /// @param accounts null if unchanged
    public record Response(long version, @Nullable List<UserAccount> accounts) {}
}
